package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.TallyNode;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A tally node is whole once the other twins may be stopped, and no later. */
class WholeTest {
  private static final long PARCELS = 500;

  /** It has two stages on the shards, and each scan costs it some thousand steps. */
  private static final String HOURLY =
      """
      .decl seen(parcel: symbol, hour: time)
      seen(p, w) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u, u <= t + 1m,
                    n = range(u - t, 801), n * n = 640000, w = bucket(u, 1h).
      .decl parcels(hour: time, n: number)
      .output parcels
      parcels(w, n) :- seen(_, w), n = count : { seen(_, w) }.
      """;

  private static final String WORDY =
      ".decl o(text: symbol) .output o o(cat(p, \"%s\")) :- scan{parcel: p}."
          .formatted("x".repeat(2_000));

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 2);
  private final Deployment hourly = fleet.deploy("hourly", HOURLY);
  private final Machine<TallyNode> node = fleet.tally("t1");
  private int hours;

  @Test
  void aNodeIsNotWholeWhileItsTwinIsBehindTheOther() {
    scan(1);
    node.crash();
    scan(100);
    long progress = fleet.progressOf("t0", hourly);
    // Work takes no virtual time, so the turns are spaced out.
    fleet.busyThreads.slowDown(500);
    node.start();
    assertThat(fleet.world.runUntil(() -> node.node().isWhole(), 300_000)).isTrue();

    fleet.tally("t0").crash();
    fleet.close(progress + HOUR, "d000");
    fleet.world.run(8_000);
    assertThat(fleet.progressOf("t1", hourly)).isEqualTo(progress + HOUR);
  }

  /** What the other twin has said in front of its backlog of answers is long out of date. */
  @Test
  void norWhileItReadsThatTwinsAnswersLateAfterAPause() {
    fleet.deploy("wordy", WORDY);
    scan(1);
    node.pause();
    scan(30);
    fleet.world.network().delay(one -> one.to().equals("t1") ? 700 : 0);
    fleet.world.network().lose(one -> one.to().equals("t1") && one.from().startsWith("d000"));
    node.resume();
    fleet.world.run(8_000);

    assertThat(fleet.progressOf("t1", hourly)).isLessThan(fleet.progressOf("t0", hourly));
    assertThat(node.node().awaited()).anyMatch(what -> what.contains("are behind here"));
    assertThat(node.node().isWhole()).isFalse();
  }

  @Test
  void aWholeNodeStaysSoWhileProgramsComeAndTheFactsGoOn() {
    scan(1);
    fleet.world.network().delay(one -> one.to().equals("t1") && !one.from().equals("t0") ? 300 : 0);
    for (int i = 0; i < 20; i++) {
      fleet.close((3 + i) * HOUR, "d000");
      fleet.catalog.apply(new Change.AddProgram("new" + i, HOURLY, 0, true));
      fleet.world.runUntil(() -> !node.node().isWhole(), 1_000 + 37 * i);
      assertThat(node.node().awaited()).isEmpty();
      assertThat(node.node().isWhole()).isTrue();
    }
  }

  @Test
  void aTwinThatHasRestartedCountsItsCheckpoint() {
    restartUnableToSave();
    assertThat(fleet.world.runUntil(() -> node.node().isWhole(), 10_000)).isTrue();
  }

  @Test
  void butNotWhileASenderHasYetToAcceptIt() {
    restartUnableToSave();
    fleet.tally("t0").pause();
    assertThat(fleet.world.runUntil(() -> node.node().isWhole(), 10_000)).isFalse();
  }

  /** The facts expire, so a checkpoint that the senders have left behind is of no use. */
  @Test
  void onceItIsWholeAnOldDiskOutlastsAPowerCutAndTheOtherNode() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    for (int hoursLost : List.of(0, 1, 10)) {
      scan(3);
      FakeDisk.Copy old = node.disk().copy();
      scan(hoursLost);
      node.crash();
      node.restore(old);
      node.start();
      assertThat(fleet.world.runUntil(() -> node.node().isWhole(), 120_000)).isTrue();

      fleet.tally("t0").crash();
      node.powerCut();
      node.start();
      scan(1);
      assertThat(fleet.answers("t1", hourly))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.rangeClosed(1, hours)
                  .mapToObj(hour -> List.<Object>of(hour * HOUR, PARCELS))
                  .toList());
      fleet.tally("t0").start();
    }
  }

  /** Its files are never synced, so no new checkpoint can end. */
  private void restartUnableToSave() {
    scan(3);
    node.crash();
    scan(1);
    node.disk().files().stallSyncs();
    node.start();
  }

  private void scan(int further) {
    for (int i = 0; i < further; i++) {
      String suffix = " at " + ++hours;
      fleet.scans(
          LongStream.range(0, PARCELS).mapToObj(n -> n + suffix).toList(),
          "d000",
          hours * HOUR,
          "arrive");
      fleet.close((hours + 1) * HOUR - 1, "d000");
    }
    fleet.world.run(40_000);
  }
}
