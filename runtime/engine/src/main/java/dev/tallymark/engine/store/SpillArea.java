package dev.tallymark.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Pages;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the runs of a large store's heaps lie until they are wanted, so that they can go to disk.
 */
public final class SpillArea {
  private static final int MANY_ROWS = 1 << 13;
  private static final int SHORTEST_RUN = 16;

  /** A run's object, the header of its array, and its place in a heap. */
  private static final int RUN_BYTES = 88;

  private final IntSupplier waiting;
  private final int many;
  private final Pages pages;
  private @Nullable Rows racks;
  private long heapBytes;

  public SpillArea(Rows waiting, Pages pages) {
    this(waiting::size, MANY_ROWS, pages);
  }

  /** Runs stay on the heap until {@code many} rows wait. */
  public SpillArea(IntSupplier waiting, int many, Pages pages) {
    this.waiting = waiting;
    this.many = many;
    this.pages = pages;
  }

  public long bytes() {
    return heapBytes + (racks == null ? 0 : racks.bytes());
  }

  public long unpagedBytes() {
    return heapBytes;
  }

  /** There are so many more runs, and their arrays have room for so many more entries. */
  void weigh(int runs, int entries) {
    heapBytes += (long) RUN_BYTES * runs + (long) Long.BYTES * entries;
  }

  boolean wants(int entries) {
    return entries >= SHORTEST_RUN && waiting.getAsInt() > many;
  }

  int put(long[] entries, int from, int to) {
    racks = racks == null ? new Rows(Run.LONGEST, pages) : racks;
    int rack = racks.allocate();
    racks.write(rack, from == 0 ? entries : Arrays.copyOfRange(entries, from, to), to - from);
    return rack;
  }

  long[] take(int rack, int count) {
    Rows from = requireNonNull(racks);
    long[] entries = new long[count];
    from.read(rack, entries, count);
    from.free(rack);
    return entries;
  }
}
