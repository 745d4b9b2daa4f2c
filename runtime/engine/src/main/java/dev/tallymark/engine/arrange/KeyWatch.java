package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Pages;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * Hears of the rows that an arrangement gains for some keys. It knows only the keys' hashes, so it
 * hears of a few other rows too.
 */
abstract sealed class KeyWatch {
  private final int mostKeys;
  private final int mostRows;
  private final LongArrayList positions = new LongArrayList(0);
  private boolean lostRows;

  /** It can note so many rows between two calls of {@link #takeRows}. */
  private KeyWatch(int mostKeys, int mostRows) {
    this.mostKeys = mostKeys;
    this.mostRows = mostRows;
  }

  abstract void add(long hash);

  /** Whether it will hear of every later row with this hash. */
  abstract boolean has(long hash);

  abstract boolean isEmpty();

  /** Whether it has more keys than its capacity. */
  abstract boolean isOverfull();

  abstract long keyBytes();

  /** The part of its memory that may be on the disk. */
  abstract long pagedBytes();

  abstract void close();

  final int capacity() {
    return mostKeys;
  }

  final void note(long position) {
    lostRows |= positions.size() == mostRows;
    if (!lostRows) {
      positions.add(position);
    }
  }

  final boolean hasLostRows() {
    return lostRows;
  }

  final boolean hasRows() {
    return !positions.isEmpty();
  }

  /** Hands over the positions that it has heard of since the last call, in ascending order. */
  final void takeRows(LongConsumer taker) {
    positions.forEach(taker);
    forgetRows();
  }

  final void forgetRows() {
    positions.clear();
    lostRows = false;
  }

  final long bytes() {
    return keyBytes() + (long) Long.BYTES * positions.elements().length;
  }

  /** Its keys lie in an index that it shares. */
  static final class Indexed extends KeyWatch {
    private static final int BYTES_PER_KEY = 8;

    private final WatchIndex index;
    private final int number;
    private int keys;

    Indexed(WatchIndex index, int mostKeys, int mostRows) {
      super(mostKeys, mostRows);
      this.index = index;
      number = index.admit(this);
    }

    @Override
    void add(long hash) {
      keys += index.add(number, hash) ? 1 : 0;
    }

    @Override
    boolean has(long hash) {
      return keys > 0 && index.has(number, hash);
    }

    @Override
    boolean isEmpty() {
      return keys == 0;
    }

    @Override
    boolean isOverfull() {
      return keys > capacity();
    }

    @Override
    long keyBytes() {
      return (long) BYTES_PER_KEY * keys;
    }

    @Override
    long pagedBytes() {
      return 0;
    }

    @Override
    void close() {
      index.dismiss(number, keys);
    }
  }

  /** Its keys lie in a Bloom filter in its program's pages. */
  static final class Lone extends KeyWatch {
    private final KeyFilter keys;

    Lone(int mostKeys, int mostRows, Pages pages) {
      super(mostKeys, mostRows);
      keys = new KeyFilter(mostKeys, pages);
    }

    void search(long[] hashes, long first, int count, KeyWatches.Hits hits) {
      for (int i = 0; i < count; i++) {
        if (keys.contains(hashes[i])) {
          hits.add(this, first + i);
        }
      }
    }

    @Override
    void add(long hash) {
      keys.add(hash);
    }

    @Override
    boolean has(long hash) {
      return keys.contains(hash);
    }

    @Override
    boolean isEmpty() {
      return keys.isEmpty();
    }

    @Override
    boolean isOverfull() {
      return keys.isOverfull();
    }

    @Override
    long keyBytes() {
      return keys.bytes();
    }

    @Override
    long pagedBytes() {
      return keys.pagedBytes();
    }

    @Override
    void close() {
      keys.clear();
    }
  }
}
