package dev.tallymark.cli.crowd;

import static java.util.Objects.requireNonNull;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Packer;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.flow.Outflow;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.server.Budget;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Connection;
import dev.tallymark.server.wire.Credentials;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Switchboard;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Speaks for all the depots of a fleet, from the proxy's place. Its flows are real, but it has no
 * facts: it logs tuples, for a minute, and a new program is sent only those that come later.
 */
final class StandIns implements Connection.Listener {
  private static final int CLOSES_KEPT = 60;

  /** The tuples before a close, by shard, and that close once it is made. */
  private static final class Span {
    final List<List<List<Item.Derived>>> parts = new ArrayList<>();
    @Nullable Reach close;
  }

  private final Loop loop = new Loop(Loop.threads(1));
  private final Genesis genesis;
  private final Map<String, Connection> tallies = new ConcurrentHashMap<>();
  private final List<Depot> depots = new ArrayList<>();
  private final Map<String, Depot> byOwner = new HashMap<>();
  private Network.Listener catalog = (_, _) -> {};
  private String addressed;
  private ProgramSet lastOrdered = ProgramSet.NONE;
  private boolean spoiled;
  private volatile Fleet fleet;

  StandIns(Genesis genesis) {
    this.genesis = genesis;
    fleet = genesis.fleet();
    addressed = genesis.fleet().sites().firstEntry().getValue().owner();
  }

  void start(FleetConfig config) throws IOException {
    var credentials = new Credentials(Transport.PROXY, config.secret(), Optional.empty());
    var board = new Switchboard(loop, credentials, Budget.ofHeap(0.25), Switchboard.TICK_MILLIS);
    Address address = config.proxy().orElseThrow().peer();
    loop.listen(
        address,
        () -> {
          // One copy of the catalog replies in the name of whichever node was addressed.
          Catalogs.follower(host(() -> addressed), genesis).watch(newer -> fleet = newer);
          genesis.fleet().sites().values().forEach(site -> depots.add(new Depot(site.owner())));
          return board.listen(address, this);
        });
  }

  Deployment awaitProgram(String name) throws InterruptedException {
    while (!fleet.programs().containsKey(name)) {
      Thread.sleep(5);
    }
    return requireNonNull(fleet.programs().get(name));
  }

  /** Sends each shard its tuples, from one depot. */
  void send(int depot, List<List<Item.Derived>> byShard) {
    loop.execute(() -> depots.get(depot).send(byShard));
  }

  /** Has all depots close, one after another over so many milliseconds. */
  void close(long through, int withinMillis) {
    for (int i = 0; i < depots.size(); i++) {
      Depot depot = depots.get(i);
      loop.after((long) withinMillis * i / depots.size(), () -> depot.close(through));
    }
  }

  @Override
  public void opened(Connection connection) {
    tallies.put(connection.peer(), connection);
  }

  @Override
  public void closed(Connection connection) {
    tallies.remove(connection.peer(), connection);
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    Envelope envelope = Envelope.decode(frame).orElseThrow();
    if (genesis.fleet().tallies().contains(envelope.to())) {
      pass(envelope.to(), frame);
    } else if (envelope.topic() == Topic.CATALOG) {
      addressed = envelope.to();
      catalog.receive(envelope.from(), envelope.body());
    } else if (envelope.topic() == Topic.FLOW_REPLY
        && byOwner.get(envelope.to()) instanceof Depot depot) {
      var in = new In(envelope.body());
      if (depot.feeds.get(new TwinName(Route.read(in).to(), envelope.from()))
          instanceof Feed feed) {
        feed.link.receive(Reply.read(in));
      }
    }
  }

  /** Twins are about to get different tuples, and a node that notices will halt. */
  private void spoil(String why) {
    if (!spoiled) {
      spoiled = true;
      System.err.println("This run is spoiled by overload: " + why + ".");
    }
  }

  private void pass(String to, byte[] frame) {
    if (tallies.get(to) instanceof Connection connection) {
      connection.send(frame);
    }
  }

  private Host host(Supplier<String> name) {
    var network =
        new Network() {
          @Override
          public void send(String to, Topic topic, byte[] body) {
            pass(to, new Envelope(name.get(), to, topic, body).encode());
          }

          @Override
          public void listen(Topic topic, Listener listener) {
            catalog = listener;
          }
        };
    return new Host(
        name.get(),
        new RealClock(loop),
        new SplittableRandom(),
        network,
        new NoDisk(),
        _ -> {
          throw new UnsupportedOperationException("depots have one thread");
        });
  }

  private final class Depot {
    final Map<TwinName, Feed> feeds = new LinkedHashMap<>();
    final TreeMap<Long, Span> log = new TreeMap<>(Map.of(0L, new Span()));

    Depot(String owner) {
      byOwner.put(owner, this);
      List<List<String>> shards = genesis.fleet().shards();
      for (int shard = 0; shard < shards.size(); shard++) {
        for (String node : shards.get(shard)) {
          var twin = new TwinName(shard, node);
          feeds.put(twin, new Feed(this, host(() -> owner), twin));
        }
      }
    }

    void send(List<List<Item.Derived>> byShard) {
      log.lastEntry().getValue().parts.add(byShard);
      feeds.values().forEach(feed -> feed.link.fill());
    }

    void close(long through) {
      long position = log.lastKey() + 1;
      var marks =
          Collections.nCopies(genesis.schema().streams().size(), new Mark(through, position));
      log.lastEntry().getValue().close = new Reach(position, 0, marks, through, List.of());
      log.put(position, new Span());
      log.headMap(position - CLOSES_KEPT).clear();
      feeds.values().forEach(feed -> feed.link.fill());
    }
  }

  private final class Feed implements Outlink.Sender {
    final Depot depot;
    final int shard;
    final Outlink link;
    ProgramSet ordered = ProgramSet.NONE;
    long position;
    int part;
    @Nullable Reach unsealed;

    Feed(Depot depot, Host host, TwinName twin) {
      this.depot = depot;
      shard = twin.shard();
      link = new Outlink(host, twin.node(), new Route(Route.DEPOT, twin.shard()), this);
    }

    @Override
    public Optional<Outlink.Cursor> open(byte[] have) {
      Order order = Order.decode(have, lastOrdered);
      ordered = ProgramSet.of(order.programs());
      lastOrdered = ordered;
      position = Math.max(order.have().usual().position(), depot.log.firstKey());
      if (position > order.have().usual().position() && order.have().usual().position() > 0) {
        spoil("a twin is further behind than the stand-ins' log");
      }
      part = 0;
      unsealed = order.have().usual();
      return Optional.of(this::fill);
    }

    private boolean isOrdered(Item.Derived item) {
      if (!ordered.isEmpty() && item.program() > ordered.getLast()) {
        spoil("a twin has not ordered a program whose tuples have begun");
      }
      return ordered.has(item.program());
    }

    private void fill(Outflow flow, long now) {
      var packer = new Packer(body -> flow.send(Squeeze.pack(body), now));
      while (flow.hasRoom() && depot.log.get(position) instanceof Span span) {
        if (part < span.parts.size()) {
          span.parts.get(part++).get(shard).stream().filter(this::isOrdered).forEach(packer::add);
        } else if (span.close != null) {
          unsealed = span.close;
          position++;
          part = 0;
        } else {
          break;
        }
      }
      packer.flush();
      if (unsealed != null) {
        var coverage = new Coverage(unsealed, new TreeMap<>());
        boolean current = position == depot.log.lastKey();
        flow.seal(
            new DepotClaim(coverage, 0, current, List.of(), List.of(), List.of(), List.of())
                .encode(),
            now);
        unsealed = null;
      }
    }

    @Override
    public long rank() {
      return 0;
    }
  }

  private record RealClock(Loop loop) implements Clock {
    @Override
    public long wallMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public long steadyMillis() {
      return System.nanoTime() / 1_000_000;
    }

    @Override
    public void after(long millis, Runnable task) {
      loop.after(millis, task);
    }
  }

  private static final class NoDisk implements Disk {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public List<Disk.Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
      return List.of();
    }

    @Override
    public void write(Batch batch) {}

    @Override
    public void sync(Runnable done) {
      done.run();
    }
  }
}
