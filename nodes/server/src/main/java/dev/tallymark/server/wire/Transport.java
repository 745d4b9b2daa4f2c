package dev.tallymark.server.wire;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.node.line.LineEnd;
import dev.tallymark.node.line.LineMessage;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.server.Budget;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/**
 * Carries a node's envelopes over TCP: straight to each peer, or all by way of the proxy. Its
 * sockets may be spread over further loops than its home, where it delivers.
 */
public final class Transport {
  /** The name that the fault proxy proves. No node has it. */
  public static final String PROXY = "proxy";

  private static final double UNDELIVERED_SHARE_OF_HEAP = 0.1;

  /** What a message that waits takes on the heap, beside its body. */
  private static final int ENVELOPE_BYTES = 128;

  /**
   * The large pieces of copies take turns on so many further connections to a peer. A network may
   * give one connection a fifth of what it gives a machine, and no answer then waits behind them.
   */
  private static final int CONNECTIONS_FOR_COPIES = 6;

  private static final int LARGE_PIECE_BYTES = 64 << 10;

  private final Loop home;
  private final List<Switchboard> boards;
  private final String name;
  private final Function<String, Optional<Address>> addresses;
  private final boolean proxied;
  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final Map<String, CopyRoutes> copyRoutes = new ConcurrentHashMap<>();
  private final Connection.Listener listener = new Arrivals();
  private final ObjIntConsumer<Envelope> meter;
  private final Budget undelivered = Budget.ofHeap(UNDELIVERED_SHARE_OF_HEAP);
  private final LineEnd lineEnd = new LineEnd();
  private volatile Predicate<Envelope> interceptor = _ -> false;
  private Consumer<Envelope> receiver = _ -> {};
  private Consumer<String> hangUps = _ -> {};

  /** With all its sockets on its home loop. */
  public Transport(
      Switchboard board,
      Function<String, Optional<Address>> addresses,
      ObjIntConsumer<Envelope> meter) {
    this(board.loop(), List.of(board), addresses, meter);
  }

  /**
   * There is a proxy if {@link #PROXY} has an address. The meter is told of each frame sent, on the
   * sender's thread.
   */
  public Transport(
      Loop home,
      List<Switchboard> boards,
      Function<String, Optional<Address>> addresses,
      ObjIntConsumer<Envelope> meter) {
    this.home = home;
    this.meter = meter;
    this.boards = boards;
    this.addresses = addresses;
    name = boards.getFirst().credentials().name();
    proxied = addresses.apply(PROXY).isPresent();
  }

  /** On its home loop, like all that follows but {@link #send}. */
  public Future<?> start(Address address, Consumer<Envelope> receiver) {
    this.receiver = receiver;
    if (proxied) {
      route(PROXY).keepOpen();
    }
    Future<?> listening = Future.succeededFuture();
    for (Switchboard board : boards) {
      listening = listening.compose(_ -> board.loop().call(() -> board.listen(address, listener)));
    }
    return listening;
  }

  /** Offers it each envelope on the loop that has read it. One that it takes is not delivered. */
  public void intercept(Predicate<Envelope> taker) {
    interceptor = taker;
  }

  /** The watcher is told of each peer whose connection in use has closed. */
  public void watchHangUps(Consumer<String> watcher) {
    hangUps = watcher;
  }

  /** From any thread. */
  public void send(String to, Topic topic, byte[] body) {
    Invariant.check(body.length <= Network.MAX_BODY_BYTES, "a message fits a frame");
    var envelope = new Envelope(name, to, topic, body);
    if (to.equals(name)) {
      home.after(0, () -> LineMessage.Bundle.open(envelope).forEach(receiver));
    } else {
      byte[] frame = envelope.encode();
      meter.accept(envelope, Frames.HEADER_BYTES + frame.length);
      boolean isLargePiece = topic == Topic.COPY && body.length >= LARGE_PIECE_BYTES && !proxied;
      if (!isLargePiece || !copyRoutes.computeIfAbsent(to, CopyRoutes::new).send(frame)) {
        route(proxied ? PROXY : to).send(frame);
      }
    }
  }

  /** From any thread. A connection to the proxy says nothing of the peer. */
  public boolean isConnectedTo(String peer) {
    return routes.get(peer) instanceof Route route && route.isOpen();
  }

  /** Keeps a connection to a peer that does not know this node's address. */
  public void stayReachableBy(String peer) {
    route(proxied ? PROXY : peer).keepOpen();
  }

  private Route route(String peer) {
    return routes.computeIfAbsent(peer, _ -> newRoute(peer, 0, listener));
  }

  /** The routes to one peer lie on different loops, as far as there are any. */
  private Route newRoute(String peer, int number, Connection.Listener owner) {
    Switchboard board = boards.get(Math.floorMod(peer.hashCode() + number, boards.size()));
    return new Route(home, board, peer, () -> addresses.apply(peer), owner);
  }

  private final class CopyRoutes {
    private final List<CopyRoute> all = new ArrayList<>();
    private final AtomicInteger sent = new AtomicInteger();

    CopyRoutes(String peer) {
      for (int number = 1; number <= CONNECTIONS_FOR_COPIES; number++) {
        all.add(new CopyRoute(peer, number));
      }
    }

    /** False if the next one is not open. It then calls the peer, for which an empty frame does. */
    boolean send(byte[] frame) {
      Route next = all.get(Math.floorMod(sent.getAndIncrement(), all.size())).route;
      boolean isOpen = next.isOpen();
      next.send(isOpen ? frame : new byte[0]);
      return isOpen;
    }
  }

  /** That its connection closes says nothing of the peer. */
  private final class CopyRoute implements Connection.Listener {
    final Route route;

    CopyRoute(String peer, int number) {
      route = newRoute(peer, number, this);
    }

    @Override
    public boolean callsForCopies() {
      return true;
    }

    @Override
    public void opened(Connection connection) {
      route.adopt(connection);
    }

    @Override
    public void received(Connection connection, byte[] frame) {}

    @Override
    public void closed(Connection connection) {
      home.enter(
          () -> {
            var _ = route.lose(connection);
          });
    }
  }

  private final class Arrivals implements Connection.Listener {
    @Override
    public void opened(Connection connection) {
      if (!connection.isForCopies()) {
        home.enter(() -> route(connection.peer()).adopt(connection));
      }
    }

    @Override
    public void received(Connection connection, byte[] frame) {
      if (Envelope.decode(frame).orElse(null) instanceof Envelope arrived
          && arrived.to().equals(name)
          && connection.peer().equals(proxied ? PROXY : arrived.from())) {
        for (Envelope envelope : offTheLine(arrived)) {
          pass(connection, envelope, ENVELOPE_BYTES + envelope.body().length);
        }
      }
    }

    private List<Envelope> offTheLine(Envelope arrived) {
      try {
        return lineEnd.receive(
            arrived, receipt -> send(receipt.to(), receipt.topic(), receipt.body()));
      } catch (In.Malformed _) {
        return List.of();
      }
    }

    private void pass(Connection connection, Envelope envelope, int bytes) {
      if (home.isCurrent()) {
        receiver.accept(envelope);
      } else if (!connection.isSuperseded()
          && !interceptor.test(envelope)
          && undelivered.hasRoomFor(0)) {
        undelivered.take(bytes);
        home.execute(
            () -> {
              undelivered.release(bytes);
              // Nothing of a node's old machine is heard after anything of its new one.
              if (!connection.isSuperseded()) {
                receiver.accept(envelope);
              }
            });
      }
    }

    @Override
    public void closed(Connection connection) {
      home.enter(
          () -> {
            if (routes.get(connection.peer()) instanceof Route route && route.lose(connection)) {
              hangUps.accept(connection.peer());
            }
          });
    }
  }
}
