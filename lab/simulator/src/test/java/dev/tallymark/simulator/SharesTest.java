package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shares of aggregates, and states that are searched among the facts, on fleets that fail. */
@Tag("seeds")
class SharesTest {
  @Test
  void everyPromiseIsKeptInSeededRuns() throws InterruptedException {
    int seeds = Integer.getInteger("shares.seeds", 12);
    Campaign campaign =
        Campaign.run(
            Workload.FIRST_SHARES_SEED, seeds, OptionalInt.empty(), TestThreads.COUNT, _ -> {});

    assertThat(campaign.failures())
        .extracting(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow())
        .isEmpty();
  }
}
