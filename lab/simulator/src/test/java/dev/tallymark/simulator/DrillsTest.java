package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failing seed tells its story under {@code bin/tallymark simulate --seed N}. */
@Tag("seeds")
class DrillsTest {
  static final int SEEDS = 80;
  static final int LATER_SEEDS = 40;

  @Test
  void everyPromiseIsKeptBesideSilentLostAndRestoredSites() throws InterruptedException {
    Campaign campaign =
        Campaign.run(Drills.FIRST_SEED, SEEDS, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(
            campaign.failures().stream()
                .map(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow()))
        .isEmpty();
    assertThat(campaign.seen())
        .extractingByKeys(
            "answers demanded during a silence",
            "answers demanded during a holiday",
            "answers labeled",
            "sites written off",
            "whole backups restored",
            "all tally disks put back")
        .allSatisfy(count -> assertThat(count).isPositive());
  }

  @Test
  void andWhenTheCatalogLosesChangesASiteGoesBackOrATallyNodeIsSilent()
      throws InterruptedException {
    Campaign campaign =
        Campaign.run(
            Drills.FIRST_LATER_SEED, LATER_SEEDS, OptionalInt.empty(), TestThreads.COUNT, _ -> {});
    assertThat(
            campaign.failures().stream()
                .map(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow()))
        .isEmpty();
    assertThat(campaign.seen())
        .extractingByKeys(
            "confirmed changes lost",
            "sites on old machines",
            "tally nodes silent while depots closed",
            "names used again",
            "answers that caught up")
        .allSatisfy(count -> assertThat(count).isPositive());
  }
}
