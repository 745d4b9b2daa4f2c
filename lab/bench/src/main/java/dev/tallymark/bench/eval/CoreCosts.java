package dev.tallymark.bench.eval;

import static java.util.stream.Gatherers.windowFixed;

import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.Workers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/**
 * How a twin's time falls with its cores: {@code CoreCosts NORTHGATE-DIR PROGRAMS COUNT FACTS-A-DAY
 * CORES... [now]}, with the programs as in {@link SharingCosts}. The twins of two shards have real
 * threads, one at a time, in a fleet of virtual time, so no depot's speed bounds them. The programs
 * are deployed on 50 hours of facts, with answers from ten hours ago or from {@code now}. Then each
 * close brings a second of one node's facts at the full size. Last, a tenth as many programs
 * backfill beside those.
 */
public final class CoreCosts {
  private static final long HOUR = 3_600_000;
  private static final long HISTORY_MILLIS = 50 * HOUR;
  private static final long START = 40 * HOUR;
  private static final int DEPOTS = 12;
  private static final int SHARDS = 2;
  private static final long FACTS_PER_CLOSE = 2_778;
  private static final int DEPLOYS_PER_SECOND = 30;
  private static final int CLOSES = 20;
  private static final int PATIENCE_SECONDS = 600;

  private final ThreadTimes times =
      new ThreadTimes(System::nanoTime, purpose -> purpose.startsWith("shard-"));
  private final TimedWorkers workers;
  private final Profile profile;
  private final VirtualFleet fleet;

  private CoreCosts(Path northgate, long factsPerHour, Workers real) throws IOException {
    workers = new TimedWorkers(real);
    profile = Profile.of(1, DEPOTS, factsPerHour);
    var world = new World(1);
    world.useWorkers(() -> workers);
    fleet = new VirtualFleet(world, northgate, profile, SHARDS, times::timed);
  }

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    List<Source> sources =
        SharingCosts.sources(northgate, arguments[1], Profile.of(1, 600, 40_000_000))
            .limit(Integer.parseInt(arguments[2]))
            .toList();
    var counts = new ArrayList<>(List.of(arguments).subList(4, arguments.length));
    long start = counts.remove("now") ? HISTORY_MILLIS : START;
    for (String cores : counts) {
      int count = Integer.parseInt(cores);
      try (var pool = new ForkJoinPool(Math.max(1, count - 1))) {
        new CoreCosts(northgate, Long.parseLong(arguments[3]) / 24, new PooledWorkers(pool, count))
            .play(sources, start);
      }
    }
  }

  private void play(List<Source> sources, long start) {
    fleet.world.run(5_000);
    while (fleet.closed() < HISTORY_MILLIS) {
      fleet.closeAfter(HOUR / 4);
    }
    var running = new ProgressWaits(fleet, fleet.deploy(sources, start));
    measure("backfill", () -> closeUntilLive(running, 1_000));
    long step = SHARDS * FACTS_PER_CLOSE * HOUR / profile.factsPerHour();
    Runnable live = () -> IntStream.range(0, CLOSES).forEach(_ -> fleet.closeAfter(step));
    live.run();
    measureWaits("live", running, live);
    List<Source> more = sources.subList(0, Math.ceilDiv(sources.size(), 10));
    measureWaits("both", running, () -> deployGradually(more, step));
  }

  private void deployGradually(List<Source> sources, long step) {
    var deployed = new ArrayList<Deployment>();
    for (List<Source> some : sources.stream().gather(windowFixed(DEPLOYS_PER_SECOND)).toList()) {
      fleet.world.after(
          fleet.world.random().nextInt(1_000), () -> deployed.addAll(fleet.deploy(some, START)));
      fleet.closeAfter(step);
    }
    closeUntilLive(new ProgressWaits(fleet, deployed), step);
  }

  private void closeUntilLive(ProgressWaits programs, long step) {
    int seconds = 0;
    do {
      if (++seconds > PATIENCE_SECONDS) {
        throw new IllegalStateException("still behind: " + programs.behind(fleet.closed()));
      }
      fleet.closeAfter(step);
    } while (!programs.behind(fleet.closed()).isEmpty());
    System.out.printf("all live after %d s%n", seconds);
  }

  private void measureWaits(String part, ProgressWaits running, Runnable play) {
    running.waits.reset();
    measure(part, play);
    System.out.printf(
        "the running programs waited %d ms at the median, and %d at p99%n",
        running.waits.getValueAtPercentile(50), running.waits.getValueAtPercentile(99));
  }

  private void measure(String part, Runnable play) {
    times.clear();
    workers.clear();
    play.run();
    double millis = times.millisOf("shard-0-normal") + times.millisOf("shard-1-normal");
    System.out.printf(
        "%tT %2d cores, %-8s %6.0f ms: %.0f outside phases%s%n",
        System.currentTimeMillis(),
        workers.count(),
        part,
        millis,
        millis - workers.millis(),
        workers.describeThoseOver(millis / 50));
  }
}
