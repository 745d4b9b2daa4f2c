package dev.tallymark.engine.arrange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the watches that have a key, among thousands, with one search. It keeps 32 bits of each
 * key's hash: the first choose a partition, and the others share an entry with the watch's number.
 *
 * <p>The entries of a closed watch are swept out a few partitions at a time, and its number is used
 * again only after a whole round. Its members may work on several threads.
 */
final class WatchIndex {
  private static final int NUMBER_BITS = 12;
  private static final int NUMBERS = 1 << NUMBER_BITS;

  /** Closing a watch sweeps at least so many partitions, so that numbers do not run out. */
  private static final int LEAST_SWEPT = 4;

  private static final int LOCKS = 256;
  private static final int[] NO_ENTRIES = new int[1];

  /** Each is probed linearly. No watch has the number zero, so zero is an empty slot. */
  private final int[][] partitions = new int[NUMBERS][];

  private final int[] sizes = new int[NUMBERS];

  /** By number. */
  private final AtomicReferenceArray<@Nullable KeyWatch> members =
      new AtomicReferenceArray<>(NUMBERS);

  /**
   * Each guards some partitions, so that programs which add many keys do not wait for each other.
   */
  private final List<Object> locks = Stream.generate(Object::new).limit(LOCKS).toList();

  private final IntArrayList free = new IntArrayList(0);
  private final IntArrayList closedBeforeRound = new IntArrayList(0);
  private final IntArrayList closedInRound = new IntArrayList(0);
  private int unused = 1;
  private int nextToSweep;
  private int open;

  WatchIndex() {
    Arrays.fill(partitions, NO_ENTRIES);
  }

  synchronized boolean hasRoom() {
    return unused < NUMBERS || !free.isEmpty();
  }

  synchronized boolean isUnused() {
    return open == 0;
  }

  /** Returns the watch's number. */
  synchronized int admit(KeyWatch watch) {
    open++;
    int number = free.isEmpty() ? unused++ : free.popInt();
    members.set(number, watch);
    return number;
  }

  synchronized void dismiss(int number, int keys) {
    open--;
    members.set(number, null);
    closedInRound.add(number);
    for (long swept = 0, entries = 0;
        swept < LEAST_SWEPT || (entries < 2L * keys && swept < NUMBERS);
        swept++) {
      synchronized (lockOf(nextToSweep)) {
        entries += sizes[nextToSweep];
        rebuild(nextToSweep, 0);
      }
      if (++nextToSweep == NUMBERS) {
        nextToSweep = 0;
        free.addAll(closedBeforeRound);
        closedBeforeRound.clear();
        closedBeforeRound.addAll(closedInRound);
        closedInRound.clear();
      }
    }
  }

  /** Says whether the key is new to the watch. */
  boolean add(int number, long hash) {
    int partition = partitionOf(hash);
    synchronized (lockOf(partition)) {
      if (has(number, hash)) {
        return false;
      }
      if (4L * (sizes[partition] + 1) > 3L * partitions[partition].length) {
        rebuild(partition, 2);
      }
      place(partition, restOf(hash) | number);
      return true;
    }
  }

  boolean has(int number, long hash) {
    synchronized (lockOf(partitionOf(hash))) {
      int[] slots = partitions[partitionOf(hash)];
      int at = homeOf(restOf(hash), slots);
      while (slots[at] != 0 && slots[at] != (restOf(hash) | number)) {
        at = after(at, slots);
      }
      return slots[at] != 0;
    }
  }

  /** Finds the watches that have the keys of some consecutive rows. No member may be at work. */
  void search(long[] hashes, long first, int count, KeyWatches.Hits hits) {
    int[] homes = new int[count];
    for (int i = 0; i < count; i++) {
      int[] slots = partitions[partitionOf(hashes[i])];
      homes[i] = slots[homeOf(restOf(hashes[i]), slots)];
    }
    for (int i = 0; i < count; i++) {
      int[] slots = partitions[partitionOf(hashes[i])];
      int rest = restOf(hashes[i]);
      int at = homeOf(rest, slots);
      for (int entry = homes[i]; entry != 0; at = after(at, slots), entry = slots[at]) {
        if (restOf(entry) == rest && members.get(entry - rest) instanceof KeyWatch watch) {
          hits.add(watch, first + i);
        }
      }
    }
  }

  private Object lockOf(int partition) {
    return locks.get(partition % LOCKS);
  }

  /** Leaves the entries of open watches, in twice the room that they and some more need. */
  private void rebuild(int partition, int more) {
    int[] kept = new int[sizes[partition]];
    int count = 0;
    for (int entry : partitions[partition]) {
      if (members.get(entry - restOf(entry)) != null) {
        kept[count++] = entry;
      }
    }
    partitions[partition] = count + more == 0 ? NO_ENTRIES : new int[2 * (count + more)];
    sizes[partition] = 0;
    for (int i = 0; i < count; i++) {
      place(partition, kept[i]);
    }
  }

  private void place(int partition, int entry) {
    int[] slots = partitions[partition];
    int at = homeOf(restOf(entry), slots);
    while (slots[at] != 0) {
      at = after(at, slots);
    }
    slots[at] = entry;
    sizes[partition]++;
  }

  private static int partitionOf(long hash) {
    return (int) hash & (NUMBERS - 1);
  }

  private static int restOf(long hash) {
    return (int) hash & -NUMBERS;
  }

  private static int homeOf(int rest, int[] slots) {
    return (int) (Integer.toUnsignedLong(rest) * slots.length >>> Integer.SIZE);
  }

  private static int after(int at, int[] slots) {
    return at + 1 == slots.length ? 0 : at + 1;
  }
}
