package dev.tallymark.engine.store;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows by a time, earliest first: a heap of short runs of rows that came together. Rows come and go
 * nearly in time order, so most leave with their neighbours and without touching the heap.
 */
public final class RowHeap {
  private static final int SEARCH_LIMIT = 4096;

  /** The times of one run lie within weeks, and rows with distant deadlines may come by turns. */
  private static final int MOST_OPEN = 8;

  private final SpillArea spillArea;

  // No run is empty. The open ones take new rows, and are in neither heap.
  private Runs runs = new Runs();
  private @Nullable Runs unswept;
  private final List<Run> open = new ArrayList<>(0);
  private int size;

  public RowHeap(SpillArea spillArea) {
    this.spillArea = spillArea;
  }

  public int size() {
    return size;
  }

  public long earliest() {
    return firstRun().earliest();
  }

  public int first() {
    return firstRun().first();
  }

  /** The first row, and those that came together with it. */
  public int[] firstFew() {
    return firstRun().rows();
  }

  public void add(long time, int row) {
    append(open, time, row);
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

  /**
   * Starts a sweep or goes on with one, for about so many rows. It takes out the unwanted, and
   * packs the runs that this leaves thin.
   *
   * @return how many rows it looked at, which is fewer only if the sweep has ended
   */
  public int sweep(IntPredicate unwanted, int rows) {
    if (size == 0) {
      unswept = null;
      return 0;
    }
    if (unswept == null) {
      open.forEach(runs::push);
      open.clear();
      unswept = runs;
      runs = new Runs();
    }
    int seen = 0;
    var packed = new ArrayList<Run>();
    while (seen < rows && unswept.size() > 0) {
      Run run = unswept.takeFirst();
      seen += run.size();
      size -= run.size();
      run.removeIf(unwanted);
      size += run.size();
      if (run.size() > Run.LONGEST * 3 / 4) {
        push(run);
      } else {
        for (int place = 0; place < run.size(); place++) {
          append(packed, run.time(place), run.row(place));
        }
        run.discard();
      }
    }
    packed.forEach(this::push);
    if (seen < rows) {
      unswept = null;
    }
    return seen;
  }

  /**
   * The earliest time after this one, among the rows that count. If very many come before it, a
   * lower bound is given.
   */
  public OptionalLong earliestAfter(long time, IntPredicate counts) {
    OptionalLong best = OptionalLong.empty();
    for (Run run : open) {
      best = run.earliestAfter(time, counts, best);
    }
    best = earliestAfter(runs, time, counts, best);
    return unswept == null ? best : earliestAfter(unswept, time, counts, best);
  }

  private OptionalLong earliestAfter(
      Runs heap, long time, IntPredicate counts, OptionalLong known) {
    OptionalLong best = known;
    var places = IntArrayList.of(0);
    for (int visited = 0; !places.isEmpty() && time < Long.MAX_VALUE; visited++) {
      if (visited == SEARCH_LIMIT) {
        return OptionalLong.of(Math.max(time + 1, earliest()));
      }
      int place = places.popInt();
      if (place < heap.size() && (best.isEmpty() || heap.at(place).earliest() < best.getAsLong())) {
        best = heap.at(place).earliestAfter(time, counts, best);
        heap.at(place).stow();
        places.add(2 * place + 1);
        places.add(2 * place + 2);
      }
    }
    return best;
  }

  /** Gives the row to one of these runs, or to a new one that joins them. */
  private void append(List<Run> some, long time, int row) {
    int capacity = 2;
    for (int i = some.size() - 1; i >= 0; i--) {
      if (some.get(i).offer(time, row)) {
        return;
      }
      if (some.get(i).isFull()) {
        capacity = some.get(i).size() == Run.LONGEST ? Run.LONGEST : capacity;
        push(some.remove(i));
      }
    }
    if (some.size() == MOST_OPEN) {
      push(some.removeFirst());
    }
    some.add(new Run(spillArea, time, capacity));
    some.getLast().offer(time, row);
  }

  private void push(Run run) {
    runs.push(run);
    run.stow();
  }

  private Run firstRun() {
    Run first = null;
    for (int i = 0; i < open.size(); i++) {
      first = first == null || open.get(i).earliest() < first.earliest() ? open.get(i) : first;
    }
    return requireNonNull(earlier(unswept, earlier(runs, first)));
  }

  private static @Nullable Run earlier(@Nullable Runs heap, @Nullable Run run) {
    return heap == null
            || heap.size() == 0
            || (run != null && run.earliest() < heap.at(0).earliest())
        ? run
        : heap.at(0);
  }

  // After rows were taken from the first run.
  private void settle(Run run) {
    if (run.size() == 0) {
      run.discard();
    }
    if (run.size() == 0 ? open.remove(run) : open.contains(run)) {
      return;
    }
    Runs heap = runs.startsWith(run) ? runs : requireNonNull(unswept);
    if (run.size() == 0) {
      heap.takeFirst();
      return;
    }
    run.trim();
    heap.sink(run);
    if (!heap.startsWith(run)) {
      run.stow();
    }
  }
}
