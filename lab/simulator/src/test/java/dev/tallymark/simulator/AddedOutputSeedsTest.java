package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fleets that fail while replacements give their programs further outputs. */
@Tag("seeds")
class AddedOutputSeedsTest {
  @Test
  void everyPromiseIsKept() throws InterruptedException {
    Campaign campaign =
        Campaign.run(
            NewVersions.FIRST_ADDING_SEED, 20, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(campaign.failures())
        .extracting(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow())
        .isEmpty();
  }
}
