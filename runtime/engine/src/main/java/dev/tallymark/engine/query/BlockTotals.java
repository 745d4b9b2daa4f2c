package dev.tallymark.engine.query;

import dev.tallymark.engine.query.Accumulator.Partial;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SlidingFold} remembers of one busy key. A block is an interval of time whose length
 * is a power of four, and that starts at a multiple of it.
 */
final class BlockTotals {
  /** By twice the middle of each block, whose lowest bit tells its length. */
  private final Long2ObjectOpenHashMap<Partial> totals = new Long2ObjectOpenHashMap<>(0);

  /** For the first and the last end of a window: the longest block whose part is read whole. */
  final int[] edgeBits = {Long.SIZE, Long.SIZE};

  /** Whether one of its windows has met an earlier one. */
  boolean slides;

  private long earliest;
  private long latest;

  BlockTotals(long from, long through) {
    earliest = from;
    latest = through;
  }

  void noteWindow(long from, long through) {
    slides |= from <= latest && earliest <= through;
    earliest = Math.min(earliest, from);
    latest = Math.max(latest, through);
  }

  long latest() {
    return latest;
  }

  int size() {
    return totals.size();
  }

  @Nullable Partial get(long from, int bits) {
    return totals.get(nameOf(from, bits));
  }

  void put(long from, int bits, Partial total) {
    totals.put(nameOf(from, bits), total);
  }

  /** Forgets the blocks that end before a time, and those that have too few members. */
  void forget(long before, long leastMembers) {
    totals
        .long2ObjectEntrySet()
        .removeIf(
            block -> endOf(block.getLongKey()) < before || block.getValue().count() < leastMembers);
    totals.trim();
  }

  private static long nameOf(long from, int bits) {
    return 2 * from + (1L << bits);
  }

  private static long endOf(long name) {
    return ((name + Long.lowestOneBit(name)) >> 1) - 1;
  }
}
