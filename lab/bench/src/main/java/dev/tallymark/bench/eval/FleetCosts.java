package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.plan.LocalWork;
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
import java.io.IOException;
import java.nio.file.Path;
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

  private final World world = new World(1);
  private final ThreadTimes times = new ThreadTimes(SharingCosts::cpuNanos, _ -> false);
  private final VirtualFleet fleet;
  private final Programs programs;

  private FleetCosts(Path northgate, int depots) throws IOException {
    Profile profile = Profile.of(1, depots, FACTS_PER_HOUR);
    fleet = new VirtualFleet(world, northgate, profile, SHARDS, times::timed);
    programs = new Programs(Profile.of(1, depots, 40_000_000L * depots / 600));
  }

  public static void main(String[] arguments) throws IOException {
    new FleetCosts(Path.of(arguments[0]), Integer.parseInt(arguments[1]))
        .play(Integer.parseInt(arguments[2]));
  }

  private void play(int count) {
    world.run(5_000);
    while (fleet.closed() < HISTORY_MILLIS) {
      fleet.closeAfter(HOUR / 2);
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
    int depots = fleet.catalog.fleet().sites().size();
    times.clear();
    long bytes = world.network().bytes();
    for (int second = 0; second < seconds; second++) {
      eachSecond.accept(second);
      fleet.closeAfter(1_000);
    }
    System.out.printf(
        "%tT %-18s a second: a twin %7.1f ms, a depot's feed %6.2f ms, %6d bytes for each depot%n",
        System.currentTimeMillis(),
        phase,
        times.millisOf("shard-0-normal") / seconds,
        times.millisOf("feed-normal") / seconds / depots,
        (world.network().bytes() - bytes) / seconds / depots);
  }

  /** Ten programs a minute. */
  private void replace(int second) {
    if (second % 6 == 0) {
      long oldest = fleet.catalog.fleet().programs().firstEntry().getValue().origin();
      fleet.catalog.apply(new Change.RemoveProgram(oldest));
      world.after(300, this::deploy);
    }
  }

  private void deploy() {
    var program = programs.next();
    fleet.catalog.apply(
        fleet.planned(
            new Source(program.name(), program.source()), fleet.closed(), LocalWork.AT_DEPOTS));
  }

  private static boolean isBackfillData(Envelope message) {
    var in = new In(message.body());
    return message.topic() == Topic.FLOW
        && Route.read(in).isBackfill()
        && Forward.read(in) instanceof Forward.Data;
  }
}
