package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import org.junit.jupiter.api.Test;

/** A twin rests after a costly checkpoint, but a disk that stalls once says nothing of the cost. */
class StalledCheckpointTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private int writes;

  @Test
  void theNextCheckpointComesSoon() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.world.run(30_000);
    var disk = fleet.tally("t0").disk();
    disk.observe(batch -> disk.stallWrites(isOfCheckpoint(batch) && ++writes == 1 ? 30_000 : 0));
    fleet.close(HOUR, "d000");
    fleet.world.run(30_000);
    int before = writes;
    assertThat(before).isPositive();

    fleet.close(2 * HOUR, "d000");
    fleet.world.run(60_000);
    assertThat(writes).isGreaterThan(before);
  }

  private static boolean isOfCheckpoint(Batch batch) {
    return batch.edits().stream()
        .anyMatch(edit -> edit instanceof Batch.Put put && Space.SHARD.has(put.key()));
  }
}
