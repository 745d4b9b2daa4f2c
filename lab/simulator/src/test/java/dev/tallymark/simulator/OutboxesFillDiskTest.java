package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes run both shards, so nobody can stand in for one that is down (X5). */
class OutboxesFillDiskTest {
  /** For each scan it passes 1 MB from one stage to the next, and keeps and answers little. */
  private static final String RELAY =
      """
      .decl wide(at: time, text: symbol)
      wide(t, cat(to_string(t), to_string(n), "%s")) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }, n = range(0, 50).
      .decl o(at: time)
      .output o
      o(t) :- wide(t, s), customs{action: s, at: u}, t <= u, u <= t + 1h.
      """
          .formatted("x".repeat(20_000));

  private static final int SCANS = 30;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 2);
  private final Deployment relay = fleet.deploy("relay", RELAY);
  private final Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);

  @Test
  void whatWaitsForANodeThatIsDownDoesNotFillTheDisk() {
    fleet.tally("t0").disk().setFreeBytes(10 << 20);
    fleet.tally("t1").crash();
    scan();

    assertThat(stops()).anyMatch(stop -> stop.reason().contains("does not save it"));
    assertThat(fleet.answers("t0", quiet)).hasSize(SCANS);

    fleet.tally("t0").disk().setFreeBytes(3L << 30);
    fleet.tally("t1").start();
    fleet.world.run(200_000);
    assertThat(stops()).isEmpty();
    assertThat(fleet.progressOf("t0", relay)).isEqualTo(3 * SCANS * HOUR);
  }

  @Test
  void whatIsSavedAndTrimmedDoesNotCount() {
    fleet.tally("t0").disk().setFreeBytes(10 << 20);
    scan();

    assertThat(stops()).isEmpty();
  }

  /** Outboxes are copied as keys. Unlike that of files, their size is not known beforehand. */
  @Test
  void aFirstCopyOfLargeOutboxesDoesNotTakeTheLastRoomAndComesOnceThereIsMore() {
    fleet.tally("t1").crash();
    scan();
    assertThat(keyBytesOn("t0")).as("what there is to copy").isGreaterThan(12 << 20);

    fleet.wipeAndStart("t1");
    fleet.tally("t1").disk().setFreeBytes(3 << 20);
    long[] most = {0};
    fleet.tally("t1").disk().observe(_ -> most[0] = Math.max(most[0], keyBytesOn("t1")));
    fleet.world.run(60_000);
    assertThat(most[0]).as("what the copies of both shards held").isBetween(1L << 20, 7L << 20);
    assertThat(fleet.tally("t1").node().isWhole()).isFalse();

    fleet.tally("t1").disk().setFreeBytes(3L << 30);
    fleet.world.run(30_000);
    assertThat(fleet.tally("t1").node().isWhole()).isTrue();
    assertThat(stops()).isEmpty();
  }

  private long keyBytesOn(String node) {
    return fleet.tally(node).disk().copy().items().values().stream()
        .mapToLong(value -> value.length)
        .sum();
  }

  private List<Tally.Stop> stops() {
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(relay, usage::add));
    fleet.settle();
    return usage.getFirst().stops();
  }

  private void scan() {
    for (int i = 0; i < SCANS; i++) {
      fleet.scan("p" + i, "d000", (3 * i + 1) * HOUR, "arrive");
      fleet.close((3 * i + 3) * HOUR, "d000");
      fleet.settle();
    }
  }
}
