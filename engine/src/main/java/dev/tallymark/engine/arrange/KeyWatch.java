package dev.tallymark.engine.arrange;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * Hears of the rows that an arrangement gains for some keys. It keeps a Bloom filter of the keys'
 * hashes, so it hears of a few other rows too.
 */
final class KeyWatch {
  /** With three bits for a key in one word, a full filter lets about one row in a hundred by. */
  private static final int KEYS_PER_WORD = 4;

  private final long[] words;
  private final int capacity;
  private final LongArrayList positions = new LongArrayList(0);
  private int keys;
  private boolean lostRows;

  /** It has room for so many keys, and for as many rows between two calls of {@link #takeRows}. */
  KeyWatch(int capacity) {
    this.capacity = capacity;
    words = new long[2 * Integer.highestOneBit(Math.max(1, (capacity - 1) / KEYS_PER_WORD))];
  }

  void add(long hash) {
    keys += contains(hash) ? 0 : 1;
    words[wordOf(hash)] |= bitsOf(hash);
  }

  /** Some rows have been appended at these positions, with these hashes of their keys. */
  void hear(long[] hashes, long[] appended, int count) {
    for (int i = 0; i < count && keys > 0; i++) {
      if (contains(hashes[i])) {
        lostRows |= positions.size() == capacity;
        if (!lostRows) {
          positions.add(appended[i]);
        }
      }
    }
  }

  boolean isEmpty() {
    return keys == 0;
  }

  /** Whether it has too many keys to be of use, or has had more rows than it could note. */
  boolean hasOverflowed() {
    return lostRows || keys > capacity;
  }

  boolean hasRows() {
    return !positions.isEmpty();
  }

  /** Hands over the positions that it has heard of since the last call, in ascending order. */
  void takeRows(LongConsumer taker) {
    positions.forEach(taker);
    positions.clear();
  }

  long bytes() {
    return (long) Long.BYTES * (words.length + positions.elements().length);
  }

  private boolean contains(long hash) {
    long bits = bitsOf(hash);
    return (words[wordOf(hash)] & bits) == bits;
  }

  private int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (words.length - 1);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}
