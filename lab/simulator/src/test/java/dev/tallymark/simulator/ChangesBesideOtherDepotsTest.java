package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import org.junit.jupiter.api.Test;

/** What one depot does should not keep a program from being changed. */
class ChangesBesideOtherDepotsTest {
  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  @KnownBug("an edit during the holiday")
  void aHolidayBarsNoEditOfAReportOnTicks() {
    String quiet =
        """
        .decl o(depot: symbol, day: time) .output o .decl site(depot: symbol) site("d000"). site("d001").
        o(d, w) :- site(d), tick(1d, w), !{ scan{depot: d, at: u}, w - 1d < u, u <= w }.
        """;
    long now = fleet.world.wallMillis();
    Deployment program = ann.deploy("p", quiet, StartPoint.at(now));
    fleet.close(now + 1, "d000");
    fleet.close(now + 100 * HOUR, "d001");
    fleet.world.run(20_000);

    assertThat(ann.replace(program, quiet.replace("w - 1d < u", "w - 23h < u")))
        .as("an edit during the holiday")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }
}
