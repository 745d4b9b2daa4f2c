package dev.tallymark.engine.arrange;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one hot key's rows, ordered by clock and then by position. Without it every
 * search of that key would walk all its rows.
 */
final class TimeIndex {
  record Entry(long clock, long position) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return clock != other.clock
          ? Long.compare(clock, other.clock)
          : Long.compare(position, other.position);
    }
  }

  /** A leaf takes this much however few its rows, with its entry in the tree. */
  private static final int LEAF_BYTES = 1_150;

  private static final int EMPTY_BYTES = 100;
  private static final int LEAF_ROWS = 64;
  private static final Entry LOWEST = new Entry(Long.MIN_VALUE, Long.MIN_VALUE);

  private static final class Leaf {
    final long[] clocks = new long[LEAF_ROWS];
    final long[] positions = new long[LEAF_ROWS];
    int size;

    /** How many of its entries are at or before this one. */
    int rank(Entry entry) {
      int low = 0;
      for (int high = size; low < high; ) {
        int middle = (low + high) >>> 1;
        if (get(middle).compareTo(entry) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    Entry get(int index) {
      return new Entry(clocks[index], positions[index]);
    }
  }

  // Each leaf is filed under a lower bound of its entries. The first is filed under LOWEST.
  private final TreeMap<Entry, Leaf> leaves = new TreeMap<>(Map.of(LOWEST, new Leaf()));
  private long size;

  long bytes() {
    return EMPTY_BYTES + (long) LEAF_BYTES * leaves.size();
  }

  long size() {
    return size;
  }

  void add(long clock, long position) {
    var entry = new Entry(clock, position);
    Leaf leaf = leaves.floorEntry(entry).getValue();
    if (leaf.size == LEAF_ROWS) {
      split(leaf);
      leaf = leaves.floorEntry(entry).getValue();
    }
    int at = leaf.rank(entry);
    System.arraycopy(leaf.clocks, at, leaf.clocks, at + 1, leaf.size - at);
    System.arraycopy(leaf.positions, at, leaf.positions, at + 1, leaf.size - at);
    leaf.clocks[at] = clock;
    leaf.positions[at] = position;
    leaf.size++;
    size++;
  }

  /** The first entry after this one, which need not be in the index itself. */
  @Nullable Entry after(Entry entry) {
    Leaf leaf = leaves.floorEntry(entry).getValue();
    int at = leaf.rank(entry);
    if (at < leaf.size) {
      return leaf.get(at);
    }
    Map.Entry<Entry, Leaf> next = leaves.higherEntry(entry);
    return next == null ? null : next.getValue().get(0);
  }

  /** Hands over the positions of the rows whose clocks lie in a range, which includes its ends. */
  void forEachBetween(long from, long through, LongConsumer taker) {
    for (Entry entry = after(new Entry(from, Long.MIN_VALUE));
        entry != null && entry.clock <= through;
        entry = after(entry)) {
      taker.accept(entry.position);
    }
  }

  /** An index that was built after the row was dropped does not have it. */
  void remove(long clock, long position) {
    var entry = new Entry(clock, position);
    Map.Entry<Entry, Leaf> filed = leaves.floorEntry(entry);
    Leaf leaf = filed.getValue();
    int after = leaf.rank(entry);
    if (after == 0 || !leaf.get(after - 1).equals(entry)) {
      return;
    }
    System.arraycopy(leaf.clocks, after, leaf.clocks, after - 1, leaf.size - after);
    System.arraycopy(leaf.positions, after, leaf.positions, after - 1, leaf.size - after);
    leaf.size--;
    size--;
    if (leaf.size == 0 && !filed.getKey().equals(LOWEST)) {
      leaves.remove(filed.getKey());
    }
  }

  private void split(Leaf full) {
    var upper = new Leaf();
    full.size = LEAF_ROWS / 2;
    upper.size = LEAF_ROWS - full.size;
    System.arraycopy(full.clocks, full.size, upper.clocks, 0, upper.size);
    System.arraycopy(full.positions, full.size, upper.positions, 0, upper.size);
    leaves.put(upper.get(0), upper);
  }
}
