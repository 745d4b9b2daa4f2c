package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replaced version whose rules do not bound its waits ends when its candidates' waits have. */
class EndlessRunsTest {
  /** A parcel may rest for ten hours for each letter of its name. */
  private static final String OVERDUE =
      """
      .decl due(parcel: symbol, at: time, due: time)
      due(p, t, t + strlen(p) * 10h) :- scan{parcel: p, at: t, status: "arrive"}.
      .decl o(parcel: symbol) .output o
      o(p) :- due(p, t, x), !{ scan{parcel: p, at: u}, t < u, u <= x }.
      """;

  private static final String OTHER =
      ".decl o(parcel: symbol) .output o o(p) :- scan{parcel: p, status: \"none\"}.";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void itGivesItsLastRowAndThenEnds() {
    Deployment program = ann.deploy("p", OVERDUE);
    fleet.scan("A", "d000", HOUR, "arrive");
    ann.replace(program, OVERDUE + "// again", 5 * HOUR);
    fleet.close(6 * HOUR, "d000");
    fleet.world.run(90_000);
    fleet.scan("slow", "d001", 2 * HOUR + 5, "arrive");
    fleet.scan("of the new version", "d001", 6 * HOUR, "arrive");
    close(42);
    assertThat(ann.now("p").earlierRuns())
        .map(run -> run.tenure().until())
        .containsExactly(43 * HOUR - 1);

    close(43);

    assertThat(ann.rowsAt("t0", program)).containsExactly("A v1", "slow v1");
    assertThat(ann.now("p").earlierRuns()).isEmpty();
    assertThat(fleet.catalog.fleet().programs()).containsOnlyKeys("p");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".late scan 1h\n"})
  void aCandidateThatIsRefutedKeepsNoVersion(String lateness) {
    String text =
        lateness
            + ".decl o(parcel: symbol) .output o o(p) :- scan{parcel: p, at: t, status: \"arrive\"},"
            + " !{ scan{parcel: p, at: u, status: \"depart\"}, u <= strlen(p) * 10h }.";
    Deployment program = ann.deploy("p", text);
    fleet.scans(List.of("delivered", "lost"), "d000", HOUR, "arrive");
    fleet.scan("delivered", "d001", 6 * HOUR, "depart");
    ann.replace(program, OTHER, 5 * HOUR);
    close(7);
    assertThat(ann.now("p").earlierRuns().getFirst().tenure().until())
        .isBetween(90 * HOUR, 92 * HOUR);

    List.of(8, 9, 10).forEach(hour -> ann.replace(program, OTHER + "// " + hour, hour * HOUR));
    close(12);
    fleet.world.run(600_000);
    close(43);

    assertThat(ann.now("p").earlierRuns()).isEmpty();
    assertThat(ann.rowsAt("t0", program)).containsExactly("lost v1");
  }

  @Test
  void anotherChangeKeepsThatEnd() {
    Deployment program = ann.deploy("p", OVERDUE);
    fleet.scan("slow", "d001", 2 * HOUR, "arrive");
    for (int hour : List.of(5, 10, 15)) {
      ann.replace(program, OVERDUE + "// " + hour, hour * HOUR);
      close(hour);
    }
    assertThat(ann.now("p").earlierRuns()).map(run -> run.tenure().version()).containsExactly(1);

    close(50);

    assertThat(ann.rowsAt("t1", program)).containsExactly("slow v1");
    assertThat(ann.progressAt("t1", program)).isEqualTo(50 * HOUR);
  }

  @Test
  void itWaitsForTheLateFactsOfItsStretch() {
    String text = ".late scan 6h\n" + OVERDUE;
    Deployment program = ann.deploy("p", text);
    ann.replace(program, text + "// again", 5 * HOUR);
    close(6);
    fleet.lateScan("late", "d000", 4 * HOUR, "arrive");
    close(12);
    fleet.world.run(600_000);

    close(60);

    assertThat(ann.rowsAt("t0", program)).containsExactly("late v1");
    assertThat(ann.now("p").earlierRuns()).isEmpty();
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(90_000);
  }
}
