package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Work is never started again sooner than it can finish (N18). */
class SlowLineTest {
  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, status: "%s"}.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private final SlowLine line = new SlowLine(fleet, "d000");
  private final Deployment running = fleet.deploy("running", SEEN.formatted("arrive"));

  @Test
  void aBurstOfDeploysDoesNotStarveARunningProgram() {
    line.setDelay(150);
    for (int i = 0; i < 60; i++) {
      if (i == 30) {
        fleet.scan("P", "d000", 1, "arrive");
      }
      fleet.catalog.apply(new Change.AddProgram("p" + i, SEEN.formatted("never"), 0, true));
      fleet.world.run(150);
    }
    assertThat(rowsNow(running)).containsExactly(List.of("P"));
  }

  @Test
  void aNewProgramGetsItsHistoryOverALineWithARoundTripOfSixSeconds() {
    write(0, 60);
    for (int step = 1; step <= 10; step++) {
      line.setDelay(300L * step);
      fleet.world.run(500);
    }
    Deployment added = fleet.deploy("added", SEEN.formatted("depart"));
    fleet.world.run(100_000);
    assertThat(rowsNow(added)).hasSize(60);
  }

  @Test
  void aProgramIsHandedOverFromItsBackfillOnceThoughTheLogGrowsFast() {
    write(0, 60);
    line.setDelay(1_000);
    fleet.catalog.apply(new Change.AddProgram("added", SEEN.formatted("depart"), 0, true));
    Deployment added = requireNonNull(fleet.catalog.fleet().programs().get("added"));
    write(60, 800);
    for (int from = 800; from < 1_200; from += 40) {
      write(from, from + 40);
      assertThat(rowsNow(added).size()).isGreaterThan(from - 40);
    }
  }

  /** About 80 entries a second. */
  private void write(int from, int to) {
    for (int i = from; i < to; i++) {
      fleet.scan("P" + i, "d000", i + 1, "depart");
      fleet.close(i + 1, "d000");
    }
  }

  private List<List<Object>> rowsNow(Deployment program) {
    return ScriptedFleet.rowsOf(fleet.events("t0", program, Optional.empty()));
  }
}
