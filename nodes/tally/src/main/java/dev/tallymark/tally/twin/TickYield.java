package dev.tallymark.tally.twin;

import java.util.BitSet;

/**
 * How many tuples a stage's latest ticks have given later stages. Those may pile up at any shard,
 * where this stage cannot weigh them.
 */
final class TickYield {
  private final BitSet sends;
  private long tuples;
  private double millis = Double.POSITIVE_INFINITY;

  /** {@code sends} are those that take what follows from this stage's ticks to another. */
  TickYield(BitSet sends) {
    this.sends = sends;
  }

  void sent(int send) {
    tuples += sends.get(send) ? 1 : 0;
  }

  /** The engine is about to make the ticks between these times. */
  void begin(long from, long through) {
    if (through > from) {
      tuples = 0;
      millis = (double) through - from;
    }
  }

  /** What the ticks between these times give, at the same rate. */
  double between(long from, long through) {
    return tuples / millis * ((double) through - from);
  }
}
