package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write-off bars only the runs that would read the site's facts, however far it had closed. */
class WrittenOffAheadTest {
  private static final String MISSING = ScriptedFleet.example("missing");

  @ParameterizedTest
  @ValueSource(strings = {"retired", "on holiday", "one stream ended"})
  void programsCanChangeOnceTheirLookBackIsPastItsLastFact(String how) {
    var fleet = new ScriptedFleet(2, 2, 1);
    var admin = new Reviser(fleet, "t0");
    Deployment program = admin.deploy("missing", MISSING);
    fleet.scan("last", "d001", 50 * HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    switch (how) {
      case "retired" -> fleet.close(Time.FOR_EVER, "d001");
      case "on holiday" -> fleet.closeAhead(2000 * HOUR, "d001");
      default -> fleet.closeOneStream("scan", Time.FOR_EVER, "d001");
    }
    fleet.settle();
    site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.settle();
    String longer = MISSING.replace("24h", "25h");

    assertThat(admin.replace(program, longer, 40 * HOUR)).asString().contains("written off");
    assertThat(admin.replace(program, longer, 100 * HOUR))
        .isEqualTo(Reviser.done(100 * HOUR, "missing"));

    fleet.scan("new", "d000", 110 * HOUR, "arrive");
    fleet.close(200 * HOUR, "d000");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactlyInAnyOrder("last v1", "new v2");
  }
}
