package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.random.RandomCases;
import org.junit.jupiter.api.Test;

/** Random programs, facts and interleavings, held to every promise that {@link Judge} knows. */
class RandomProgramsTest {
  @Test
  void inOneProcess() {
    Campaign.run(1_000, RandomCases::of, _ -> new Layout.OneProcess());
  }

  @Test
  void overHistoriesLongEnoughToForgetMuch() {
    Campaign.run(
        60,
        RandomCases::lengthy,
        seed -> seed % 2 == 0 ? new Layout.OneProcess() : new Layout.Fleet(2));
  }

  @Test
  void onAFleetOfOneToThreeShards() {
    Campaign.run(600, RandomCases::of, seed -> new Layout.Fleet(1 + Math.floorMod(seed, 3)));
  }
}
