package dev.tallymark.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Pages;
import org.jspecify.annotations.Nullable;

/**
 * The skeleton of a hash table with linear probing; its user compares the keys. A slot holds a hash
 * beside a value that is not zero, so neither a collision nor growth has to look at a key.
 *
 * <p>Positions rise with hashes, and a search runs on past the end and never wraps around. So a
 * table can move to another size a few slots at a time: hashes below a boundary are in the new one,
 * and the others still in the old. A position in the old one is negative.
 */
final class Slots {
  private static final int SMALL = 1 << 16;
  private static final int HUGE = 1 << 26;
  private static final int RUN = 3;
  private static final int FIRST_LENGTH = 4;
  private static final int MOVED_AT_ONCE = 1 << 14;
  private static final int MOVED_A_CHANGE = 64;
  private static final int OLD = Integer.MIN_VALUE;

  /** Whoever knows this can choose rows that collide. No result depends on it. */
  private static final long KEY = Long.getLong(Engines.HASH_KEY_PROPERTY, 0xBF58476D1CE4E5B9L) | 1;

  private final boolean frugal;
  private final Pages pages;
  private Words slots;
  private int length = FIRST_LENGTH;
  private int size;

  // Its slot at the boundary is empty, and all before that have been moved.
  private @Nullable Words old;
  private int oldLength;
  private int boundary;

  // What is in the slot that the last search ended at.
  private long found;

  // Keeps the compiler from dropping the loads of a fetch.
  private long fetched;

  /**
   * A table stays a third empty, for speed, until it is huge. A frugal one fills up much sooner.
   */
  Slots(boolean frugal, Pages pages) {
    this.frugal = frugal;
    this.pages = pages;
    slots = new Words(pages);
  }

  static long mix(long hash, long word) {
    long keyed = (hash ^ word) * KEY;
    long product = (keyed ^ keyed >>> 32) * 0x9E3779B97F4A7C15L;
    return product ^ product >>> 32;
  }

  static int finish(long hash) {
    return (int) (hash * 0xD6E8FEB86659FD93L >>> 32);
  }

  /** The first position that is empty or has this hash. */
  int first(int hash) {
    return scan(home(hash), hash);
  }

  int next(int position, int hash) {
    return scan(position + 1, hash);
  }

  /**
   * Fetches the slots of some hashes, and puts in place of each the value that it probably stands
   * for. No load waits for another, so their cache misses overlap.
   */
  void fetch(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int home = home(hashes[i]);
      sum += tableOf(home).touch(home & ~OLD, RUN);
    }
    fetched += sum;
    for (int i = 0; i < count; i++) {
      first(hashes[i]);
      hashes[i] = value();
    }
  }

  /** At the position that the last search gave. Zero if that is empty. */
  int value() {
    return (int) found;
  }

  /** At the position that the last search gave. */
  void replace(int position, int value) {
    if (value != value()) {
      set(position, found & -1L << 32 | Integer.toUnsignedLong(value));
    }
  }

  /** Fills the empty position that a search ended at. Positions mean nothing afterwards. */
  void fill(int position, int hash, int value) {
    set(position, (long) hash << 32 | Integer.toUnsignedLong(value));
    size++;
    boolean tight = length >= (frugal ? SMALL : HUGE);
    if (old != null) {
      move(old, MOVED_A_CHANGE);
    } else if (size > (tight ? length / 5 * 4 : length / 3 * 2)) {
      resize(tight ? length + length / 2 : 2 * length);
    }
  }

  /** Positions mean nothing afterwards. */
  void remove(int position) {
    closeGap(position);
    size--;
    if (old != null) {
      move(old, MOVED_A_CHANGE);
    } else if (length > 4 * SMALL && size < length / 8) {
      resize(length / 2);
    }
  }

  void clear() {
    slots.clear();
    if (old != null) {
      old.clear();
      old = null;
    }
    length = FIRST_LENGTH;
    size = 0;
  }

  /** What the entries take at the usual load. */
  long bytes() {
    return (frugal ? 12L : 17L) * size;
  }

  private void set(int position, long slot) {
    tableOf(position).set(position & ~OLD, slot);
  }

  private Words tableOf(int position) {
    return position < 0 ? requireNonNull(old) : slots;
  }

  private void closeGap(int position) {
    Words table = tableOf(position);
    int homes = position < 0 ? oldLength : length;
    int page = (position & ~OLD) - Words.offset(position);
    long[] array = table.array(page);
    int gap = Words.offset(position);
    int at = gap + 1;
    for (; at < array.length; at++) {
      long slot = array[at];
      if (slot == 0) {
        array[gap] = 0;
        return;
      }
      if (scale((int) (slot >>> 32), homes) <= page + gap) {
        array[gap] = slot;
        gap = at;
      }
    }
    closeGapSlowly(table, homes, page + gap, page + at);
  }

  private static void closeGapSlowly(Words table, int homes, int first, int from) {
    int gap = first;
    long slot;
    for (int at = from; (slot = table.get(at)) != 0; at++) {
      if (scale((int) (slot >>> 32), homes) <= gap) {
        table.set(gap, slot);
        gap = at;
      }
    }
    table.set(gap, 0);
  }

  private int scan(int from, int hash) {
    long[] array = tableOf(from).array(from & ~OLD);
    int start = Words.offset(from);
    for (int offset = start; offset < array.length; offset++) {
      long slot = array[offset];
      if (slot == 0 || (int) (slot >>> 32) == hash) {
        found = slot;
        return from + offset - start;
      }
    }
    return scanSlowly(from, hash);
  }

  // On the disk, or across the end of a page.
  private int scanSlowly(int from, int hash) {
    for (int position = from; ; position++) {
      found = tableOf(from).get(position & ~OLD);
      if (found == 0 || (int) (found >>> 32) == hash) {
        return position;
      }
    }
  }

  private int home(int hash) {
    return old != null && scale(hash, oldLength) > boundary
        ? scale(hash, oldLength) | OLD
        : scale(hash, length);
  }

  private static int scale(int hash, int homes) {
    return (int) (Integer.toUnsignedLong(hash) * homes >>> 32);
  }

  private void resize(int wanted) {
    old = slots;
    oldLength = length;
    boundary = -1;
    length = wanted;
    slots = new Words(pages, wanted + Math.min(wanted / 4, 32));
    move(old, MOVED_AT_ONCE);
  }

  private void place(long slot) {
    int position = scale((int) (slot >>> 32), length);
    long[] array = slots.array(position);
    for (int offset = Words.offset(position); offset < array.length; offset++) {
      if (array[offset] == 0) {
        array[offset] = slot;
        return;
      }
    }
    while (slots.get(position) != 0) {
      position++;
    }
    slots.set(position, slot);
  }

  private void move(Words from, int count) {
    int start = boundary + 1;
    int stop = Math.min(start + count, oldLength);
    int at = start;
    for (long slot; (slot = from.get(at)) != 0 || at < stop; at++) {
      if (slot != 0) {
        place(slot);
      }
    }
    boundary = at;
    if (at >= oldLength) {
      from.clear();
      old = null;
    } else {
      from.passed(start, at + 1);
    }
  }
}
