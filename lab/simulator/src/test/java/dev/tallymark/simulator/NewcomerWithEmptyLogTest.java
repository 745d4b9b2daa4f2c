package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A newcomer tells a tally node on an empty disk where its log ends, before that has an entry. */
class NewcomerWithEmptyLogTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private final Reviser admin = new Reviser(fleet, "t0");
  private final Deployment program = admin.deploy("hit", hits("arrive"));

  @Test
  void aReplacementCannotBeginBelowTheProgressFromBeforeItJoined() {
    fleet.scan("early", "d000", 3 * HOUR, "depart");
    fleet.close(5 * HOUR, "d000");
    fleet.settle();
    assertThat(admin.progressAt("t0", program)).isEqualTo(5 * HOUR);
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "hash"));
    fleet.settle();
    fleet.startDepot("d001");
    assertThat(fleet.world.runUntil(() -> fleet.member("d001-a").node().log().leads(), 10_000))
        .isTrue();
    Runnable connect = fleet.world.network().cut(List.of("d001-a"), List.of("d001-b"));
    fleet.wipeAndStart("t0");
    fleet.world.run(10_000);

    ReplaceOutcome outcome = admin.replace(program, hits("depart"), 2 * HOUR);
    assertThat(outcome).isNotInstanceOf(ReplaceOutcome.Done.class);

    connect.run();
    fleet.settle();
    assertThat(admin.replace(program, hits("depart"), 2 * HOUR))
        .isInstanceOf(ReplaceOutcome.TooLate.class);
  }
}
