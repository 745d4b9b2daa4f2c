package dev.tallymark.engine.arrange;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * Hears of the rows that an arrangement gains for some keys. It keeps a Bloom filter of the keys'
 * hashes, so it hears of a few other rows too.
 */
final class KeyWatch {
  private final KeyWatches.Group group;
  private final KeyFilter keys;
  private final int mostKeys;
  private final int mostRows;
  private final LongArrayList positions = new LongArrayList(0);
  private boolean lostRows;

  /** It can note so many rows between two calls of {@link #takeRows}. */
  KeyWatch(KeyWatches.Group group, KeyFilter keys, int mostKeys, int mostRows) {
    this.group = group;
    this.mostKeys = mostKeys;
    this.mostRows = mostRows;
    this.keys = keys;
  }

  KeyWatches.Group group() {
    return group;
  }

  int capacity() {
    return mostKeys;
  }

  void add(long hash) {
    keys.add(hash);
    group.add(hash);
  }

  /** Some rows have been appended at these positions, with these hashes of their keys. */
  void hear(long[] hashes, long[] appended, int count) {
    if (keys.isEmpty()) {
      return;
    }
    for (int i = 0; i < count; i++) {
      if (keys.contains(hashes[i])) {
        lostRows |= positions.size() == mostRows;
        if (!lostRows) {
          positions.add(appended[i]);
        }
      }
    }
  }

  /**
   * Whether it will hear of every later row with this hash. That takes both filters, since a false
   * positive of its own need not be one of its group's.
   */
  boolean has(long hash) {
    return keys.contains(hash) && group.has(hash);
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Whether it has so many keys that it hears of many other rows. */
  boolean isOverfull() {
    return keys.isOverfull();
  }

  boolean hasLostRows() {
    return lostRows;
  }

  boolean hasRows() {
    return !positions.isEmpty();
  }

  /** Hands over the positions that it has heard of since the last call, in ascending order. */
  void takeRows(LongConsumer taker) {
    positions.forEach(taker);
    forgetRows();
  }

  void forgetRows() {
    positions.clear();
    lostRows = false;
  }

  /** With the part of the group's filter that it has reserved. */
  long bytes() {
    return keys.bytes()
        + group.bytesFor(mostKeys)
        + (long) Long.BYTES * positions.elements().length;
  }

  long pagedBytes() {
    return keys.pagedBytes();
  }

  void close() {
    keys.clear();
  }
}
