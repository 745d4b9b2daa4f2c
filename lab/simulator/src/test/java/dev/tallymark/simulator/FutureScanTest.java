package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scanner whose clock is years ahead must not make the twins keep everybody's scans. */
class FutureScanTest {
  private static final long YEARS_AHEAD = 50_000 * HOUR;
  private static final long DAY = 24 * HOUR;
  private static final int SCANS_A_DAY = 20_000;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private final Deployment missing = fleet.deploy("missing", example("missing"));

  @Test
  void laterRowsStillLeaveMemoryAndTheCheckpointsAndTheScanIsStillAnswered() {
    runDays(0, 8);
    long settledBytes = stateBytes();
    runDays(8, 24);
    assertThat(stateBytes()).isLessThan(3 * settledBytes / 2);

    fleet.world.run(120_000);
    fleet.tally("t0").crash();
    fleet.member("d000-a").pause();
    fleet.member("d000-b").pause();
    fleet.tally("t0").start();
    fleet.settle();
    assertThat(stateBytes()).as("once restored").isLessThan(3 * settledBytes / 2);

    fleet.member("d000-a").resume();
    fleet.member("d000-b").resume();
    fleet.close(YEARS_AHEAD + DAY, "d000");
    assertThat(fleet.answers("t0", missing)).hasSize(24);
  }

  private void runDays(int first, int end) {
    for (int day = first; day < end; day++) {
      String prefix = "parcel of day " + day + ", number ";
      fleet.scan("misdated " + day, "d000", YEARS_AHEAD, "arrive");
      List<String> parcels = IntStream.range(0, SCANS_A_DAY).mapToObj(i -> prefix + i).toList();
      fleet.scans(parcels, "d000", day * DAY + 1, "delivered");
      fleet.close((day + 1) * DAY, "d000");
      fleet.settle();
    }
  }

  private long stateBytes() {
    var replies = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(missing, replies::add));
    fleet.settle();
    return replies.getFirst().meters().orElseThrow().stateBytes();
  }
}
