package dev.tallymark.bench.eval;

import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * What it costs to keep track of many programs at many depots: {@code FleetCosts NORTHGATE-DIR
 * DEPOTS PROGRAMS SHARDS}. One twin of each shard and the depots run the production code in virtual
 * time, with the benchmark's programs and few facts. So most of the time goes to seals, orders and
 * cuts. The twins' work takes virtual time too, so messages queue up as they would on a real node.
 */
public final class FleetCosts {
  private static final long FACTS_PER_DEPOT_AND_HOUR = 1_000;
  private static final int OLD_CLOSES = 80;
  private static final long MILLIS_PER_OLD_CLOSE = 15_000;
  private static final int DEPLOYS_PER_SECOND = 200;

  private final World world = new World(1);
  private final ThreadTimes times =
      new ThreadTimes(System::nanoTime, thread -> thread.startsWith("shard-"));
  private final VirtualFleet fleet;
  private final Programs programs;
  private final int links;
  private long liveSeals;
  private long backfillSeals;
  private long amendments;

  private FleetCosts(Path northgate, int depots, int shards) throws IOException {
    Profile profile = Profile.of(1, depots, FACTS_PER_DEPOT_AND_HOUR * depots);
    fleet = new VirtualFleet(world, northgate, profile, shards, times::timed);
    programs = new Programs(Profile.of(1, depots, 40_000_000L * depots / 600));
    links = depots * shards;
    world.network().tap(this::count);
  }

  public static void main(String[] arguments) throws IOException {
    new FleetCosts(
            Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]))
        .play(Integer.parseInt(arguments[2]));
  }

  private void play(int count) {
    world.run(5_000);
    for (int close = 0; close < OLD_CLOSES; close++) {
      fleet.closeAfter(MILLIS_PER_OLD_CLOSE);
    }
    measure(
        "deploying",
        Math.ceilDiv(count, DEPLOYS_PER_SECOND),
        _ -> deploy(Math.min(count, DEPLOYS_PER_SECOND)));
    measure("catching up", 15, _ -> {});
    var progress = new ProgressWaits(fleet, fleet.catalog.fleet().programs().values());
    System.out.println("behind: " + progress.behind(fleet.closed() - 2_000));
    progress.waits.reset();
    measure("live", 8, _ -> {});
    printWaits(progress);
    measure("live, replacing", 18, this::replace);
    printWaits(progress);
    recover("pause", fleet.tally::pause, fleet.tally::resume);
    recover("crash", fleet.tally::crash, fleet.tally::start);
  }

  /** The node is away for so long that every depot's flow is far behind. */
  private void recover(String fault, Runnable leave, Runnable comeBack) {
    leave.run();
    for (int second = 0; second < OLD_CLOSES; second++) {
      fleet.closeAfter(1_000);
    }
    comeBack.run();
    times.clear();
    fleet.closeAfter(1_000);
    var progress = new ProgressWaits(fleet, fleet.catalog.fleet().programs().values());
    int seconds = 1;
    for (; seconds < OLD_CLOSES && !progress.behind(fleet.closed()).isEmpty(); seconds++) {
      replace(seconds);
      fleet.closeAfter(1_000);
    }
    System.out.printf(
        "%d s after a %s, %d programs are behind. A twin has worked for %.0f ms%n",
        seconds, fault, progress.behind(fleet.closed()).size(), times.millisOf("shard-0-normal"));
    for (; seconds < OLD_CLOSES && !fleet.tally.node().isWhole(); seconds++) {
      replace(seconds);
      fleet.closeAfter(1_000);
    }
    System.out.printf("whole after %d s: %b%n", seconds, fleet.tally.node().isWhole());
  }

  private static void printWaits(ProgressWaits progress) {
    System.out.printf(
        "from the last depot's close to progress: p50 %d ms, p99 %d ms%n",
        progress.waits.getValueAtPercentile(50), progress.waits.getValueAtPercentile(99));
    progress.waits.reset();
  }

  private void measure(String phase, int seconds, IntConsumer eachSecond) {
    int depots = fleet.catalog.fleet().sites().size();
    times.clear();
    liveSeals = 0;
    backfillSeals = 0;
    amendments = 0;
    long bytes = world.network().bytes();
    for (int second = 0; second < seconds; second++) {
      eachSecond.accept(second);
      fleet.closeAfter(1_000);
    }
    double linkSeconds = (double) links * seconds;
    System.out.printf(
        "%-16s a second: a twin %5.1f ms, a depot's feed %5.2f ms; between the two %5.2f live seals,"
            + " %5.2f of backfills, %4.2f amendments, %5.0f bytes%n",
        phase,
        times.millisOf("shard-0-normal") / seconds,
        times.millisOf("feed-normal") / seconds / depots,
        liveSeals / linkSeconds,
        backfillSeals / linkSeconds,
        amendments / linkSeconds,
        (world.network().bytes() - bytes) / linkSeconds);
  }

  /** Ten programs a minute. */
  private void replace(int second) {
    if (second % 6 == 0) {
      long oldest = fleet.catalog.fleet().programs().firstEntry().getValue().origin();
      fleet.catalog.apply(new Change.RemoveProgram(oldest));
      world.after(300, () -> deploy(1));
    }
  }

  private void deploy(int count) {
    List<Source> sources =
        Stream.generate(programs::next)
            .limit(count)
            .map(program -> new Source(program.name(), program.source()))
            .toList();
    var _ = fleet.deploy(sources, fleet.closed());
  }

  private void count(Envelope message) {
    var in = new In(message.body());
    if (message.topic() == Topic.FLOW) {
      Route route = Route.read(in);
      if (route.from() == Route.DEPOT && Forward.read(in) instanceof Forward.Seal) {
        liveSeals += route.isBackfill() ? 0 : 1;
        backfillSeals += route.isBackfill() ? 1 : 0;
      }
    } else if (message.topic() == Topic.FLOW_REPLY) {
      var _ = Route.read(in);
      amendments += Reply.read(in) instanceof Reply.Amend ? 1 : 0;
    }
  }
}
