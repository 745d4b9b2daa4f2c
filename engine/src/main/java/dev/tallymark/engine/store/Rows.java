package dev.tallymark.engine.store;

import dev.tallymark.engine.Runaway;
import dev.tallymark.seal.Invariant;
import java.util.Arrays;

/** Rows of 64-bit words, in pages so that growth copies nothing. A freed row is used again. */
public final class Rows {
  /** No row has this number. */
  public static final int NONE = 0;

  static final int SHIFT = 12;
  static final int PAGE = 1 << SHIFT;
  private static final int MANY = 1 << 14;
  private static final int LEAST_FREE_SHARE = 32;
  private static final int MOST = 1 << 30;
  private static final int WORTH_RELEASING = 1 << 17;

  private int width;
  private long[][] pages = {new long[0]};
  private Bits live = new Bits();
  private int capacity;
  private int end = 1;
  private int cursor = 1;
  private int size;

  // Keeps the compiler from dropping the loads of a fetch.
  private long fetched;

  public Rows(int width) {
    this.width = Math.max(1, width);
  }

  /** Gives every row one more word, and returns its position. */
  public int widen() {
    Invariant.check(capacity == 0, "rows are laid out before the first is made");
    return width++;
  }

  public long get(int row, int word) {
    return pages[row >>> SHIFT][(row & (PAGE - 1)) * width + word];
  }

  public void set(int row, int word, long value) {
    pages[row >>> SHIFT][(row & (PAGE - 1)) * width + word] = value;
  }

  /** The array that holds the row, from {@link #offset} on. */
  public long[] page(int row) {
    return pages[row >>> SHIFT];
  }

  public int offset(int row) {
    return (row & (PAGE - 1)) * width;
  }

  /** Whether they are too many for the processor's cache, so that reading ahead pays. */
  public boolean areMany() {
    return end > MANY;
  }

  /** Brings rows into the cache. No load waits for another, so their misses overlap. */
  public void fetch(int[] rows, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += get(rows[i], 0) + get(rows[i], width - 1);
    }
    fetched += sum;
  }

  /**
   * A row whose words hold anything. The search goes round and round, so that rows that are made
   * together lie together; it turns back only once a fair share of the rows is free.
   */
  public int allocate() {
    int row = live.firstAbsent(cursor);
    if (row >= end && end - 1 - size > end / LEAST_FREE_SHARE) {
      row = live.firstAbsent(1);
    }
    if (row >= end) {
      if (end >= capacity) {
        grow();
      }
      row = end++;
    }
    cursor = row + 1;
    live.set(row);
    size++;
    return row;
  }

  public void free(int row) {
    live.clear(row);

    if (--size == 0 && end > WORTH_RELEASING) {
      clear();
    }
  }

  void clear() {
    pages = new long[][] {new long[0]};
    live = new Bits();
    capacity = 0;
    end = 1;
    cursor = 1;
    size = 0;
  }

  /** The next row in use, or {@link #NONE}. Start from {@link #NONE}. */
  public int after(int row) {
    for (int next = row + 1; next < end; next++) {
      if (live.has(next)) {
        return next;
      }
    }
    return NONE;
  }

  public int size() {
    return size;
  }

  long bytes() {
    return (long) size * width * Long.BYTES;
  }

  // The first page starts small, since a node runs thousands of programs that hold little.
  private void grow() {
    if (capacity < PAGE) {
      capacity = Math.max(4, 2 * capacity);
      pages[0] = Arrays.copyOf(pages[0], capacity * width);
      return;
    }
    if (capacity >= MOST) {
      throw new Runaway("a relation has more than " + MOST + " tuples");
    }
    int page = capacity >>> SHIFT;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    pages[page] = new long[PAGE * width];
    capacity += PAGE;
  }
}
