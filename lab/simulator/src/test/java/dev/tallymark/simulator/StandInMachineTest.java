package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The shard is on t0 and t1, and t1 falls silent. */
class StandInMachineTest {
  @Test
  void aNodeOnTheOtherTwinsMachineDoesNotStandIn() {
    assertThat(twinsInTheEnd("t0", "t2")).containsExactlyInAnyOrder("t0", "t1");
  }

  @Test
  void oneOnTheSilentTwinsMachineDoes() {
    assertThat(twinsInTheEnd("t1", "t2")).containsExactlyInAnyOrder("t0", "t2");
  }

  @Test
  void soDoesOneOfAFleetOnASingleMachine() {
    assertThat(twinsInTheEnd("t0", "t1", "t2")).containsExactlyInAnyOrder("t0", "t2");
  }

  private static List<String> twinsInTheEnd(String... onOneMachine) {
    var fleet = new ScriptedFleet(2, 3, 1);
    fleet.onOneMachine.addAll(List.of(onOneMachine));
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.tally("t1").crash();
    fleet.world.run(90_000);
    return fleet.catalog.fleet().shards().getFirst();
  }
}
