package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Rows by a time, earliest first: a heap with four children to a node. */
public final class RowHeap {
  /** Is told where a row now is, so that it can be taken out of the middle. */
  @FunctionalInterface
  public interface Places {
    void moved(int row, int place);
  }

  public static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
  private static final int FAN = 4;
  private static final int SMALL = 1 << 16;
  private static final int SEARCH_LIMIT = 4096;

  private final @Nullable Places places;
  private long[] times = new long[0];
  private int[] rows = new int[0];
  private int size;
  private long latest = Long.MIN_VALUE;

  public RowHeap(@Nullable Places places) {
    this.places = places;
  }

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
    return take(latest <= time ? size - 1 : 0);
  }

  public int take(int place) {
    int taken = rows[place];
    size--;
    if (place < size) {
      if (place > 0 && times[size] < times[(place - 1) / FAN]) {
        rise(place, times[size], rows[size]);
      } else {
        sink(place, times[size], rows[size]);
      }
    }
    if (times.length > SMALL && size < times.length / 4) {
      resize(times.length / 2);
    }
    return taken;
  }

  /** The earliest time after this one. If very many come before it, a lower bound is given. */
  public OptionalLong earliestAfter(long time) {
    if (size == 0 || latest <= time) {
      return OptionalLong.empty();
    }
    OptionalLong best = OptionalLong.empty();
    var open = IntArrayList.of(0);
    for (int visited = 0; !open.isEmpty(); visited++) {
      if (visited == SEARCH_LIMIT) {
        return OptionalLong.of(time + 1);
      }
      int place = open.popInt();
      if (times[place] > time) {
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
    if (places != null) {
      places.moved(row, place);
    }
  }

  private void resize(int length) {
    times = Arrays.copyOf(times, length);
    rows = Arrays.copyOf(rows, length);
  }
}
