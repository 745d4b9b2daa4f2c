package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fleets that fail, whose sites have lines with a rate and a buffer. */
@Tag("seeds")
class LineSeedsTest {
  @Test
  void everyPromiseIsKeptOnThinLines() throws InterruptedException {
    int seeds = Integer.getInteger("lines.seeds", 40);
    Campaign campaign =
        Campaign.run(Lines.FIRST_SEED, seeds, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(campaign.failures())
        .extracting(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow())
        .isEmpty();
  }
}
