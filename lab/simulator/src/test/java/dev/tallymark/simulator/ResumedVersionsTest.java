package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.Tally;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A run that goes on from a progress gives just the rows that its first run would have. */
class ResumedVersionsTest {
  private static final String MISSING =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void progressWaitsForACatchUpThatStillOwesRows() {
    Deployment program = shortenTheWindow();
    fleet.catalog.apply(new Change.ResumeProgram(catchUp().id(), 0));
    fleet.scan("old", "d000", 15 * HOUR, "arrive");
    close(100);
    assertThat(ann.progressAt("t0", program)).isEqualTo(30 * HOUR);

    fleet.catalog.apply(new Change.ResumeProgram(catchUp().id(), 1));
    fleet.world.run(10_000);

    assertThat(ann.progressAt("t0", program)).isEqualTo(100 * HOUR);
    assertThat(ann.rowsAt("t0", program)).containsExactly("old v2");
  }

  @Test
  void aNodeThatMissedTheRowsOfAnEndedCatchUpTellsNoLaterProgress() {
    Deployment program = shortenTheWindow();
    fleet.catalog.apply(new Change.ResumeProgram(catchUp().id(), 0));
    fleet.scan("old", "d000", 15 * HOUR, "arrive");
    close(33);
    assertThat(ann.progressAt("t2", program)).isEqualTo(30 * HOUR);
    fleet.tally("t2").call(node -> node.savedProgress(program, _ -> {}));
    fleet.settle();
    fleet.tally("t2").crash();
    fleet.catalog.apply(new Change.ResumeProgram(catchUp().id(), 1));
    close(100);
    fleet.world.run(60_000);
    assertThat(ann.now("p").earlierRuns()).isEmpty();

    Runnable allowCopies = fleet.world.network().lose(Moves::isPiece);
    fleet.tally("t2").start();
    fleet.world.run(10_000);
    assertThat(ann.progressAt("t2", program)).isEqualTo(30 * HOUR);
    allowCopies.run();
    fleet.world.run(30_000);
    assertThat(ann.progressAt("t2", program)).isEqualTo(100 * HOUR);
    assertThat(ann.rowsAt("t2", program)).containsExactly("old v2");
  }

  private Deployment shortenTheWindow() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    ann.replace(program, MISSING.formatted(12), 30 * HOUR);
    return program;
  }

  private Deployment catchUp() {
    return ann.now("p").earlierRuns().stream()
        .filter(Deployment::isCatchUp)
        .findAny()
        .orElseThrow();
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000");
    fleet.world.run(10_000);
  }

  @Test
  void aNodeThatWasAwayGetsTheVersionsOwnRowWithTheNewNeed() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    ann.replace(program, MISSING.formatted(12), 30 * HOUR);
    fleet.scan("old", "d000", 15 * HOUR, "arrive");
    fleet.scan("own", "d000", 20 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
    fleet.tally("t2").crash();
    fleet.close(33 * HOUR, "d000");
    fleet.settle();

    Deployment now = ann.now("p");
    StartPoint later = now.startAfter(33 * HOUR);
    fleet.catalog.apply(
        new Change.ResumeProgram(
            now.id(), 1, CompiledProgram.compile(now, fleet.genesis(), later)));
    fleet.settle();
    Runnable allowCopies = fleet.world.network().lose(Moves::isPiece);
    fleet.tally("t2").start();
    fleet.close(100 * HOUR, "d000");
    fleet.settle();
    allowCopies.run();
    fleet.world.run(30_000);

    assertThat(fleet.events("t2", program, Optional.empty()))
        .filteredOn(Tally.Answer.class::isInstance)
        .map(event -> ((Tally.Answer) event).need().parts().getFirst().through())
        .containsExactlyInAnyOrder(27 * HOUR, 32 * HOUR);
    var stored = new Out();
    later.write(stored);
    assertThat(StartPoint.read(new In(stored.toBytes()))).isEqualTo(later);
  }
}
