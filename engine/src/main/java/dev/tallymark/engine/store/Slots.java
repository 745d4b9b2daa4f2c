package dev.tallymark.engine.store;

import java.util.function.IntPredicate;

/**
 * The skeleton of a hash table with linear probing; its user compares the keys. A slot holds a hash
 * beside a value that is not zero, so neither a collision nor growth has to look at a key.
 */
final class Slots {
  private static final int SMALL = 1 << 16;
  private static final int HUGE = 1 << 26;
  private static final int RUN = 3;

  private final boolean frugal;
  private long[] slots = new long[4];
  private int size;

  // Keeps the compiler from dropping the loads of a fetch.
  private long fetched;

  /**
   * A table stays a third empty, for speed, until it is huge. A frugal one fills up much sooner.
   */
  Slots(boolean frugal) {
    this.frugal = frugal;
  }

  static long mix(long hash, long word) {
    long product = (hash ^ word) * 0x9E3779B97F4A7C15L;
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
    return scan(following(position), hash);
  }

  /**
   * Fetches the slots of some hashes, and puts in place of each the value that it probably stands
   * for. No load waits for another, so their cache misses overlap.
   */
  void fetch(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int home = home(hashes[i]);
      sum += slots[home] + slots[Math.min(home + RUN, slots.length - 1)];
    }
    fetched += sum;
    for (int i = 0; i < count; i++) {
      hashes[i] = value(first(hashes[i]));
    }
  }

  /** Zero if the position is empty. */
  int value(int position) {
    return (int) slots[position];
  }

  void replace(int position, int value) {
    slots[position] = slots[position] & -1L << 32 | Integer.toUnsignedLong(value);
  }

  /** Fills the empty position that a search ended at. Positions mean nothing afterwards. */
  void fill(int position, int hash, int value) {
    slots[position] = (long) hash << 32 | Integer.toUnsignedLong(value);
    size++;
    boolean tight = isTight();
    if (size > (tight ? slots.length / 5 * 4 : slots.length / 3 * 2)) {
      resize(tight ? slots.length + slots.length / 2 : 2 * slots.length);
    }
  }

  void remove(int position) {
    closeGap(position);
    if (slots.length > 4 * SMALL && size < slots.length / 8) {
      resize(slots.length / 2);
    }
  }

  void retain(IntPredicate wanted) {
    for (int position = 0; position < slots.length; position++) {
      if (slots[position] != 0 && !wanted.test(value(position))) {
        slots[position] = 0;
        size--;
      }
    }
    resize(slots.length > 8L * size + 4 ? slots.length / 2 + 2 : slots.length);
  }

  void clear() {
    slots = new long[4];
    size = 0;
  }

  /** What the entries take at the usual load. */
  long bytes() {
    return (frugal ? 12L : 17L) * size;
  }

  private boolean isTight() {
    return slots.length >= (frugal ? SMALL : HUGE);
  }

  private void closeGap(int position) {
    int gap = position;
    for (int at = following(gap); slots[at] != 0; at = following(at)) {
      int home = home((int) (slots[at] >>> 32));
      if (gap <= at ? home <= gap || home > at : home <= gap && home > at) {
        slots[gap] = slots[at];
        gap = at;
      }
    }
    slots[gap] = 0;
    size--;
  }

  private int scan(int from, int hash) {
    int position = from;
    while (slots[position] != 0 && (int) (slots[position] >>> 32) != hash) {
      position = following(position);
    }
    return position;
  }

  // Positions rise with hashes, so a resize walks both arrays in order.
  private int home(int hash) {
    return (int) (Integer.toUnsignedLong(hash) * slots.length >>> 32);
  }

  private int following(int position) {
    return position + 1 == slots.length ? 0 : position + 1;
  }

  private void resize(int length) {
    long[] old = slots;
    slots = new long[length];
    for (long slot : old) {
      if (slot != 0) {
        int position = home((int) (slot >>> 32));
        while (slots[position] != 0) {
          position = following(position);
        }
        slots[position] = slot;
      }
    }
  }
}
