package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.QUIET;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LinkText;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What one end of a flow remembers means nothing to the next life of the other (I3, I4). */
class RestartsTest {
  @Test
  void anOldOpeningDoesNotReviveAFlowAtARestartedDepot() {
    var fleet = new ScriptedFleet(1, 1, 1);
    var openings = new ArrayList<Envelope>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.FLOW_REPLY
                  && message.to().equals("d000-a")
                  && LinkText.describe(message.topic(), message.body()).contains(" open ")) {
                openings.add(message);
              }
            });
    Deployment missing = fleet.deploy("missing", example("missing"));
    // A deploy opens no flow, but a restart does.
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    fleet.settle();
    Envelope opening = openings.getLast();
    fleet.scan("found", "d000", 1, "arrive");
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.settle();
    Runnable mend = fleet.world.network().cutOneWay(List.of("d000-a"), List.of("t0"));
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    // A new flow packs this with the first two, into a message whose number the twin holds.
    fleet.scan("found", "d000", 2, "delivered");
    fleet.close(30 * HOUR, "d000");
    fleet.repeat(opening);
    fleet.settle();
    mend.run();

    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d000", 1L));
  }

  @Test
  void aPlaceInAnOutboxThatWasWrittenOverCountsForNothing() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.tally("t1").crash();
    fleet.scan("first", "d000", 1, "arrive");
    fleet.close(25 * HOUR, "d000");
    assertThat(fleet.answers("t2", missing)).hasSize(1);
    // Rebuilt, the twin writes both alerts where the first one was.
    Runnable mend = fleet.world.network().isolate(List.of("t2"));
    fleet.tally("t0").wipe();
    fleet.scan("second", "d000", 26 * HOUR, "arrive");
    fleet.close(51 * HOUR, "d000");
    fleet.tally("t0").start();
    fleet.settle();
    mend.run();

    assertThat(fleet.answers("t2", missing)).hasSize(2);
  }

  @Test
  void aRestartedDepotStillSendsWhatItDerivedBefore() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment quiet = fleet.deploy("quiet", QUIET);
    fleet.tally("t0").wipe();
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.world.run(35_000);
    fleet.close(5 * HOUR, "d000");
    fleet.settle();
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    fleet.tally("t0").start();

    assertThat(fleet.answers("t0", quiet)).containsExactly(List.of("p"));
  }
}
