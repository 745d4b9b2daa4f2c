package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A runaway is saved before it has used its quota. */
class SavedRunawayTest {
  /** Each tick is a candidate until all of them have been made. */
  private static final String TICKS =
      """
      .decl out(w: time) .output out
      out(w) :- tick(1ms, w), !{ scan{at: t}, bucket(t, 1ms) = w }.
      """;

  /** The negation keeps it off the depots. */
  private static final String COUNTS =
      """
      .decl n, out(x: number) .output out
      n(0) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      n(x + 1) :- n(x).
      out(x) :- n(x), y = range(x, x + 1000), y % 2 = 2.
      """;

  private static final Quotas SMALL_WORK = new Quotas(200_000_000, 64 << 20, 40);

  /** It would otherwise go to the disk, where it could grow fourfold in each life. */
  @Test
  void aRestartDoesNotExplainItsState() {
    var fleet = new ScriptedFleet(1, 1, 1, Quotas.DEFAULT, _ -> 128L << 20);
    fleet.tally("t0").disk().setScratchCapacity(1L << 30);
    restart(fleet);
    Deployment runaway = start(fleet, TICKS, 500);
    fleet.world.run(25_000);
    assertThat(isStopped(fleet, runaway)).isFalse();
    restart(fleet);
    long most = 0;
    for (int look = 0; look < 200 && !isStopped(fleet, runaway); look++) {
      fleet.world.run(1_000);
      most = Math.max(most, fleet.tally("t0").disk().scratchBytes());
    }
    assertThat(isStopped(fleet, runaway)).isTrue();
    assertThat(most).as("beyond what went there while it was restored").isLessThan(16 << 20);
  }

  @Test
  void norDoesItForgiveItsWork() {
    int undisturbed = secondsUntilStopped(Integer.MAX_VALUE);
    assertThat(undisturbed).as("time for some checkpoints").isGreaterThan(100);
    assertThat(secondsUntilStopped(undisturbed * 3 / 4)).isLessThan(undisturbed * 3 / 2);
  }

  private static int secondsUntilStopped(int restartAfter) {
    var fleet = new ScriptedFleet(1, 1, 1, SMALL_WORK, _ -> 2L << 30);
    Deployment runaway = fleet.deploy("runaway", COUNTS);
    fleet.busyThreads.slowDown(500);
    fleet.scan("P", "d000", 1, "arrive");
    fleet.close(48 * ScriptedFleet.HOUR, "d000");
    int seconds = 0;
    for (; seconds < 3_000 && !isStopped(fleet, runaway); seconds++) {
      if (seconds == restartAfter) {
        restart(fleet);
      }
      // A twin that is given nothing new does not save.
      fleet.close(48 * ScriptedFleet.HOUR + seconds + 1, "d000");
      fleet.world.run(1_000);
    }
    return seconds;
  }

  /** The pairs that it had derived and not yet sent must not pass for input. */
  @Test
  void norDoesItEarnOutput() {
    List.of(3, 6, 9, 12).forEach(SavedRunawayTest::aCrossProductIsStoppedAtItsQuota);
  }

  private static void aCrossProductIsStoppedAtItsQuota(int restartAfter) {
    int scans = 800;
    int quota = 2 << 20;
    var fleet = new ScriptedFleet(2, 1, 2, new Quotas(100_000_000, quota, 40), _ -> 256L << 20);
    Deployment runaway =
        fleet.deploy(
            "runaway",
            """
            .decl pair(p: symbol, q: symbol) .output pair
            pair(p, q) :- scan{parcel: p}, scan{parcel: q}.
            """);
    fleet.busyThreads.slowDown(3_000);
    for (String depot : List.of("d000", "d001")) {
      List<byte[]> own =
          LongStream.range(0, scans / 2)
              .mapToObj(i -> Values.encode(List.of(depot + "-" + i, depot, 1L, "r", "in", 0L, "x")))
              .toList();
      fleet.member(depot + "-a").call(node -> node.append(0, own, false, _ -> {}));
    }
    for (int seconds = 0; seconds < 200 && !isStopped(fleet, runaway); seconds++) {
      if (seconds == restartAfter) {
        restart(fleet);
      }
      fleet.close(48 * HOUR + seconds, "d000", "d001");
      fleet.world.run(1_000);
    }

    assertThat(isStopped(fleet, runaway)).isTrue();
    // A scan earns 1 KiB when it comes, and again when it is found. No pair counts under 28 bytes.
    assertThat(usageOf(fleet, runaway).answers()).isLessThan((quota + 2 * scans * 1_024) / 28);
  }

  /** Each waiting row becomes two dozen, which is less than it has earned. */
  @Test
  void norDoesItTakeAwayWhatASoundProgramHasEarned() {
    var fleet = new ScriptedFleet(1, 1, 1, Quotas.DEFAULT, _ -> 24L << 20);
    fleet.tally("t0").disk().setScratchCapacity(1L << 30);
    restart(fleet);
    Deployment sound =
        fleet.deploy(
            "sound",
            """
            .decl leg(at: time)
            leg(u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u, u <= t + 1m.
            .decl lone(at: time)
            lone(u) :- leg(u), !{ customs{at: v}, u < v, v <= u + 1h }.
            .decl reminder(at: time, due: time) .output reminder
            reminder(u, w) :- lone(u), w = range(u + 2h, u + 26h, 1h),
                              !{ customs{at: v}, u < v, v <= w }.
            """);
    List<byte[]> scans =
        LongStream.range(1, 20_000)
            .mapToObj(at -> Values.encode(List.of("P" + at, "d000", at, "r", "arrive", 0L, "x")))
            .toList();
    fleet.member("d000-a").call(node -> node.append(0, scans, false, _ -> {}));
    fleet.settle();
    fleet.close(HOUR / 2, "d000");
    fleet.world.run(40_000);
    restart(fleet);
    fleet.world.run(70_000);
    fleet.close(3 * HOUR / 2, "d000");
    fleet.world.run(30_000);

    assertThat(fleet.tally("t0").node().suspended(sound)).isEmpty();
    assertThat(fleet.progressOf("t0", sound)).isEqualTo(3 * HOUR / 2);
  }

  /** On two shards it sends itself each tick, and those tuples must not pass for input. */
  @Test
  void ticksThatPassBetweenShardsExplainNoState() {
    var fleet = new ScriptedFleet(1, 1, 2, Quotas.DEFAULT, _ -> 32L << 20);
    fleet.tally("t0").disk().setScratchCapacity(1L << 30);
    restart(fleet);
    Deployment runaway = start(fleet, TICKS, 100);
    for (int look = 0; look < 30 && !isStopped(fleet, runaway); look++) {
      fleet.world.run(1_000);
      assertThat(fleet.tally("t0").disk().scratchBytes()).isZero();
    }
    assertThat(isStopped(fleet, runaway)).isTrue();
  }

  /** The twin with less memory suspends it long before the other. A copy would revive it there. */
  @Test
  void aTwinDoesNotCopyTheOtherToGetItBack() {
    var fleet =
        new ScriptedFleet(1, 2, 1, Quotas.DEFAULT, node -> (node.equals("t0") ? 16L : 256L) << 20);
    Deployment runaway = start(fleet, TICKS, 500);
    var pieces = new AtomicInteger();
    int secondsAlone = 0;
    for (int seconds = 1; seconds < 500 && !hasStopped(fleet, runaway, "t1"); seconds++) {
      if (hasStopped(fleet, runaway, "t0") && secondsAlone++ == 0) {
        fleet
            .world
            .network()
            .lose(
                one ->
                    one.topic() == Topic.COPY
                        && Moves.isPiece(one)
                        && pieces.incrementAndGet() < 0);
      }
      fleet.close(48 * HOUR + seconds, "d000");
      fleet.world.run(1_000);
    }

    assertThat(pieces).hasValue(0);
    assertThat(secondsAlone).as("a twin that is alone waits 10 s").isGreaterThan(15);
    assertThat(hasStopped(fleet, runaway, "t1")).isTrue();
  }

  private static boolean hasStopped(ScriptedFleet fleet, Deployment program, String node) {
    return usageOf(fleet, program).stops().stream().anyMatch(stop -> stop.node().equals(node));
  }

  private static Deployment start(ScriptedFleet fleet, String source, long turnMillis) {
    Deployment runaway = fleet.deploy("runaway", source);
    // Work takes no virtual time, so the turns are spaced out.
    fleet.busyThreads.slowDown(turnMillis);
    fleet.close(48 * ScriptedFleet.HOUR, "d000");
    return runaway;
  }

  private static void restart(ScriptedFleet fleet) {
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
  }

  private static boolean isStopped(ScriptedFleet fleet, Deployment program) {
    return !usageOf(fleet, program).stops().isEmpty();
  }

  private static Tally.Usage usageOf(ScriptedFleet fleet, Deployment program) {
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.world.runUntil(() -> !usage.isEmpty(), 30_000);
    return usage.getFirst();
  }
}
