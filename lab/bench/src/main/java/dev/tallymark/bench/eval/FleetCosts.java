package dev.tallymark.bench.eval;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.TallyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * What it costs to keep track of many programs at many depots: {@code FleetCosts NORTHGATE-DIR
 * DEPOTS PROGRAMS}. A twin of each of two shards and the depots run the production code in virtual
 * time, with the benchmark's programs and hardly any facts. So nearly all the time goes to seals,
 * orders and cuts.
 */
public final class FleetCosts {
  private static final long HOUR = 3_600_000;
  private static final long FACTS_PER_HOUR = 200;
  private static final long HISTORY_MILLIS = 50 * HOUR;
  private static final int SHARDS = 2;
  private static final int DEPLOYS_PER_SECOND = 500;

  /** The depots' closes of one second arrive over this time. */
  private static final int SPREAD_MILLIS = 100;

  private final World world = new World(1);
  private final Genesis genesis;
  private final Traffic traffic;
  private final Programs programs;
  private final FakeCatalog catalog;
  private final Map<String, DepotNode> owners = new TreeMap<>();
  private final Map<String, Long> nanosByThread = new HashMap<>();
  private long closed;

  private FleetCosts(Path northgate, int depots) throws IOException {
    Profile profile = Profile.of(1, depots, FACTS_PER_HOUR).flat().withLateShare(0);
    traffic = new Traffic(profile.withDisorder(0));
    programs = new Programs(Profile.of(1, depots, 40_000_000L * depots / 600));
    Genesis founded = SharingCosts.genesis(northgate, traffic);
    genesis =
        new Genesis(
            founded.schema(),
            founded.statics(),
            OptionalLong.empty(),
            SmallFleet.fleet(traffic.geography().depots(), 0, 1, SHARDS));
    catalog = new FakeCatalog(world, genesis);
    world.limitSteps(Long.MAX_VALUE);
    world.start("t0", host -> new TallyNode(timed(host), genesis, catalog.at(host), 1L << 34));
    for (var site : genesis.fleet().sites().values()) {
      for (String node : site.nodes()) {
        var machine =
            world.start(
                node,
                host -> new DepotNode(timed(host), genesis, catalog.at(host), SmallFleet.cipher()));
        owners.putIfAbsent(site.depot(), machine.node());
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    new FleetCosts(Path.of(arguments[0]), Integer.parseInt(arguments[1]))
        .play(Integer.parseInt(arguments[2]));
  }

  private void play(int count) {
    world.run(5_000);
    while (closed < HISTORY_MILLIS) {
      closeAfter(HOUR / 2);
    }
    Runnable release = world.network().lose(FleetCosts::isBackfillData);
    measure(
        "deploying",
        Math.ceilDiv(count, DEPLOYS_PER_SECOND),
        _ -> IntStream.range(0, Math.min(count, DEPLOYS_PER_SECOND)).forEach(_ -> deploy()));
    measure("settling", 6, _ -> {});
    measure("behind", 12, _ -> {});
    measure("behind, replacing", 12, this::replace);
    release.run();
    measure("catching up", 30, _ -> {});
    measure("live", 12, _ -> {});
    measure("live, replacing", 12, this::replace);
  }

  private void measure(String phase, int seconds, IntConsumer eachSecond) {
    nanosByThread.clear();
    long bytes = world.network().bytes();
    for (int second = 0; second < seconds; second++) {
      eachSecond.accept(second);
      closeAfter(1_000);
    }
    System.out.printf(
        "%tT %-18s a second: a twin %7.1f ms, a depot's feed %6.2f ms, %6d bytes for each depot%n",
        System.currentTimeMillis(),
        phase,
        nanosByThread.getOrDefault("shard-0-normal", 0L) / 1e6 / seconds,
        nanosByThread.getOrDefault("feed-normal", 0L) / 1e6 / seconds / owners.size(),
        (world.network().bytes() - bytes) / seconds / owners.size());
  }

  /** Takes a second of virtual time, whatever the event time. */
  private void closeAfter(long millis) {
    closed += millis;
    traffic.until(closed, this::upload);
    List<Integer> streams = IntStream.range(0, genesis.schema().streams().size()).boxed().toList();
    for (DepotNode owner : owners.values()) {
      world.after(
          world.random().nextInt(SPREAD_MILLIS), () -> owner.close(closed, streams, _ -> {}));
    }
    world.run(1_000);
  }

  private void upload(Upload upload) {
    for (var fact : upload.facts()) {
      int stream = genesis.schema().streamNumber(fact.stream());
      requireNonNull(owners.get(upload.depot()))
          .append(stream, List.of(Values.encode(fact.values())), false, _ -> {});
    }
  }

  /** Ten programs a minute. */
  private void replace(int second) {
    if (second % 6 == 0) {
      long oldest = catalog.fleet().programs().firstEntry().getValue().origin();
      catalog.apply(new Change.RemoveProgram(oldest));
      world.after(300, this::deploy);
    }
  }

  private void deploy() {
    var program = programs.next();
    var source = new Source(program.name(), program.source());
    CompiledProgram compiled =
        CompiledProgram.compile(genesis.schema(), SHARDS, source, StartPoint.at(closed))
            .orElseThrow();
    catalog.apply(
        new Change.AddProgram(source.name(), source.text(), Time.NEVER, false).with(compiled));
  }

  private static boolean isBackfillData(Envelope message) {
    var in = new In(message.body());
    return message.topic() == Topic.FLOW
        && Route.read(in).isBackfill()
        && Forward.read(in) instanceof Forward.Data;
  }

  /** The same host, but the CPU time of its further threads is added up. */
  private Host timed(Host node) {
    return new Host(
        node.name(),
        node.clock(),
        node.random(),
        node.network(),
        node.disk(),
        (purpose, lane) -> {
          Host own = node.threads().start(purpose, lane);
          var clock = new TimedClock(own.clock(), purpose);
          return new Host(
              own.name(), clock, own.random(), own.network(), own.disk(), own.threads());
        });
  }

  private final class TimedClock implements Clock {
    private final Clock clock;
    private final String thread;

    TimedClock(Clock clock, String thread) {
      this.clock = clock;
      this.thread = thread;
    }

    @Override
    public long wallMillis() {
      return clock.wallMillis();
    }

    @Override
    public long steadyMillis() {
      return clock.steadyMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      clock.after(
          millis,
          () -> {
            long start = SharingCosts.cpuNanos();
            task.run();
            nanosByThread.merge(thread, SharingCosts.cpuNanos() - start, Long::sum);
          });
    }
  }
}
