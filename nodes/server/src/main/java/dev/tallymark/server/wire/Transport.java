package dev.tallymark.server.wire;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.Invariant;
import io.vertx.core.Future;
import io.vertx.core.net.NetServer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/** Carries a node's envelopes over TCP: straight to each peer, or all by way of the proxy. */
public final class Transport {
  /** The name that the fault proxy proves. No node has it. */
  public static final String PROXY = "proxy";

  private final Switchboard board;
  private final String name;
  private final Function<String, Optional<Address>> addresses;
  private final boolean proxied;
  private final Map<String, Route> routes = new HashMap<>();
  private final Connection.Listener listener = new Arrivals();
  private final ObjIntConsumer<Envelope> meter;
  private Consumer<Envelope> receiver = _ -> {};
  private Consumer<String> hangUps = _ -> {};

  /** There is a proxy if {@link #PROXY} has an address. The meter is told of each frame sent. */
  public Transport(
      Switchboard board,
      Function<String, Optional<Address>> addresses,
      ObjIntConsumer<Envelope> meter) {
    this.meter = meter;
    this.board = board;
    this.addresses = addresses;
    name = board.credentials().name();
    proxied = addresses.apply(PROXY).isPresent();
  }

  /** On its loop, like all that follows. */
  public Future<NetServer> start(Address address, Consumer<Envelope> receiver) {
    this.receiver = receiver;
    if (proxied) {
      route(PROXY).keepOpen();
    }
    return board.listen(address, listener);
  }

  /** The watcher is told of each peer whose connection in use has closed. */
  public void watchHangUps(Consumer<String> watcher) {
    hangUps = watcher;
  }

  public void send(String to, Topic topic, byte[] body) {
    Invariant.check(body.length <= Network.MAX_BODY_BYTES, "a message fits a frame");
    var envelope = new Envelope(name, to, topic, body);
    if (to.equals(name)) {
      board.loop().after(0, () -> receiver.accept(envelope));
    } else {
      byte[] frame = envelope.encode();
      meter.accept(envelope, Frames.HEADER_BYTES + frame.length);
      route(proxied ? PROXY : to).send(frame);
    }
  }

  /** Keeps a connection to a peer that does not know this node's address. */
  public void stayReachableBy(String peer) {
    route(proxied ? PROXY : peer).keepOpen();
  }

  private Route route(String peer) {
    return routes.computeIfAbsent(
        peer, _ -> new Route(board, peer, () -> addresses.apply(peer), listener));
  }

  private final class Arrivals implements Connection.Listener {
    @Override
    public void opened(Connection connection) {
      route(connection.peer()).adopt(connection);
    }

    @Override
    public void received(Connection connection, byte[] frame) {
      Envelope.decode(frame)
          .filter(envelope -> envelope.to().equals(name))
          .filter(envelope -> connection.peer().equals(proxied ? PROXY : envelope.from()))
          .ifPresent(receiver);
    }

    @Override
    public void closed(Connection connection) {
      Route route = routes.get(connection.peer());
      if (route != null && route.lose(connection)) {
        hangUps.accept(connection.peer());
      }
    }
  }
}
