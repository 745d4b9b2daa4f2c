package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.seal.Time;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** While room is short, depots wait for the slowest. That one must never be made to wait. */
class CrowdedPaceTest {
  private static final long MIB = 1 << 20;
  private static final long DAY = 24 * HOUR;

  private static final String SORTED =
      """

      .decl sorted(parcel: symbol)
      .output sorted
      sorted(p) :- scan{parcel: p, status: "sorted"}.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> 15 * MIB);

  @Test
  void aDepotThatHasLeftHoldsNobodyBack() {
    Deployment missing = fill(ScriptedFleet.unarrangedMissing());
    fleet.close(Time.FOR_EVER, "d001");
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
    }
    fleet.settle();

    assertThat(fleet.progressOf("t0", missing)).isEqualTo(3 * HOUR);
  }

  @Test
  void aStreamThatIsClosedAheadHoldsNoProgramBack() {
    assertProgressBesideAStreamThatIsClosedAhead(fill(ScriptedFleet.unarrangedMissing()));
  }

  @Test
  void aSilentDepotHoldsBackOnlyTheAnswersThatNeedIt() {
    assertAnAnswerBesideASilentDepot(crowd(ScriptedFleet.unarrangedMissing() + SORTED));
  }

  private void assertAnAnswerBesideASilentDepot(Deployment both) {
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
      fleet.settle();
    }
    fleet.scan("late", "d000", 4 * HOUR, "sorted");

    assertThat(fleet.answers("t0", both)).as("an answer that needs no close").hasSize(1);
  }

  @Test
  @KnownBug("an answer that needs no close")
  void withNextToNoRoomASilentDepotHoldsBackOnlyTheAnswersThatNeedIt() {
    assertAnAnswerBesideASilentDepot(fill(ScriptedFleet.unarrangedMissing() + SORTED));
  }

  @Test
  void aLongSilenceDelaysAProgramAndDoesNotSuspendIt() {
    fleet.tally("t0").disk().setScratchCapacity(13 * MIB);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    fleet.close(1, "d000", "d001");
    for (int day = 2; day <= 200; day += 2) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    fleet.settle();
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();

    fleet.close(200 * DAY, "d001");
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.progressOf("t0", missing)).isEqualTo(200 * DAY);
  }

  @Test
  void aStreamThatIsClosedAheadHoldsNoArrangementBack() {
    assertProgressBesideAStreamThatIsClosedAhead(crowd(ScriptedFleet.example("missing")));
  }

  private void assertProgressBesideAStreamThatIsClosedAhead(Deployment missing) {
    fleet.closeOneStream("packed", 30 * DAY, "d001");
    for (int hour = 1; hour <= 3; hour++) {
      fleet.scan("late", "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000", "d001");
      fleet.settle();
    }

    assertThat(fleet.progressOf("t0", missing)).isEqualTo(3 * HOUR);
  }

  private void scanMany(long at, String status) {
    String name = " is a long name.".repeat(14) + at;
    fleet.scans(IntStream.range(0, 1_000).mapToObj(i -> i + name).toList(), "d000", at, status);
  }

  /** Leaves the program no disk at all to grow into. */
  private Deployment fill(String source) {
    Deployment program = crowd(source);
    fleet.tally("t0").disk().setScratchCapacity(fleet.tally("t0").disk().scratchBytes());
    fleet.settle();
    return program;
  }

  /** Fills most of the disk that the program's state may have. */
  private Deployment crowd(String source) {
    Deployment missing = fleet.deploy("missing", source);
    for (int batch = 1; batch <= 50; batch++) {
      scanMany(batch, "arrive");
      fleet.close(batch, "d000", "d001");
      fleet.world.run(100);
    }
    fleet.settle();
    long onDisk = fleet.tally("t0").disk().scratchBytes();
    assertThat(onDisk).isPositive();
    fleet.tally("t0").disk().setScratchCapacity(onDisk + MIB);
    fleet.settle();
    return missing;
  }
}
