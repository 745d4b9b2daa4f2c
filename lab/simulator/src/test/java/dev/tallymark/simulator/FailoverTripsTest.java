package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How often a failover crosses the site's line, before a close gets through. Times are virtual. */
class FailoverTripsTest {
  private static final long ONE_WAY_MILLIS = 200;

  /** For the syncs and the messages within the site and the centre. */
  private static final long REST_MILLIS = 100;

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 3);

  @Test
  void aLostOwnerCostsTheCriticalLaneTwoRoundTrips() {
    assertTwoRoundTrips("d000-a", "d000-b");
  }

  @Test
  void soDoesALostReplica() {
    assertTwoRoundTrips("d000-b", "d000-a");
  }

  private void assertTwoRoundTrips(String lost, String survivor) {
    fleet.propose(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    var add = new Change.AddProgram("missing", ScriptedFleet.example("missing"), 0, true);
    Deployment missing =
        requireNonNull(
            fleet
                .propose(add.with(add.options().withPriority(Priority.CRITICAL)))
                .programs()
                .get("missing"));
    List<String> site = List.of("d000-a", "d000-b", "d000-c");
    fleet
        .world
        .network()
        .delay(sent -> site.contains(sent.from()) == site.contains(sent.to()) ? 0 : ONE_WAY_MILLIS);
    fleet.close(HOUR, "d000");
    fleet.world.run(20_000);

    long began = fleet.world.now();
    fleet.member(lost).crash();
    fleet.member(survivor).call(node -> node.close(2 * HOUR, Depot.ALL_STREAMS, _ -> {}));
    while (fleet.progressOf("t0", missing) < 2 * HOUR && fleet.world.now() < began + 5_000) {
      fleet.world.run(10);
    }

    assertThat(fleet.world.now() - began).isLessThan(5 * ONE_WAY_MILLIS + REST_MILLIS);
  }
}
