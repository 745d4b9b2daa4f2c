package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B7: answers that wait for a close which their own rule does not need. */
class NeedlessWaitsTest {
  private static final String UNSEEN_ELSEWHERE =
      """
      .decl unseen(parcel: symbol) .output unseen
      unseen(p) :- scan{parcel: p, depot: "d000", at: t},
                   !{ scan{parcel: p, depot: d, at: u}, d != "d001", t < u, u <= t + 24h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);

  @Test
  @KnownBug("while d001 is silent")
  void aDepotThatARuleExcludesIsNotAwaited() {
    Deployment program = fleet.deploy("unseen", UNSEEN_ELSEWHERE);
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", program))
        .as("while d001 is silent")
        .containsExactly(List.of("lost"));
  }

  /** The reason for that wait: no other depot need ever hear of the newcomer. */
  @Test
  void anExcludedDepotMayLetANewcomerJoinBelowTheClosesOfAllOthers() {
    Deployment program = fleet.deploy("unseen", UNSEEN_ELSEWHERE);
    fleet.scan("found", "d000", 1, "arrive");
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", program)).isEmpty();

    site("d000").forEach(member -> fleet.catalog.setCutOff(member, true));
    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.scan("found", "d002", 2 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d001", "d002");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("lost"));
  }

  @Test
  @KnownBug("before any close of scan")
  void aTickForAnEmptyGroupOfDepotsWaitsForNoCloseOfTheirStream() {
    Deployment program =
        fleet.deploy(
            "idle",
            """
            .decl idle(hour: time) .output idle
            idle(w) :- tick(1h, w), !{ region(d, "nowhere"), scan{depot: d, at: t}, bucket(t, 1h) = w }.
            """);
    fleet.closeOneStream("dispatch", 1, "d000");
    List<List<Object>> early = fleet.answers("t0", program);
    fleet.closeOneStream("scan", 1, "d000");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of(0L));
    assertThat(early).as("before any close of scan").containsExactly(List.of(0L));
  }
}
