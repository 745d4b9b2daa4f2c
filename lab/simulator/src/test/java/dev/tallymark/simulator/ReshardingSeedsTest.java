package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fleets that fail while their number of shards changes. */
@Tag("seeds")
class ReshardingSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, Drills.FIRST_SEED, Workload.FIRST_LINKS_SEED})
  void everyPromiseIsKept(long range) throws InterruptedException {
    int seeds = Integer.getInteger("reshardings.seeds", 20);
    Campaign campaign =
        Campaign.run(
            range + Reshardings.FIRST_SEED, seeds, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(campaign.failures())
        .extracting(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow())
        .isEmpty();
  }
}
