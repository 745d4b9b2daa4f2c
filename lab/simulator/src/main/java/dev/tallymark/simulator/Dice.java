package dev.tallymark.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Choices from a seeded source. */
record Dice(RandomGenerator random) {
  boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  /** Both ends included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T among(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Up to one of the limits, so that small values are as likely as large ones. */
  int upToOneOf(int... limits) {
    return between(0, limits[random.nextInt(limits.length)]);
  }

  Dice split() {
    return new Dice(new SplittableRandom(random.nextLong()));
  }
}
