package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows by a time, earliest first: a heap of short runs of rows that came together. Rows come and go
 * nearly in time order, so most leave with their neighbours and without touching the heap.
 */
public final class RowHeap {
  public static final int ENTRY_BYTES = 10;

  private static final int SEARCH_LIMIT = 4096;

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
    return firstRun().first();
  }

  public void add(long time, int row) {
    if (newest == null || !newest.offer(time, row)) {
      if (newest != null) {
        push(newest);
      }
      newest = new Run(time, newest != null && newest.size() == Run.LONGEST ? Run.LONGEST : 2);
      newest.offer(time, row);
    }
    size++;
  }

  public int takeFirst() {
    Run run = firstRun();
    int row = run.takeFirst();
    size--;
    settle(run);
    return row;
  }

  /** Moves the rows of the first run whose time is at most this to the list. */
  public void takeThrough(long time, IntArrayList taken) {
    Run run = firstRun();
    size -= run.size();
    run.takeThrough(time, taken);
    size += run.size();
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
      if (run.size() > Run.LONGEST * 3 / 4) {
        push(run);
        size += run.size();
      } else {
        run.moveTo(this);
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
      best = newest.earliestAfter(time, counts, best);
    }
    var open = IntArrayList.of(0);
    for (int visited = 0; !open.isEmpty() && time < Long.MAX_VALUE; visited++) {
      if (visited == SEARCH_LIMIT) {
        return OptionalLong.of(Math.max(time + 1, earliest()));
      }
      int place = open.popInt();
      if (place < heap.size()
          && (best.isEmpty() || heap.get(place).earliest() < best.getAsLong())) {
        best = heap.get(place).earliestAfter(time, counts, best);
        open.add(2 * place + 1);
        open.add(2 * place + 2);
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
