package dev.tallymark.tally.share;

import dev.tallymark.engine.store.RowHeap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Rows that come in any order and leave in the order of time, once that is closed. Taking them from
 * a heap one by one was a quarter of a sieve's work, so a heapful is sorted at once, by radix.
 */
final class Unsifted {
  private static final int DIGIT_BITS = 11;
  private static final int FEWEST_FOR_RADIX = 256;

  private final Line line;
  private final RowHeap heap;
  private final int mostSorted;
  private final IntArrayList taken = new IntArrayList();

  // An entry is a time, as its distance from the base, above a row. None in the heap is earlier.
  private long[] sorted = LongArrays.EMPTY_ARRAY;
  private long[] spare = LongArrays.EMPTY_ARRAY;
  private long base;
  private int from;
  private int to;

  Unsifted(Line line, Cabinet cabinet, int mostSorted) {
    this.line = line;
    this.mostSorted = mostSorted;
    heap = cabinet.heap(this::size);
  }

  int size() {
    return heap.size() + to - from;
  }

  /** Its time must be later than any that was said to be closed. */
  void add(long time, int row) {
    heap.add(time, row);
  }

  boolean hasAny(long through) {
    return size() > 0 && earliest() <= through;
  }

  long earliest() {
    return from < to ? timeAt(from) : heap.earliest();
  }

  boolean hasSorted(long through) {
    return from < to && timeAt(from) <= through;
  }

  int takeSorted() {
    return (int) sorted[from++];
  }

  /** For when it has some up to a closed time, and none sorted. Returns how many it looked at. */
  int sortSome(long closed) {
    base = heap.earliest();
    long limit = Math.min(closed, Way.before(base, -Integer.MAX_VALUE));
    taken.clear();
    while (taken.size() < mostSorted && heap.size() > 0 && heap.earliest() <= limit) {
      heap.takeThrough(limit, taken);
    }
    int count = taken.size();
    sorted = LongArrays.grow(sorted, count, 0);
    long distances = 0;
    for (int i = 0; i < count; i++) {
      long distance = line.time(taken.getInt(i)) - base;
      distances |= distance;
      sorted[i] = distance << Integer.SIZE | taken.getInt(i);
    }
    sort(count, distances);
    // Those that some row in the heap is ahead of go back, in runs that now lie close together.
    long whole = heap.size() > 0 ? heap.earliest() : limit;
    from = 0;
    for (to = count; timeAt(to - 1) > whole; to--) {
      heap.add(timeAt(to - 1), (int) sorted[to - 1]);
    }
    return count;
  }

  private long timeAt(int place) {
    return base + (sorted[place] >>> Integer.SIZE);
  }

  private void sort(int count, long distances) {
    if (count < FEWEST_FOR_RADIX) {
      Arrays.sort(sorted, 0, count);
      return;
    }
    spare = LongArrays.grow(spare, count, 0);
    for (int shift = 0; distances >>> shift != 0; shift += DIGIT_BITS) {
      int[] starts = new int[(1 << DIGIT_BITS) + 1];
      for (int i = 0; i < count; i++) {
        starts[digit(sorted[i], shift) + 1]++;
      }
      for (int digit = 1; digit < starts.length; digit++) {
        starts[digit] += starts[digit - 1];
      }
      for (int i = 0; i < count; i++) {
        spare[starts[digit(sorted[i], shift)]++] = sorted[i];
      }
      long[] before = sorted;
      sorted = spare;
      spare = before;
    }
  }

  private static int digit(long entry, int shift) {
    return (int) (entry >>> Integer.SIZE + shift) & (1 << DIGIT_BITS) - 1;
  }
}
