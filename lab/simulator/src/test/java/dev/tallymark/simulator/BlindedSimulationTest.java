package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failing seed tells its story under {@code bin/tallymark simulate --seed N}. */
@Tag("seeds")
class BlindedSimulationTest {
  @Test
  void withParcelsBlindedEveryPromiseIsKeptUnderEveryFault() throws InterruptedException {
    Campaign campaign =
        Campaign.run(
            Workload.FIRST_BLINDED_SEED, 40, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(
            campaign.failures().stream()
                .map(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow()))
        .isEmpty();
    assertThat(campaign.seen()).containsKeys(BlindedValues.DISCLOSURES, BlindedValues.TOKENS_SENT);
  }
}
