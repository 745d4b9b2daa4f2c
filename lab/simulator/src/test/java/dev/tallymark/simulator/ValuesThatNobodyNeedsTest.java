package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import org.junit.jupiter.api.Test;

/** Values that lie at a tally node, although nobody needs them. */
class ValuesThatNobodyNeedsTest {
  private static final String LAST =
      """
      .decl o(p: symbol, c: symbol) .output o
      o(p, %s) :- booked{parcel: p, at: t%s}, !{ booked{parcel: p, at: u}, t < u, u <= t + 1s }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 3, 2, 1).withOffice();

  @Test
  void aFactLeavesWithoutAColumnWhoseOnlyReaderBeginsLater() {
    fleet.deploy(
        "later", LAST.formatted("c", ", customer: c"), StartPoint.at(200_000), LocalWork.ON_SHARDS);
    fleet.nodes.world.run(30_000);
    fleet.deploy("plain", LAST.formatted("\"\"", ""), StartPoint.BEGINNING, LocalWork.ON_SHARDS);
    fleet.nodes.world.run(30_000);
    fleet.send("booked", "p", "d000", 90_000L, "a secret customer");
    fleet.close(90_000, "d000", "d001", "d002");
    fleet.nodes.world.run(300_000);

    assertThat(fleet.nodesWith("a secret customer"))
        .as("the nodes that have the customer")
        .isEmpty();
  }
}
