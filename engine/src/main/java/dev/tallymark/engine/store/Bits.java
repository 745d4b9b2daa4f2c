package dev.tallymark.engine.store;

import java.util.Arrays;

/** A growing set of small numbers. Unlike {@link java.util.BitSet}, it clears in constant time. */
public final class Bits {
  private long[] words = new long[1];

  public boolean has(int bit) {
    return bit >>> 6 < words.length && (words[bit >>> 6] & 1L << bit) != 0;
  }

  public void set(int bit) {
    if (bit >>> 6 >= words.length) {
      words = Arrays.copyOf(words, Math.max((bit >>> 6) + 1, 2 * words.length));
    }
    words[bit >>> 6] |= 1L << bit;
  }

  int firstAbsent(int from) {
    int word = from >>> 6;
    if (word >= words.length) {
      return from;
    }
    long absent = ~words[word] & -1L << from;
    while (absent == 0 && ++word < words.length) {
      absent = ~words[word];
    }
    return (word << 6) + (absent == 0 ? 0 : Long.numberOfTrailingZeros(absent));
  }

  /** The bit must have been set before. */
  public void clear(int bit) {
    words[bit >>> 6] &= ~(1L << bit);
  }
}
