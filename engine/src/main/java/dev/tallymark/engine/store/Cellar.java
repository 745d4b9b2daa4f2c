package dev.tallymark.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Pages;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the runs of a large store's heaps lie until they are wanted, so that they can go to disk.
 */
public final class Cellar {
  private static final int MANY_ROWS = 1 << 15;
  private static final int SHORTEST_RUN = 16;

  /** What a row takes in a run, and what it takes of the run's object. */
  private static final int ENTRY_BYTES = 10;

  private static final int STOWED_ENTRY_BYTES = 2;

  private final IntSupplier waiting;
  private final int many;
  private final Pages pages;
  private @Nullable Rows racks;

  public Cellar(Rows waiting, Pages pages) {
    this(waiting::size, MANY_ROWS, pages);
  }

  /** Runs stay on the heap until {@code many} rows wait. */
  public Cellar(IntSupplier waiting, int many, Pages pages) {
    this.waiting = waiting;
    this.many = many;
    this.pages = pages;
  }

  public long bytes() {
    return (long) waiting.getAsInt() * ENTRY_BYTES;
  }

  public long unpagedBytes() {
    return Math.min(
        bytes(), (long) many * ENTRY_BYTES + (long) waiting.getAsInt() * STOWED_ENTRY_BYTES);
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
