package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows by a time, earliest first: a heap of short sorted runs of rows that came together. Rows come
 * and go nearly in time order, so most leave with their neighbours and without touching the heap.
 */
public final class RowHeap {
  public static final int ENTRY_BYTES = 10;
  private static final int RUN = 64;
  private static final int SEARCH_LIMIT = 4096;

  // An entry is a time, as its distance from the base, above a row.
  private static final class Run {
    private final long base;
    private long[] entries = new long[2];
    private int from;
    private int to;

    // The time of the first entry, so that the heap need not look into the array.
    private long earliest;

    Run(long base) {
      this.base = base;
    }

    long time(int place) {
      return base + (entries[place] >> 32);
    }

    long earliest() {
      return earliest;
    }

    int take() {
      int row = (int) entries[from++];
      earliest = from < to ? time(from) : earliest;
      return row;
    }

    int size() {
      return to - from;
    }

    boolean offer(long time, int row) {
      long distance = time - base;
      if (to == RUN || distance != (int) distance || distance < 0 != time < base) {
        return false;
      }
      if (to == entries.length) {
        entries = Arrays.copyOf(entries, Math.min(RUN, 4 * to));
      }
      long entry = distance << 32 | row;
      int place = to++;
      for (; place > from && entries[place - 1] > entry; place--) {
        entries[place] = entries[place - 1];
      }
      entries[place] = entry;
      earliest = time(from);
      return true;
    }

    void removeIf(IntPredicate unwanted) {
      int kept = 0;
      for (int place = from; place < to; place++) {
        if (!unwanted.test((int) entries[place])) {
          entries[kept++] = entries[place];
        }
      }
      from = 0;
      to = kept;
      earliest = time(0);
    }

    // A few stragglers must not hold on to a whole run's memory.
    void trim() {
      if (size() < entries.length / 4) {
        entries = Arrays.copyOfRange(entries, from, to);
        to -= from;
        from = 0;
      }
    }
  }

  private static final Comparator<Run> BY_EARLIEST = Comparator.comparingLong(Run::earliest);

  // No run is empty. The newest takes new rows, and is not in the heap.
  private final ArrayList<Run> heap = new ArrayList<>();
  private @Nullable Run newest;
  private int size;

  public int size() {
    return size;
  }

  public long earliest() {
    return firstRun().earliest();
  }

  public int first() {
    Run run = firstRun();
    return (int) run.entries[run.from];
  }

  public void add(long time, int row) {
    if (newest == null || !newest.offer(time, row)) {
      if (newest != null) {
        push(newest);
      }
      newest = new Run(time);
      newest.offer(time, row);
    }
    size++;
  }

  public int takeFirst() {
    Run run = firstRun();
    int row = run.take();
    size--;
    settle(run);
    return row;
  }

  /** Moves the first row, and those of its run whose time is at most this, to the list. */
  public void takeThrough(long time, IntArrayList taken) {
    Run run = firstRun();
    do {
      taken.add(run.take());
      size--;
    } while (run.size() > 0 && run.earliest() <= time);
    settle(run);
  }

  /** Takes about linear time, and packs the runs that this leaves thin. */
  public void removeIf(IntPredicate unwanted) {
    if (size == 0) {
      return;
    }
    var runs = new ArrayList<>(heap);
    runs.sort(BY_EARLIEST);
    if (newest != null) {
      runs.add(newest);
    }
    heap.clear();
    newest = null;
    size = 0;
    for (Run run : runs) {
      run.removeIf(unwanted);
      if (run.size() > RUN / 2) {
        push(run);
        size += run.size();
        continue;
      }
      for (int place = 0; place < run.to; place++) {
        add(run.time(place), (int) run.entries[place]);
      }
    }
  }

  /**
   * The earliest time after this one, among the rows that count. If very many come before it, a
   * lower bound is given.
   */
  public OptionalLong earliestAfter(long time, IntPredicate counts) {
    OptionalLong best = OptionalLong.empty();
    if (newest != null) {
      best = earliestAfter(newest, time, counts, best);
    }
    var open = IntArrayList.of(0);
    for (int visited = 0; !open.isEmpty() && time < Long.MAX_VALUE; visited++) {
      if (visited == SEARCH_LIMIT) {
        return OptionalLong.of(Math.max(time + 1, earliest()));
      }
      int place = open.popInt();
      if (place < heap.size()
          && (best.isEmpty() || heap.get(place).earliest() < best.getAsLong())) {
        best = earliestAfter(heap.get(place), time, counts, best);
        open.add(2 * place + 1);
        open.add(2 * place + 2);
      }
    }
    return best;
  }

  private static OptionalLong earliestAfter(
      Run run, long time, IntPredicate counts, OptionalLong best) {
    for (int place = run.time(run.to - 1) > time ? run.from : run.to; place < run.to; place++) {
      if (run.time(place) > time && counts.test((int) run.entries[place])) {
        return OptionalLong.of(Math.min(run.time(place), best.orElse(Long.MAX_VALUE)));
      }
    }
    return best;
  }

  private Run firstRun() {
    return newest != null && (heap.isEmpty() || newest.earliest() < heap.getFirst().earliest())
        ? newest
        : heap.getFirst();
  }

  // After rows were taken from the first run.
  private void settle(Run run) {
    if (run == newest) {
      newest = run.size() == 0 ? null : run;
      return;
    }
    Run sinking = run.size() == 0 ? heap.removeLast() : run;
    if (!heap.isEmpty()) {
      sinking.trim();
      sink(sinking);
    }
  }

  private void push(Run run) {
    int place = heap.size();
    heap.add(run);
    for (;
        place > 0 && heap.get((place - 1) / 2).earliest() > run.earliest();
        place = (place - 1) / 2) {
      heap.set(place, heap.get((place - 1) / 2));
    }
    heap.set(place, run);
  }

  private void sink(Run run) {
    int place = 0;
    for (int child = 1; child < heap.size(); child = 2 * place + 1) {
      if (child + 1 < heap.size() && heap.get(child + 1).earliest() < heap.get(child).earliest()) {
        child++;
      }
      if (heap.get(child).earliest() >= run.earliest()) {
        break;
      }
      heap.set(place, heap.get(child));
      place = child;
    }
    heap.set(place, run);
  }
}
