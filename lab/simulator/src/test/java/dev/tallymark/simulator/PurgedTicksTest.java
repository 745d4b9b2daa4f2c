package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A report that reads only a reference is not evaluated again over rows that are purged. */
class PurgedTicksTest {
  private static final String GOLD =
      """
      .decl o(w: time, n: number) .output o
      o(w, n) :- tick(6h, w), w >= 0, n = count : { account{customer: c, tier: "gold"} @ w + 1%s }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 2, 1).withOffice();
  private final Reviser ann = new Reviser(fleet.nodes, "t0");
  private long hour;

  @Test
  void aLaterVersionGivesNoSecondTotalWhenItIsMoved() {
    fleet.retain(6 * HOUR);
    Deployment program =
        fleet.deploy("p", GOLD.formatted(""), StartPoint.at(-1), LocalWork.AT_DEPOTS);
    replaceTheCustomer();
    replaceTheCustomer();
    assertThat(ann.replace(program, GOLD.formatted(", c != \"test\"")))
        .isInstanceOf(ReplaceOutcome.Done.class);
    replaceTheCustomer();
    replaceTheCustomer();

    assertThat(fleet.purgedThrough()).isGreaterThan(54 * HOUR);
    var _ =
        fleet.nodes.catalog.apply(
            new Change.SetPriority(ann.now("p").id(), Priority.CRITICAL, Optional.empty()));
    replaceTheCustomer();

    assertThat(fleet.nodes.answers("t0", program))
        .hasSizeGreaterThan(12)
        .allMatch(row -> row.get(1).equals(1L));
  }

  private void replaceTheCustomer() {
    if (hour > 0) {
      fleet.change("account", true, "c" + (hour - 18), hour * HOUR + 2, "", 0L);
    }
    fleet.change("account", false, "c" + hour, hour * HOUR + (hour > 0 ? 2 : 0), "gold", 0L);
    fleet.send("scan", "p", "d000", (hour + 17) * HOUR, "arrive");
    hour += 18;
    fleet.close(hour * HOUR, "d000", "d001", OFFICE);
    fleet.nodes.world.run(40_000);
  }
}
