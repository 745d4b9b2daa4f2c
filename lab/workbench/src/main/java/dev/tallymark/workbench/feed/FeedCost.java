package dev.tallymark.workbench.feed;

import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.disclose.FlowTraffic;
import dev.tallymark.depot.feed.LaneFeeds;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.lookup.EntryFinder;
import dev.tallymark.engine.query.Outcome;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Time;
import dev.tallymark.server.config.Inputs;
import dev.tallymark.server.host.RocksPlace;
import dev.tallymark.server.host.RocksSettings;
import dev.tallymark.server.host.SamplingWatchdog;
import dev.tallymark.server.host.Store;
import dev.tallymark.workbench.bench.UnsyncedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The CPU that one depot of 600 spends on feeding eight twins, in backfills and live. The store and
 * the lanes' threads are real, and the twins take all at once. Run it with the JVM options of a
 * depot, from the repository's root.
 *
 * <p>Arguments: an empty directory, the depot, hours of history, the programs, and how many
 * milliseconds each twin starts after the one before. The programs are {@code missing}, {@code all}
 * of the analysts' 3,000, or those with {@code stateless} parts alone.
 */
public final class FeedCost {
  private static final Path NORTHGATE = Path.of("examples/northgate");
  private static final long START = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;
  private static final long SLICE = HOUR / 6;
  private static final int LIVE_SECONDS = 300;
  private static final Profile PROFILE =
      Profile.of(1, 600, 40_000_000).flat().withLateShare(0).startingAt(START).withDisorder(2_000);

  private record FixedCatalog(Fleet current) implements Catalog {
    @Override
    public void watch(Consumer<Fleet> watcher) {}

    @Override
    public void propose(Change change, Consumer<Outcome> done) {
      done.accept(Outcome.REFUSED);
    }

    @Override
    public void refresh(Consumer<Boolean> done) {
      done.accept(true);
    }
  }

  private final MeteredThread first = new MeteredThread("first");
  private final List<MeteredThread> lanes = new ArrayList<>();
  private final FeedWorkload workload;
  private final Disk disk;
  private final PlayedLog log;
  private final Fleet founded;
  private final DiscardingTwins twins;

  private FeedCost(FeedWorkload workload, Disk disk, PlayedLog log, String depot) {
    this.workload = workload;
    this.disk = disk;
    this.log = log;
    founded = SmallFleet.fleet(List.of(depot), 0, 2 * FeedWorkload.SHARDS, FeedWorkload.SHARDS);
    twins = new DiscardingTwins(first, founded);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    String depot = arguments[1];
    long present = START + HOUR * Long.parseLong(arguments[2]);
    Schema schema = Inputs.schema(NORTHGATE.resolve("schema.dl"));
    FeedWorkload workload =
        arguments[3].equals("missing")
            ? FeedWorkload.of(schema, NORTHGATE.resolve("programs/missing.dl"))
            : FeedWorkload.ofAnalysts(schema, PROFILE, present, arguments[3].equals("all"));
    var place = new RocksPlace(directory.resolve("store"), RocksSettings.DEPOT);
    try (Store store = place.open()) {
      var history =
          new PlayedLog(new UnsyncedDisk(store), new Streams(schema), PROFILE, depot, START - 1);
      for (long time = START + SLICE; time <= present; time += SLICE) {
        history.playUntil(time);
      }
    }
    // It stays open, since the lanes' threads end only with the process.
    var disk = new UnsyncedDisk(place.open());
    var cost =
        new FeedCost(
            workload,
            disk,
            new PlayedLog(disk, new Streams(schema), PROFILE, depot, present),
            depot);
    cost.start(schema, depot, directory);
    cost.backfill(present, Long.parseLong(arguments[4]));
    cost.playLive(present);
  }

  private void start(Schema schema, String depot, Path directory) throws IOException {
    Path statics = Files.createDirectories(directory.resolve("static"));
    TrafficFiles.writeStatics(statics, new Traffic(PROFILE).geography());
    var genesis =
        new Genesis(
            schema,
            Inputs.statics(schema, statics, TimeRule.UNKNOWN),
            OptionalLong.empty(),
            founded);
    var fleet =
        new Fleet(
            workload.programs().size(),
            founded.sites(),
            founded.tallies(),
            founded.shards(),
            workload.programs(),
            founded.tokens(),
            founded.retention());
    var watchdog = new SamplingWatchdog(directory, SamplingWatchdog.Limits.usual(0), _ -> {});
    first.run(
        () -> {
          Host host = host(first).watchedBy(watchdog);
          var _ =
              new LaneFeeds(
                  host,
                  genesis,
                  new FixedCatalog(fleet),
                  depot,
                  log.log(),
                  log,
                  Optional.of(new TokenCipher(new byte[TokenCipher.KEY_BYTES])),
                  _ -> FlowTraffic.uncollected(),
                  EntryFinder.NONE,
                  Line.direct(host.network()));
          log.tellWatcher();
        });
    // A flow with no programs is sealed once they have all been started.
    await(() -> twins.open(Route.LIVE, order(List.of(), Coverage.nothing(), RowOrder.NONE), 0));
  }

  private void backfill(long present, long skew) {
    var rows = new RowOrder(workload.arrangements(), Coverage.nothing());
    measure(
        "rows of " + rows.arrangements().size() + " arrangements",
        log.closedFacts(),
        () ->
            await(
                () ->
                    twins.open(Long.MAX_VALUE, order(List.of(), Coverage.nothing(), rows), skew)));

    var cohorts = new TreeMap<Integer, List<Deployment>>();
    for (Deployment program : workload.programs().values()) {
      long hours =
          program.since() == Time.NEVER
              ? Long.MAX_VALUE
              : Math.max(0, present - program.since()) / HOUR;
      cohorts
          .computeIfAbsent(1 + Long.numberOfLeadingZeros(hours), _ -> new ArrayList<>())
          .add(program);
    }
    Supplier<List<DiscardingTwins.Receiver>> open =
        () ->
            cohorts.entrySet().stream()
                .flatMap(
                    one ->
                        twins
                            .open(
                                one.getKey(),
                                order(one.getValue(), Coverage.nothing(), RowOrder.NONE),
                                skew)
                            .stream())
                .toList();
    measure(cohorts.size() + " cohorts, and stateful parts", log.closedFacts(), () -> await(open));
  }

  private void playLive(long present) {
    CommittedLog.Prefix end = log.prefix(log.length());
    var have =
        new Coverage(
            new Reach(end.position(), end.digest(), end.marks(), end.horizon(), List.of()),
            new TreeMap<>());
    Order order =
        order(workload.programs().values(), have, new RowOrder(workload.arrangements(), have));
    List<DiscardingTwins.Receiver> flows = await(() -> twins.open(Route.LIVE, order, 0));
    measure(
        "live, for each second and not each fact",
        LIVE_SECONDS,
        () -> {
          for (long second = 1; second <= LIVE_SECONDS; second++) {
            long time = present + 1_000 * second;
            await(
                () -> {
                  log.playUntil(time);
                  log.tellWatcher();
                  return flows;
                });
          }
        });
  }

  private Order order(Collection<Deployment> programs, Coverage have, RowOrder rows) {
    List<Long> ids = ProgramSet.of(programs.stream().map(Deployment::id).sorted().toList());
    return new Order(ids, Reigns.of(programs), have, LogPoint.START, rows);
  }

  /** Takes a step on the first thread, and waits until its flows have reached the log's end. */
  private List<DiscardingTwins.Receiver> await(Supplier<List<DiscardingTwins.Receiver>> step) {
    var reached = new ArrayList<CompletableFuture<Boolean>>();
    List<DiscardingTwins.Receiver> flows =
        first.call(
            () -> {
              List<DiscardingTwins.Receiver> given = step.get();
              given.forEach(flow -> reached.add(flow.reaching(log.length())));
              return given;
            });
    reached.forEach(CompletableFuture::join);
    return flows;
  }

  private void measure(String what, long count, Runnable work) {
    long nanos = cpuNanos();
    long bytes = first.call(twins::bytes);
    work.run();
    System.out.printf(
        "%-45s %,9d ns of the lanes' CPU, %,.1f bytes sent%n",
        what, (cpuNanos() - nanos) / count, (first.call(twins::bytes) - bytes) / (double) count);
  }

  private long cpuNanos() {
    return lanes.stream().mapToLong(MeteredThread::cpuNanos).sum();
  }

  private Host host(Clock clock) {
    return new Host(
        "depot",
        clock,
        new SplittableRandom(),
        twins,
        disk,
        (purpose, _) -> {
          lanes.add(new MeteredThread(purpose));
          return host(lanes.getLast());
        });
  }
}
