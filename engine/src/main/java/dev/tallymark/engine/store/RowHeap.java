package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/** Rows by a time, earliest first: a heap with four children to a node. */
public final class RowHeap {
  public static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
  private static final int FAN = 4;
  private static final int SMALL = 1 << 16;
  private static final int SEARCH_LIMIT = 4096;

  private long[] times = new long[0];
  private int[] rows = new int[0];
  private int size;
  private long latest = Long.MIN_VALUE;

  public int size() {
    return size;
  }

  public long earliest() {
    return times[0];
  }

  public int first() {
    return rows[0];
  }

  public void add(long time, int row) {
    if (size == times.length) {
      resize(size + 4 + (size < SMALL ? size : size / 8));
    }
    latest = size == 0 ? time : Math.max(latest, time);
    rise(size++, time, row);
  }

  /** Takes out some row whose time is at most this, or none. Constant time if all of them are. */
  public int takeThrough(long time) {
    if (size == 0 || times[0] > time) {
      return Rows.NONE;
    }
    return latest <= time ? rows[shrink()] : takeFirst();
  }

  public int takeFirst() {
    int taken = rows[0];
    int last = shrink();
    sink(0, times[last], rows[last]);
    return taken;
  }

  /** Takes linear time. */
  public void removeIf(IntPredicate unwanted) {
    int kept = 0;
    for (int place = 0; place < size; place++) {
      if (!unwanted.test(rows[place])) {
        put(kept++, times[place], rows[place]);
      }
    }
    size = kept;
    for (int place = (size - 2) / FAN; size > 1 && place >= 0; place--) {
      sink(place, times[place], rows[place]);
    }
  }

  /**
   * The earliest time after this one, among the rows that count. If very many come before it, a
   * lower bound is given.
   */
  public OptionalLong earliestAfter(long time, IntPredicate counts) {
    if (size == 0 || latest <= time) {
      return OptionalLong.empty();
    }
    OptionalLong best = OptionalLong.empty();
    var open = IntArrayList.of(0);
    for (int visited = 0; !open.isEmpty(); visited++) {
      if (visited == SEARCH_LIMIT) {
        return OptionalLong.of(Math.max(time + 1, times[0]));
      }
      int place = open.popInt();
      if (times[place] > time && counts.test(rows[place])) {
        best = OptionalLong.of(Math.min(times[place], best.orElse(Long.MAX_VALUE)));
        continue;
      }
      for (long child = (long) FAN * place + 1;
          child <= FAN * (place + 1L) && child < size;
          child++) {
        open.add((int) child);
      }
    }
    return best;
  }

  // Returns the place that is no longer in use. Its entry is still there.
  private int shrink() {
    if (times.length > SMALL && size < times.length / 4) {
      resize(times.length / 2);
    }
    return --size;
  }

  private void rise(int from, long time, int row) {
    int place = from;
    while (place > 0 && times[(place - 1) / FAN] > time) {
      int parent = (place - 1) / FAN;
      put(place, times[parent], rows[parent]);
      place = parent;
    }
    put(place, time, row);
  }

  private void sink(int from, long time, int row) {
    int place = from;
    while ((long) FAN * place + 1 < size) {
      int first = FAN * place + 1;
      int least = first;
      for (int child = first + 1; child < Math.min(first + FAN, size); child++) {
        least = times[child] < times[least] ? child : least;
      }
      if (times[least] >= time) {
        break;
      }
      put(place, times[least], rows[least]);
      place = least;
    }
    put(place, time, row);
  }

  private void put(int place, long time, int row) {
    times[place] = time;
    rows[place] = row;
  }

  private void resize(int length) {
    times = Arrays.copyOf(times, length);
    rows = Arrays.copyOf(rows, length);
  }
}
