package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that could take over keeps the state of the programs that run at its depot. */
class StandbyFeedTest {
  private static final String REPLICA = "d000-b";

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);

  @Test
  void itSendsNothingUntilItLeadsAndThenGoesOnFromThatState() {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    var senders = new ArrayList<String>();
    fleet
        .world
        .network()
        .tap(message -> senders.add(message.topic() == Topic.FLOW ? message.from() : ""));
    scanAndWaitForACheckpoint();
    assertThat(replicaHasState()).isTrue();
    assertThat(senders).contains("d000-a").doesNotContain(REPLICA);

    fleet.scan("seen again", "d000", HOUR + 1, "arrive");
    fleet.member("d000-a").crash();
    fleet.settle();
    fleet.member("d000-a").start();
    fleet.close(2 * HOUR, "d000");

    assertThat(fleet.answers("t0", quiet)).containsExactly(List.of("lost"));
  }

  @Test
  void withNoSpareItCouldNotTakeOverAndDoesNoSuchWork() {
    scanAndWaitForACheckpoint();

    assertThat(replicaHasState()).isFalse();
  }

  private void scanAndWaitForACheckpoint() {
    fleet.scans(List.of("lost", "seen again"), "d000", HOUR, "arrive");
    fleet.world.run(100_000);
  }

  private boolean replicaHasState() {
    return fleet.member(REPLICA).disk().copy().items().keySet().stream()
        .anyMatch(key -> key[0] == Space.FEED.ordinal());
  }
}
