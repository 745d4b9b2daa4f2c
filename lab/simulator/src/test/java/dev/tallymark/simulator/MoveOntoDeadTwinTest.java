package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveOntoDeadTwinTest {
  /** The only node that could stand in is the one that is leaving the shard. */
  @Test
  void aLeavingTwinTakesThePlaceOfADeadOne() {
    var fleet = new ScriptedFleet(2, 3, 1);
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.tally("t1").crash();
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t2", "t1")));
    fleet.world.run(90_000);

    assertThat(fleet.catalog.fleet().shards().getFirst())
        .as("the twins after a move that kept a dead one")
        .containsExactlyInAnyOrder("t0", "t2");
  }
}
