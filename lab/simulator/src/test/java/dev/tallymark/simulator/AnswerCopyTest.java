package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An emptied node takes another's answers whole, and indexes them afterwards. */
class AnswerCopyTest {
  private static final int PARCELS = 30_000;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aRowThatIsDerivedAgainMeanwhileDoesNotComeTwice() {
    String source = ".decl o(p: symbol) .output o o(p) :- scan{parcel: p}.";
    Deployment program = ann.deploy("p", source);
    List<String> parcels = IntStream.range(0, PARCELS).mapToObj(i -> "P" + i).toList();
    fleet.scans(parcels, "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(60_000);

    ann.replace(program, source.replace(": p}", ": p, status: \"arrive\"}"), 3 * HOUR);
    fleet.tally("t2").wipe();
    fleet.tally("t2").start();
    for (int cut = 0; cut < 6; cut++) {
      fleet.world.run(300 + 100 * cut);
      fleet.tally("t2").powerCut();
      fleet.tally("t2").start();
    }
    fleet.scans(List.of("P0", "P7", "new"), "d001", 4 * HOUR, "arrive");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.world.run(60_000);

    assertThat(fleet.answers("t2", program)).hasSize(PARCELS + 1).doesNotHaveDuplicates();
    assertThat(ann.progressAt("t2", program)).isEqualTo(5 * HOUR);
  }

  @Test
  void aLogFromAnOldDiskTakesOnlyTheRest() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    fleet.scan("first", "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000", "d001");
    fleet.world.run(60_000);
    var old = fleet.tally("t2").disk().durableCopy();
    fleet.scans(
        IntStream.range(0, PARCELS).mapToObj(i -> "P" + i).toList(), "d001", 2 * HOUR, "arrive");
    fleet.close(3 * HOUR, "d000", "d001");
    fleet.world.run(60_000);

    fleet.tally("t2").restore(old);
    fleet.tally("t2").start();
    fleet.world.run(60_000);

    assertThat(fleet.answers("t2", program)).hasSize(PARCELS + 1).doesNotHaveDuplicates();
  }
}
