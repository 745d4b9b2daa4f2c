package dev.tallymark.engine.arrange;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * Hears of the rows that an arrangement gains for some keys. It keeps a Bloom filter of the keys'
 * hashes, so it hears of a few other rows too.
 */
final class KeyWatch {
  private final KeyFilter keys;
  private final int capacity;
  private final LongArrayList positions = new LongArrayList(0);
  private boolean lostRows;

  /** It has room for so many keys, and for as many rows between two calls of {@link #takeRows}. */
  KeyWatch(int capacity) {
    this.capacity = capacity;
    keys = new KeyFilter(capacity);
  }

  void add(long hash) {
    keys.add(hash);
  }

  /** Some rows have been appended at these positions, with these hashes of their keys. */
  void hear(long[] hashes, long[] appended, int count) {
    for (int i = 0; i < count && !keys.isEmpty(); i++) {
      if (keys.contains(hashes[i])) {
        lostRows |= positions.size() == capacity;
        if (!lostRows) {
          positions.add(appended[i]);
        }
      }
    }
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Whether it has too many keys to be of use, or has had more rows than it could note. */
  boolean hasOverflowed() {
    return lostRows || keys.isOverfull();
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
    return keys.bytes() + (long) Long.BYTES * positions.elements().length;
  }
}
