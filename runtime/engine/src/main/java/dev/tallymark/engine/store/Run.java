package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/** A few rows with their times, sorted only if they have to leave one by one. */
final class Run {
  static final int LONGEST = 64;

  private static final long[] STOWED = {};

  private final SpillArea spillArea;

  // An entry is a time, as its distance from the base, above a row.
  private final long base;
  private long[] entries;
  private int rack = Rows.NONE;
  private int from;
  private int to;
  private boolean sorted;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;

  Run(SpillArea spillArea, long base, int capacity) {
    this.spillArea = spillArea;
    this.base = base;
    entries = new long[capacity];
    spillArea.weigh(1, capacity);
  }

  int size() {
    return to - from;
  }

  long earliest() {
    return earliest;
  }

  /** False if it is full, or the time is too far from the others. */
  boolean offer(long time, int row) {
    long distance = time - base;
    if (to == LONGEST || distance != (int) distance || distance < 0 != time < base) {
      return false;
    }
    if (to == entries.length) {
      replaceEntries(Arrays.copyOf(entries, Math.min(LONGEST, 4 * to)));
    }
    entries[to++] = distance << 32 | row;
    sorted = false;
    earliest = Math.min(earliest, time);
    latest = Math.max(latest, time);
    return true;
  }

  int first() {
    unstow();
    sort();
    return (int) entries[from];
  }

  int[] rows() {
    unstow();
    int[] rows = new int[size()];
    Arrays.setAll(rows, i -> (int) entries[from + i]);
    return rows;
  }

  int takeFirst() {
    int row = first();
    earliest = ++from < to ? time(from) : Long.MAX_VALUE;
    return row;
  }

  void takeThrough(long time, IntArrayList taken) {
    unstow();
    if (latest <= time) {
      while (from < to) {
        taken.add((int) entries[from++]);
      }
    }
    while (from < to && earliest <= time) {
      taken.add(takeFirst());
    }
  }

  /** Those that stay are at the places from zero. */
  void removeIf(IntPredicate unwanted) {
    unstow();
    int kept = 0;
    earliest = Long.MAX_VALUE;
    for (int place = from; place < to; place++) {
      if (!unwanted.test((int) entries[place])) {
        earliest = Math.min(earliest, time(place));
        entries[kept++] = entries[place];
      }
    }
    from = 0;
    to = kept;
  }

  /** Only a run that takes no more rows. */
  void stow() {
    if (rack == Rows.NONE && spillArea.wants(size())) {
      rack = spillArea.put(entries, from, to);
      replaceEntries(STOWED);
      to -= from;
      from = 0;
    }
  }

  /** A few stragglers must not hold on to a whole run's memory. */
  void trim() {
    if (size() < entries.length / 4) {
      replaceEntries(Arrays.copyOfRange(entries, from, to));
      to -= from;
      from = 0;
    }
  }

  /** The lesser of {@code best} and the earliest time after the given one. */
  OptionalLong earliestAfter(long time, IntPredicate counts, OptionalLong best) {
    if (latest <= time) {
      return best;
    }
    unstow();
    OptionalLong found = best;
    for (int place = from; place < to; place++) {
      if (time(place) > time && counts.test((int) entries[place])) {
        found = OptionalLong.of(Math.min(time(place), found.orElse(Long.MAX_VALUE)));
      }
    }
    return found;
  }

  int row(int place) {
    return (int) entries[place];
  }

  long time(int place) {
    return base + (entries[place] >> 32);
  }

  /** Whether it would turn any row away. */
  boolean isFull() {
    return to == LONGEST;
  }

  /** It is not stowed, and is in no heap any more. */
  void discard() {
    spillArea.weigh(-1, -entries.length);
  }

  private void replaceEntries(long[] other) {
    spillArea.weigh(0, other.length - entries.length);
    entries = other;
  }

  private void unstow() {
    if (rack != Rows.NONE) {
      replaceEntries(spillArea.take(rack, to));
      rack = Rows.NONE;
    }
  }

  private void sort() {
    if (!sorted) {
      Arrays.sort(entries, from, to);
      sorted = true;
    }
  }
}
