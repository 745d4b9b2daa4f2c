package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.TallyNode;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A program with two stages on the shards works for a long time without a rest. */
class RestartDuringBackfillTest {
  private static final int HOURS = 100;
  private static final long PARCELS = 1_000;

  private static final String HOURLY =
      """
      .decl seen(parcel: symbol, hour: time)
      seen(p, w) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u, u <= t + 1m,
                    n = range(u - t, 801), n * n = 640000, w = bucket(u, 1h).
      .decl parcels(hour: time, n: number)
      .output parcels
      parcels(w, n) :- seen(_, w), n = count : { seen(_, w) }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 2);
  private int checkpointWrites;

  @Test
  void itIsSavedAndGoesOnAfterARestart() {
    for (int hour = 1; hour <= HOURS; hour++) {
      String suffix = " at " + hour;
      fleet.scans(
          LongStream.range(0, PARCELS).mapToObj(i -> i + suffix).toList(),
          "d000",
          hour * HOUR,
          "arrive");
    }
    fleet.close((HOURS + 2) * HOUR, "d000");
    fleet.busyThreads.slowDown(500);
    Deployment hourly = fleet.deploy("hourly", HOURLY);
    Machine<TallyNode> node = fleet.tally("t0");
    fleet.world.run(10_000);
    node.disk().observe(batch -> checkpointWrites += isOfCheckpoint(batch) ? 1 : 0);
    fleet.world.run(35_000);
    assertThat(fleet.progressOf("t0", hourly)).isLessThan(HOURS * HOUR);
    assertThat(checkpointWrites).isPositive();

    node.crash();
    fleet.busyThreads.slowDown(0);
    node.start();
    fleet.world.run(30_000);

    assertThat(fleet.catalog.fleet().programs()).containsEntry("hourly", hourly);
    assertThat(fleet.answers("t0", hourly))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(1, HOURS)
                .mapToObj(hour -> List.<Object>of(hour * HOUR, PARCELS))
                .toList());
  }

  private static boolean isOfCheckpoint(Batch batch) {
    return batch.edits().stream()
        .anyMatch(edit -> edit instanceof Batch.Put put && Space.COPY.has(put.key()));
  }
}
