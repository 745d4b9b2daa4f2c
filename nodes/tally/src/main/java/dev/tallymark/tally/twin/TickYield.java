package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the tuples that a stage has given later stages since it made the ticks of some time. Those
 * may pile up at any shard, where this stage cannot weigh them.
 */
final class TickYield {
  /** Marks lie at least this part of the counted time apart, so that there are few. */
  private static final int PARTS = 16;

  private final BitSet sends;
  private final long longestPeriod;

  /** For some times, how many tuples had been sent when the ticks had come so far. */
  private final TreeMap<Long, Long> marks = new TreeMap<>();

  private long tuples;
  private long began;
  private long reached;

  /** {@code sends} are those that take what follows from this stage's ticks to another. */
  TickYield(BitSet sends, long longestPeriod) {
    this.sends = sends;
    this.longestPeriod = longestPeriod;
  }

  void sent(int send) {
    tuples += sends.get(send) ? 1 : 0;
  }

  /** The engine is about to make the ticks between these times. */
  void begin(long from, long through) {
    if (through <= from || sends.isEmpty()) {
      return;
    }
    if (marks.isEmpty()) {
      began = from;
      reached = from;
      marks.put(from, tuples);
    } else if (PARTS * span(marks.lastKey(), from) > span(marks.firstKey(), from)) {
      marks.put(from, tuples);
    }
    reached = Math.max(reached, through);
  }

  /** What follows from the ticks up to this time no longer counts as ahead. */
  void forgetBefore(long time) {
    if (marks.floorKey(time) instanceof Long last) {
      marks.headMap(last).clear();
    }
  }

  /** Those of ticks that were made before a restart are estimated from the ticks since. */
  double since(long time) {
    if (marks.isEmpty() || time >= reached) {
      return 0;
    }
    if (time < began) {
      return tuples
          * (1 + span(time, began) / Math.max((double) longestPeriod, span(began, reached)));
    }
    long from = Math.max(time, marks.firstKey());
    Map.Entry<Long, Long> before = requireNonNull(marks.floorEntry(from));
    Map.Entry<Long, Long> after =
        requireNonNullElse(marks.higherEntry(from), Map.entry(reached, tuples));
    double share = span(from, after.getKey()) / span(before.getKey(), after.getKey());
    return tuples - after.getValue() + share * (after.getValue() - before.getValue());
  }

  private static double span(long from, long through) {
    return (double) through - from;
  }
}
