package dev.tallymark.engine.query;

import dev.tallymark.engine.Runaway;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Type;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Finds a percentile exactly, in a fixed amount of memory. A small group is sorted. A large one is
 * read several times, and each reading narrows the range that holds the result by a histogram.
 */
final class PercentileSearch implements RankSearch {
  private static final int SLOT_BITS = 12;
  private static final int SLOTS = 1 << SLOT_BITS;

  private final long percentile;
  private final Type type;

  /** The keys themselves in the first reading, and the histogram in the later ones. */
  private final LongArrayList slots = new LongArrayList();

  private boolean narrowing;
  private long count;
  private long low;
  private long high;

  /** The position of the result among the keys from {@code low} to {@code high}, from 1. */
  private long rank;

  private int shift;

  /** The percentile is in parts of {@link Literal.Fold#WHOLE}. */
  PercentileSearch(long percentile, Type type) {
    this.percentile = percentile;
    this.type = type;
  }

  /** The position of the result among so many values in order, from 1. */
  static long rankOf(long percentile, long count) {
    return Math.max(1, Math.ceilDiv(count * percentile, Literal.Fold.WHOLE));
  }

  @Override
  public void reset() {
    slots.clear();
    narrowing = false;
    count = 0;
    low = Long.MAX_VALUE;
    high = Long.MIN_VALUE;
  }

  @Override
  public void add(long value) {
    long key = RankSearch.ordered(value, type);
    if (!narrowing) {
      low = Math.min(low, key);
      high = Math.max(high, key);
      if (++count <= SLOTS) {
        slots.add(key);
      }
    } else if (low <= key && key <= high) {
      slots.elements()[(int) ((key - low) >>> shift)]++;
    }
  }

  @Override
  public boolean wantsAnotherReading() {
    if (narrowing) {
      narrow();
    } else if (count == 0) {
      return false;
    } else {
      rank = rankOf(percentile, count);
      if (count <= SLOTS) {
        Arrays.sort(slots.elements(), 0, slots.size());
        low = slots.getLong((int) rank - 1);
        high = low;
      }
    }
    if (low == high) {
      return false;
    }
    narrowing = true;
    shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(high - low) - SLOT_BITS);
    Arrays.fill(slots.elements(), 0, SLOTS, 0);
    return true;
  }

  @Override
  public OptionalLong result() {
    return count == 0 ? OptionalLong.empty() : OptionalLong.of(RankSearch.ordered(low, type));
  }

  private void narrow() {
    int slot = 0;
    while (rank > slots.getLong(slot)) {
      rank -= slots.getLong(slot);
      if (++slot == SLOTS) {
        throw new Runaway("the rows of a percentile changed while it was being found");
      }
    }
    low += (long) slot << shift;
    long lastOffset = (1L << shift) - 1;
    if (Long.compareUnsigned(high - low, lastOffset) > 0) {
      high = low + lastOffset;
    }
  }
}
