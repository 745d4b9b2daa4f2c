package dev.tallymark.engine.arrange;

import java.util.Arrays;

/**
 * Finds ids by their hashes, with linear probing. It is split into partitions that grow one at a
 * time, so that no insertion has to rehash the whole table. They grow by a third, and so take about
 * 11 bytes for an id.
 */
final class HashSlots {
  private static final int PARTITION_BITS = 8;

  /** A smaller partition is kept emptier, since that is faster and costs next to nothing. */
  private static final int SMALL_SLOTS = 64;

  private static final int SLOTS_PER_LINE = 8;
  private static final long[] NO_SLOTS = new long[1];

  // A slot holds the low half of a hash and then the id plus one. An empty slot is zero.
  private final long[][] partitions = new long[1 << PARTITION_BITS][];
  private final int[] sizes = new int[partitions.length];
  private long bytes;

  HashSlots() {
    Arrays.fill(partitions, NO_SLOTS);
  }

  long heapBytes() {
    return bytes;
  }

  /** Loads the slots that a search is likely to read. The result means nothing. */
  long touch(long hash) {
    long[] slots = partitions[partitionOf(hash)];
    int home = homeOf((int) hash, slots);
    return slots[home] + slots[Math.min(home + SLOTS_PER_LINE, slots.length - 1)];
  }

  /** One of the ids that may have this hash, after skipping so many, or a negative number. */
  int candidate(long hash, int skipped) {
    long[] slots = partitions[partitionOf(hash)];
    int left = skipped;
    for (int at = homeOf((int) hash, slots); slots[at] != 0; at = after(at, slots)) {
      if (hashIn(slots[at]) == (int) hash && left-- == 0) {
        return (int) slots[at] - 1;
      }
    }
    return -1;
  }

  void add(long hash, int id) {
    int partition = partitionOf(hash);
    long[] old = partitions[partition];
    int percentFull = old.length < SMALL_SLOTS ? 40 : 80;
    if (100L * ++sizes[partition] > (long) percentFull * old.length) {
      partitions[partition] = new long[old.length + old.length / 3 + 2];
      bytes += (long) Long.BYTES * (partitions[partition].length - old.length);
      for (long slot : old) {
        if (slot != 0) {
          place(partitions[partition], slot);
        }
      }
    }
    place(partitions[partition], hash << Integer.SIZE | (id + 1L));
  }

  void remove(long hash, int id) {
    long[] slots = partitions[partitionOf(hash)];
    int hole = homeOf((int) hash, slots);
    while ((int) slots[hole] != id + 1) {
      hole = after(hole, slots);
    }
    // Later entries of the run move back, unless that would put one before its home slot.
    for (int at = after(hole, slots); slots[at] != 0; at = after(at, slots)) {
      if (distance(homeOf(hashIn(slots[at]), slots), at, slots) >= distance(hole, at, slots)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
    sizes[partitionOf(hash)]--;
  }

  private static void place(long[] slots, long slot) {
    int at = homeOf(hashIn(slot), slots);
    while (slots[at] != 0) {
      at = after(at, slots);
    }
    slots[at] = slot;
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int homeOf(int hash, long[] slots) {
    return (int) (Integer.toUnsignedLong(hash) * slots.length >>> Integer.SIZE);
  }

  private static int after(int at, long[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private static int distance(int from, int to, long[] slots) {
    return to >= from ? to - from : to - from + slots.length;
  }

  private static int partitionOf(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }
}
