package dev.tallymark.bench.traffic;

/** Randomness addressed by keys, so that a parcel's fate is recomputed instead of remembered. */
record Dice(long state) {
  /** Independent dice for each key. The mixer is SplitMix64's. */
  Dice at(long key) {
    long z = state + (key + 1) * 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return new Dice(z ^ (z >>> 31));
  }

  Dice at(String topic) {
    return at(topic.hashCode());
  }

  /** From 0 up to, but not including, 1. */
  double fraction() {
    return (state >>> 11) * 0x1p-53;
  }

  boolean chance(double probability) {
    return fraction() < probability;
  }

  int below(int bound) {
    return (int) (fraction() * bound);
  }

  /** Both ends included. */
  long between(long least, long most) {
    return least + (long) (fraction() * (most - least + 1));
  }
}
