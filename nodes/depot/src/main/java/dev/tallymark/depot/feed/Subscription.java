package dev.tallymark.depot.feed;

/** A selector, for readers whose {@code since} lies between two times. */
record Subscription(Selector selector, long earliestSince, long latestSince) {
  /** Whether its results will do for the readers of another subscription to the same selector. */
  boolean serves(Subscription other) {
    return earliestSince <= other.earliestSince && other.latestSince <= latestSince;
  }

  Subscription union(Subscription other) {
    return new Subscription(
        selector,
        Math.min(earliestSince, other.earliestSince),
        Math.max(latestSince, other.latestSince));
  }
}
