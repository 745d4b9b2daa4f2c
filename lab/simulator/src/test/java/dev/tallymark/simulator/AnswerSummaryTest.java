package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A reader that has lost its node can tell whether another has given all that the first had (A11).
 * Each log here is in a fleet of its own, so that the test chooses its answers and their order.
 */
class AnswerSummaryTest {
  private static final String SEEN =
      ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.\n";

  private long seed;
  private final String lost = readToEnd(5, "P1", "P2").summary();

  @Test
  void asManyAnswersOrMoreAreNotEnough() {
    assertThat(readToEnd(5, "P3", "P4").hasHad(lost)).isFalse();
    assertThat(readToEnd(5, "P1", "P3", "P4").hasHad(lost)).isFalse();
    assertThat(readToEnd(5, "P1", "P2").hasHad("made up")).isFalse();
  }

  @Test
  void theSameAnswersInAnotherOrderAre() {
    assertThat(readToEnd(5, "P2", "P1").hasHad(lost)).isTrue();
    assertThat(readToEnd(5, "P2", "P1", "P3").hasHad(lost)).isTrue();
  }

  @Test
  void soIsAProgressThatCoversThem() {
    assertThat(readToEnd(10, "P3", "P2", "P1").hasHad(lost)).isTrue();
  }

  /** The parcels are scanned at 10, one after another. */
  private Tally.Subscription readToEnd(long closed, String... parcels) {
    ScriptedFleet fleet = ScriptedFleet.seeded(++seed, 1, 1, 1);
    Deployment program = fleet.deploy("seen", SEEN);
    for (String parcel : parcels) {
      fleet.scan(parcel, "d000", 10, "arrive");
      fleet.settle();
    }
    fleet.close(closed, "d000");
    fleet.settle();
    Tally.Subscription reader =
        fleet.tally("t0").node().subscribe(program, Optional.empty(), () -> {});
    assertThat(ScriptedFleet.rowsOf(reader.poll(100))).hasSameSizeAs(parcels);
    return reader;
  }
}
