package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One program's second stage is far slower than its first, and the shards' credit runs out. */
class SlowReceiverTest {
  private static final String TWO_STAGES =
      """
      .decl alone(parcel: symbol, at: time)
      alone(p, t) :- scan{parcel: p, at: t, status: "%s"},
                     !{ scan{parcel: p, at: u}, t < u, u <= t + 1ms }.
      .decl o(parcel: symbol) .output o
      o(p) :- alone(p, t), alone(q, t), i = range(0, %d + strlen(p) - strlen(q)), i < %d.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 2, Quotas.DEFAULT, _ -> 10 << 20);
  private final Deployment slow = fleet.deploy("slow", TWO_STAGES.formatted("arrive", 400_000, 0));

  @Test
  void anotherProgramIsLiveBesideIt() {
    Deployment quick = fleet.deploy("quick", TWO_STAGES.formatted("depart", 1, 1));
    fleet.close(1, "d000");
    fleet.world.run(30_000);
    flood();

    fleet.scan("Q", "d000", 3 * HOUR, "depart");
    fleet.close(4 * HOUR, "d000");
    fleet.world.run(10_000);

    assertThat(fleet.progressOf("t0", quick)).isEqualTo(4 * HOUR);
    assertThat(fleet.answers("t0", quick)).containsExactly(List.of("Q"));
    assertThat(fleet.progressOf("t0", slow)).isLessThan(2 * HOUR);
  }

  @Test
  void aNodeThatRestartsBecomesWhole() {
    fleet.close(1, "d000");
    fleet.world.run(30_000);
    flood();
    fleet.world.run(10_000);
    fleet.tally("t1").crash();
    fleet.tally("t1").start();

    assertThat(fleet.world.runUntil(() -> fleet.tally("t1").node().isWhole(), 40_000)).isTrue();
    assertThat(fleet.progressOf("t0", slow)).isLessThan(2 * HOUR);
  }

  private void flood() {
    // Work takes no virtual time, so the turns are spaced out.
    fleet.busyThreads.slowDown(100);
    List<byte[]> scans =
        LongStream.range(HOUR, HOUR + 50_000)
            .mapToObj(at -> Values.encode(List.of("P" + at, "d000", at, "r", "arrive", 0L, "x")))
            .toList();
    fleet.member("d000-a").call(node -> node.append(0, scans, false, _ -> {}));
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(10_000);
  }
}
