package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Fault;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failing seed tells its story under {@code bin/tallymark simulate --seed N}. */
@Tag("seeds")
class SimulationTest {
  @Test
  void everyPromiseIsKeptUnderEveryFault() throws InterruptedException {
    Campaign campaign = Campaign.run(0, 400, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertNoFailure(campaign);
    assertThat(campaign.fired()).hasSameSizeAs(Fault.values());
    assertThat(campaign.seen())
        .allSatisfy((what, count) -> assertThat(count).as(what).isPositive());
  }

  @Test
  void andInALargerFleet() throws InterruptedException {
    assertNoFailure(Campaign.run(0, 4, OptionalInt.of(60), TestThreads.COUNT, _ -> {}));
  }

  @Test
  void aSeedReplaysMessageForMessage() {
    var traces = new HashSet<Long>();
    for (int seed = 0; seed < 20; seed++) {
      long trace = Simulation.run(seed, OptionalInt.empty(), _ -> {}).trace();
      assertThat(Simulation.run(seed, OptionalInt.empty(), _ -> {}).trace())
          .as("seed " + seed)
          .isEqualTo(trace);
      traces.add(trace);
    }
    assertThat(traces).hasSize(20);
  }

  @Test
  void aSeedThatTakesTooLongFailsByItsNumber() throws InterruptedException {
    Campaign campaign = Campaign.run(7, 2, OptionalInt.of(60), 1, Duration.ZERO, _ -> {});
    assertThat(campaign.failures()).extracting(Report::seed).containsExactly(7L, 8L);
    assertThat(campaign.failures().getFirst().failure().orElseThrow())
        .hasMessageStartingWith("still running");
  }

  private static void assertNoFailure(Campaign campaign) {
    assertThat(
            campaign.failures().stream()
                .map(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow()))
        .isEmpty();
  }
}
