package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Facts age by the closes of the streams that a depot can have facts of. */
class ClosesByNameTest {
  private static final long DAY = 24 * HOUR;
  private static final List<String> DEPOTS = List.of("d000", "d001");
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock, route: symbol,
                               status: symbol, due: time, signer: symbol)
                  .reference account(customer: symbol key, at: time clock)
                  .static region(depot: symbol, name: symbol)
                  .static route_stop(route: symbol, depot: symbol)
                  """))
          .orElseThrow();

  private final ScriptedFleet fleet = ScriptedFleet.withSchema(SCHEMA, 2, 2);

  ClosesByNameTest() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * DAY), OptionalLong.empty()));
    for (String depot : DEPOTS) {
      fleet.scan("P", depot, HOUR, "arrive");
      fleet.member(depot + "-a").call(node -> node.close(DAY, Depot.ALL_STREAMS, _ -> {}));
    }
    fleet.settle();
  }

  @Test
  void oneCloseOfAllStreamsDoesNotKeepFactsForEver() {
    closeScansThrough(20 * DAY);

    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThanOrEqualTo(HOUR);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
  }

  @Test
  void butACompanionThatHasFactsMustBeClosed() {
    DEPOTS.forEach(depot -> fleet.lateScan("L", depot, HOUR, "arrive"));
    DEPOTS.forEach(
        depot ->
            fleet
                .member(depot + "-a")
                .call(node -> node.close(DAY + HOUR, Depot.ALL_STREAMS, _ -> {})));
    closeScansThrough(20 * DAY);

    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isNegative();
  }

  private void closeScansThrough(long time) {
    DEPOTS.forEach(depot -> fleet.closeOneStream("scan", time, depot));
    fleet.world.run(60_000);
  }
}
