package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One program sends the other shard far more than the line between the tally nodes carries. */
class CrowdedOutboxTest {
  private static final int PARCELS = 1_200;

  private static final String TO_SHARDS =
      """
      .decl alone(parcel: symbol, at: time)
      alone(p, t) :- scan{parcel: p, at: t, status: "arrive"},
                     !{ scan{parcel: p, at: u}, t < u, u <= t + 1ms }.
      .decl copy(name: symbol, at: time)
      copy(cat(p, to_string(i)), t) :- alone(p, t), i = range(0, 40).
      .decl o(name: symbol) .output o
      o(c) :- copy(c, t), copy(c, u), t < u, u <= t + 1ms.
      """;

  /** Each answer is a kilobyte, and takes some thousand steps. */
  private static final String TO_ANSWERS =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, at: t, status: "depart"}, scan{parcel: p, at: u}, t <= u, u <= t + 1m,
              n = range(u - t, 2001), n * n = 4000000.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 4, 2);

  @Test
  void aLargeProgramThatSendsElsewhereDoesNotWaitForIt() {
    Deployment filler = fleet.deploy("filler", TO_SHARDS);
    Deployment other = fleet.deploy("other", TO_ANSWERS);
    fleet.close(1, "d000");
    fleet.world.run(30_000);
    scan(HOUR, "arrive");
    fleet
        .world
        .network()
        .delay(one -> one.topic() == Topic.FLOW_REPLY && one.to().startsWith("t") ? 800 : 0);
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(1_000);
    scan(3 * HOUR, "depart");
    fleet.close(4 * HOUR, "d000");
    fleet.world.run(2_500);

    assertThat(fleet.progressOf("t0", other)).isEqualTo(4 * HOUR);
    assertThat(fleet.answers("t0", other).size()).isEqualTo(PARCELS);
    assertThat(fleet.progressOf("t0", filler)).isLessThan(2 * HOUR);
    assertThat(bytesInOutboxes()).as("of the 24 MB that there are to send").isLessThan(16_000_000);
  }

  private void scan(long at, String status) {
    var parcels = IntStream.range(0, PARCELS).mapToObj(i -> status + "x".repeat(1_000) + i);
    fleet.scans(parcels.toList(), "d000", at, status);
  }

  private long bytesInOutboxes() {
    byte[] prefix = Space.OUTBOX.key().toBytes();
    return fleet.tally("t0").disk().items().subMap(prefix, Space.after(prefix)).values().stream()
        .mapToLong(value -> value.length)
        .sum();
  }
}
