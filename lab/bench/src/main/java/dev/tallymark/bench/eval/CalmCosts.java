package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a live twin of the full size costs: {@code CalmCosts NORTHGATE-DIR DEPOTS PROGRAMS SHARDS}.
 * It is {@link FleetCosts} with a quarter of the target's facts for each shard, and with {@code
 * missing} in the critical lane. A twin has one core, and its disk and network cost nothing.
 */
public final class CalmCosts {
  private static final long FACTS_AN_HOUR = 40_000_000;
  private static final int TARGET_DEPOTS = 600;
  private static final int TARGET_SHARDS = 4;
  private static final int SETTLING_SECONDS = 20;
  private static final int ROUNDS = 3;
  private static final int SECONDS_A_ROUND = 10;

  /** The closes of a round begin so long after the second, as they do behind real lines. */
  private static final long LINE_MILLIS = 40;

  private CalmCosts() {}

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    int shards = Integer.parseInt(arguments[3]);
    var world = new World(1);
    var times = new ThreadTimes(System::nanoTime, thread -> thread.startsWith("shard-"));
    Profile profile =
        Profile.of(1, Integer.parseInt(arguments[1]), FACTS_AN_HOUR * shards / TARGET_SHARDS);
    var fleet = new VirtualFleet(world, northgate, profile, shards, times::timed);
    world.run(5_000 - Math.floorMod(world.wallMillis(), 1_000) + LINE_MILLIS);
    play(fleet, 5);

    var missing = new Source("missing", Files.readString(northgate.resolve("programs/missing.dl")));
    var add = (Change.AddProgram) fleet.planned(missing, fleet.closed(), LocalWork.ALL_ON_SHARDS);
    fleet.catalog.apply(add.with(add.options().withPriority(Priority.CRITICAL)));
    List<Deployment> critical = List.copyOf(fleet.catalog.fleet().programs().values());
    var programs = new Programs(Profile.of(1, TARGET_DEPOTS, FACTS_AN_HOUR));
    List<Deployment> normal =
        fleet.deploy(
            Stream.generate(programs::next)
                .limit(Integer.parseInt(arguments[2]))
                .map(program -> new Source(program.name(), program.source()))
                .toList(),
            fleet.closed());
    play(fleet, SETTLING_SECONDS);

    var ofCritical = new ProgressWaits(fleet, critical);
    var ofNormal = new ProgressWaits(fleet, normal);
    for (int round = 0; round < ROUNDS; round++) {
      times.clear();
      ofCritical.waits.reset();
      ofNormal.waits.reset();
      play(fleet, SECONDS_A_ROUND);
      print("critical", times, ofCritical);
      print("normal", times, ofNormal);
    }
  }

  private static void play(VirtualFleet fleet, int seconds) {
    for (int second = 0; second < seconds; second++) {
      fleet.playSecond();
    }
  }

  private static void print(String lane, ThreadTimes times, ProgressWaits progress) {
    System.out.printf(
        "%-8s a twin %5.1f ms a second; from the last close to progress p50 %d ms, p99 %d ms%n",
        lane,
        times.millisOf("shard-0-" + lane) / SECONDS_A_ROUND,
        progress.waits.getValueAtPercentile(50),
        progress.waits.getValueAtPercentile(99));
  }
}
