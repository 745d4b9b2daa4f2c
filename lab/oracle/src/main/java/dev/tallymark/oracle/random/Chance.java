package dev.tallymark.oracle.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The choices that generators make, all from one seed. */
final class Chance {
  private final RandomGenerator random;

  private final boolean extreme;

  Chance(long seed) {
    this(seed, false);
  }

  Chance(long seed, boolean extreme) {
    random = new SplittableRandom(seed);
    this.extreme = extreme;
  }

  /** As {@link #percent} in an extreme case. In any other it is false, and draws nothing. */
  boolean extreme(int percent) {
    return extreme && percent(percent);
  }

  boolean percent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both ends included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T among(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String of(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Favours the end of the list. */
  <T> T recent(List<T> choices) {
    return choices.get(Math.max(random.nextInt(choices.size()), random.nextInt(choices.size())));
  }

  <T> List<T> shuffled(List<T> items) {
    var shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
