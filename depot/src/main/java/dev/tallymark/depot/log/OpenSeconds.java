package dev.tallymark.depot.log;

import java.util.TreeMap;

/**
 * A copy in memory of one stream's counts for its latest seconds, which are those that new facts
 * change and the next close adds up.
 */
final class OpenSeconds {
  private static final int MAX_SECONDS = 32_768;

  private final TreeMap<Long, Long> counts = new TreeMap<>();

  /** Every later second that has a fact is here. */
  private long floor;

  OpenSeconds(long floor) {
    this.floor = floor;
  }

  boolean knowsAllAfter(long second) {
    return second >= floor;
  }

  /** Returns the second's new count. */
  long add(long second, long change) {
    long count = counts.merge(second, change, Long::sum);
    if (counts.size() > MAX_SECONDS) {
      forgetThrough(counts.firstKey());
    }
    return count;
  }

  long between(long after, long through) {
    long sum = 0;
    for (long count : counts.subMap(after, false, through, true).values()) {
      sum += count;
    }
    return sum;
  }

  void forgetThrough(long second) {
    floor = Math.max(floor, second);
    while (!counts.isEmpty() && counts.firstKey() <= floor) {
      counts.pollFirstEntry();
    }
  }
}
