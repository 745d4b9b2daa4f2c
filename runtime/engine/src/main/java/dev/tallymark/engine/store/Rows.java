package dev.tallymark.engine.store;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.seal.Invariant;
import java.util.Arrays;

/** Rows of 64-bit words. A freed row is used again, and pages that have emptied are given back. */
public final class Rows {
  /** No row has this number. */
  public static final int NONE = 0;

  private static final int MANY = 1 << 14;
  private static final int LEAST_FREE_SHARE = 32;
  private static final int MOST = 1 << 30;
  private static final int WORTH_RELEASING = 1 << 17;
  private static final int TRIM_SHARE = 256;
  private static final Words[] NO_MARGINS = {};

  private final Pages pages;
  private final Words words;
  private int width;
  private Words[] margins = NO_MARGINS;
  private Bits live = new Bits();
  private int end = 1;
  private int cursor = 1;
  private int size;
  private int freedSinceTrim;

  // Keeps the compiler from dropping the loads of a fetch.
  private long fetched;

  public Rows(int width, Pages pages) {
    this.width = Math.max(1, width);
    this.pages = pages;
    words = new Words(pages);
  }

  /** Gives every row one more word, and returns its position. */
  public int widen() {
    Invariant.check(end == 1, "rows are laid out before the first is made");
    return width++;
  }

  /** One more word for each row, by its number, which can be had at any time. */
  Words margin() {
    margins = Arrays.copyOf(margins, margins.length + 1);
    margins[margins.length - 1] = new Words(pages);
    return margins[margins.length - 1];
  }

  public long get(int row, int word) {
    return words.get((long) row * width + word);
  }

  public void set(int row, int word, long value) {
    words.set((long) row * width + word, value);
  }

  /** The row's first words. */
  void read(int row, long[] tuple, int count) {
    long at = (long) row * width;
    long[] array = words.array(at);
    int offset = Words.offset(at);
    if (offset + count > array.length) {
      readSlowly(row, tuple, count);
      return;
    }
    for (int word = 0; word < count; word++) {
      tuple[word] = array[offset + word];
    }
  }

  void write(int row, long[] tuple, int count) {
    long at = (long) row * width;
    long[] array = words.array(at);
    int offset = Words.offset(at);
    if (offset + count > array.length) {
      writeSlowly(row, tuple, count);
      return;
    }
    for (int word = 0; word < count; word++) {
      array[offset + word] = tuple[word];
    }
  }

  /** How a tuple compares with the row, in these columns. */
  int compare(long[] tuple, int row, int[] columns) {
    long at = (long) row * width;
    long[] array = words.array(at);
    int offset = Words.offset(at);
    if (offset + width > array.length) {
      return compareSlowly(tuple, row, columns);
    }
    for (int column : columns) {
      if (tuple[column] != array[offset + column]) {
        return tuple[column] < array[offset + column] ? -1 : 1;
      }
    }
    return 0;
  }

  /** Whether they are too many for the processor's cache, so that reading ahead pays. */
  public boolean areMany() {
    return end > MANY;
  }

  /** Brings rows into the cache. No load waits for another, so their misses overlap. */
  public void fetch(int[] rows, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += words.touch((long) rows[i] * width, width - 1);
    }
    fetched += sum;
  }

  /** The same, for one word of each. */
  public void fetch(int[] rows, int count, int word) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += get(rows[i], word);
    }
    fetched += sum;
  }

  void fetchMarks(int[] rows, int count) {
    live.fetch(rows, count);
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
      if (end >= MOST) {
        throw new Runaway("a relation has more than " + MOST + " tuples");
      }
      row = end++;
    }
    cursor = row + 1;
    live.set(row);
    size++;
    return row;
  }

  /** Like {@link #allocate}, for a row that has its number already. */
  int allocate(int row) {
    Invariant.check(NONE < row && row < MOST && !live.has(row), "a saved row has its own number");
    end = Math.max(end, row + 1);
    live.set(row);
    size++;
    return row;
  }

  public void free(int row) {
    live.clear(row);
    size--;
    if (size == 0 && end > WORTH_RELEASING) {
      clear();
    } else if (words.held() > 2L * size * width + WORTH_RELEASING
        && ++freedSinceTrim > end / TRIM_SHARE) {
      trim();
    }
  }

  void clear() {
    words.clear();
    for (Words margin : margins) {
      margin.clear();
    }
    live = new Bits();
    end = 1;
    cursor = 1;
    size = 0;
  }

  /** The next row in use, or {@link #NONE}. Start from {@link #NONE}. */
  public int after(int row) {
    return Math.max(NONE, live.firstPresent(row + 1, end));
  }

  boolean isInUse(int row) {
    return live.has(row);
  }

  public int size() {
    return size;
  }

  /** A copy of the set of rows in use, but for some. */
  public Bits allBut(Bits some) {
    return live.minus(some);
  }

  long bytes() {
    return (long) size * width * Long.BYTES;
  }

  // These three are for a row that is on the disk, or in two pages. A call in the loops above
  // would slow them down even if it were never made.
  private void readSlowly(int row, long[] tuple, int count) {
    for (int word = 0; word < count; word++) {
      tuple[word] = get(row, word);
    }
  }

  private void writeSlowly(int row, long[] tuple, int count) {
    for (int word = 0; word < count; word++) {
      set(row, word, tuple[word]);
    }
  }

  private int compareSlowly(long[] tuple, int row, int[] columns) {
    for (int column : columns) {
      if (tuple[column] != get(row, column)) {
        return tuple[column] < get(row, column) ? -1 : 1;
      }
    }
    return 0;
  }

  // Only when half is empty, or a steady stream would give up each page just before it needs it.
  private void trim() {
    freedSinceTrim = 0;
    words.trim((from, to) -> anyLive(from / width, (to - 1) / width + 1));
    for (Words margin : margins) {
      margin.trim(this::anyLive);
    }
  }

  private boolean anyLive(long from, long to) {
    return live.firstPresent((int) from, (int) to) >= 0;
  }
}
