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
    Deployment missing = crowd(ScriptedFleet.unarrangedMissing());
    fleet.close(Time.FOR_EVER, "d001");
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
    }
    fleet.settle();

    assertThat(fleet.progressOf("t0", missing)).isEqualTo(3 * HOUR);
  }

  @Test
  void aStreamThatIsClosedAheadHoldsNoProgramBack() {
    assertProgressBesideAStreamThatIsClosedAhead(crowd(ScriptedFleet.unarrangedMissing()));
  }

  @Test
  @KnownBug("an answer that needs no close")
  void aSilentDepotHoldsBackOnlyTheAnswersThatNeedIt() {
    Deployment both = crowd(ScriptedFleet.unarrangedMissing() + SORTED);
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
      fleet.settle();
    }
    fleet.scan("late", "d000", 4 * HOUR, "sorted");

    assertThat(fleet.answers("t0", both)).as("an answer that needs no close").hasSize(1);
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

  /** Fills most of the disk that the program's state may have. */
  private Deployment crowd(String source) {
    Deployment missing = fleet.deploy("missing", source);
    for (int batch = 1; batch <= 50; batch++) {
      String name = " is a long name.".repeat(14) + batch;
      fleet.scans(
          IntStream.range(0, 1_000).mapToObj(i -> i + name).toList(), "d000", batch, "arrive");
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
