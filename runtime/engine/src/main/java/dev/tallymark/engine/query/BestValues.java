package dev.tallymark.engine.query;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;

/** The greatest few different values in a block of time, and the least. */
final class BestValues {
  private static final int KEPT = 16;

  /** Ascending. If there are more than {@link #KEPT}, others may lie between the first two. */
  private final long[] values;

  private BestValues(long[] values) {
    this.values = values;
  }

  static BestValues of(LongArrayList all) {
    long[] sorted = all.longStream().sorted().distinct().toArray();
    if (sorted.length <= KEPT) {
      return new BestValues(sorted);
    }
    long[] kept = Arrays.copyOfRange(sorted, sorted.length - KEPT - 1, sorted.length);
    kept[0] = sorted[0];
    return new BestValues(kept);
  }

  /** What a part has left out lies below {@link #KEPT} others, so the whole leaves it out too. */
  static BestValues of(List<BestValues> parts) {
    var all = new LongArrayList();
    parts.forEach(part -> all.addElements(all.size(), part.values));
    return of(all);
  }

  /** Whether it may have a value in this range that is not among those. */
  boolean mayHave(long least, long greatest, LongSet except) {
    for (int i = values.length - 1; i >= 0 && values[i] >= least; i--) {
      if (values[i] <= greatest && !except.contains(values[i])) {
        return true;
      }
    }
    return values.length > KEPT && least < values[1] && values[0] < greatest;
  }

  int bytes() {
    return Long.BYTES * values.length;
  }
}
