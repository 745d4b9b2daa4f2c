package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A tally node restarts between the moment at which a sponsor logs a newcomer and the one at which
 * the catalog admits it. The sponsor has closed further by then, and the newcomer has not.
 */
class NewcomerAfterRestartTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t1");
  private final Deployment program = admin.deploy("hit", hits("arrive"));

  @BeforeEach
  void restartBeforeTheAdmission() {
    fleet.close(HOUR, "d000");
    site("d000").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "hash"));
    site("d000").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.world.runUntil(
        () -> fleet.catalogOf("d000-a").current().sites().containsKey("d001"), 10_000);
    site("d000").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.scan("ahead", "d000", 3 * HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.world.run(10_000);
    assertThat(joinedAt()).isEmpty();

    site("d000").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.startDepot("d001");
    fleet.world.run(10_000);
    assertThat(joinedAt()).hasValue(HOUR);
  }

  @Test
  void aReplacementDoesNotWaitForClosesThatTheNewcomerHasNeverMade() {
    assertThat(admin.replace(program, hits("depart"), 4 * HOUR)).isEqualTo(done(4 * HOUR, "hit"));
  }

  @Test
  void andItStillCannotBeginBelowAnAnswer() {
    assertThat(admin.replace(program, hits("depart"), 2 * HOUR))
        .isInstanceOf(ReplaceOutcome.TooLate.class);
  }

  @Test
  void norBelowAProgressThatTheNewcomerHasAllowedSince() {
    fleet.close(5 * HOUR, "d001");
    fleet.settle();

    assertThat(admin.replace(program, hits("depart"), 4 * HOUR))
        .isInstanceOf(ReplaceOutcome.TooLate.class);
  }

  @Test
  void aSecondNewcomerThatNeverStartsHoldsNothingUp() {
    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "hash"));
    fleet.settle();

    assertThat(admin.replace(program, hits("depart"), 4 * HOUR)).isEqualTo(done(4 * HOUR, "hit"));
  }

  private OptionalLong joinedAt() {
    return Objects.requireNonNull(fleet.catalog.fleet().sites().get("d001")).joinedAt();
  }
}
