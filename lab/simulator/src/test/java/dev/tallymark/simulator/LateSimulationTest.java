package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failing seed tells its story under {@code bin/tallymark simulate --seed N}. */
@Tag("seeds")
class LateSimulationTest {
  @Test
  void withALatenessEveryPromiseIsKeptUnderEveryFault() throws InterruptedException {
    Campaign campaign =
        Campaign.run(Workload.FIRST_LATE_SEED, 24, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(
            campaign.failures().stream()
                .map(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow()))
        .isEmpty();
  }
}
