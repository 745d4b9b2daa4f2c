package dev.tallymark.engine.arrange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link FamilySift}s of one arrangement, and the memory that they share. For any thread. */
final class SiftFamilies {
  /** Of one family, and of all those of a small arrangement. */
  private static final long MOST_BYTES = 128 << 20;

  /** Those of a large one may take that again for each so many rows, a few times over. */
  private static final long ROWS_PER_ALLOWANCE = 1 << 26;

  private static final int MOST_ALLOWANCES = 6;

  private final Map<List<List<BatchOperator>>, FamilySift> byShape = new HashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  /** How many families hold any. */
  private final AtomicInteger holders = new AtomicInteger();

  /** Enters some pipelines in their family, which they must {@link #leave}. */
  synchronized FamilySift join(List<List<BatchOperator>> pipelines, Arrangement rows) {
    FamilySift family =
        byShape.computeIfAbsent(
            Thresholds.replace(pipelines, (threshold, _) -> magnitudeOf(threshold)),
            shape -> new FamilySift(this, rows, shape));
    family.admit(pipelines);
    return family;
  }

  synchronized void leave(FamilySift family) {
    if (family.dismiss()) {
      byShape.remove(family.shape());
    }
  }

  synchronized int size() {
    return byShape.size();
  }

  /**
   * Counts the change in a family's memory, and says whether it should give some back. One that has
   * less than its share need not, or those that came first would leave it none.
   */
  boolean reweigh(long before, long now, long rows) {
    long all = bytes.addAndGet(now - before);
    long sharing = holders.addAndGet(Long.signum(now) - Long.signum(before));
    long most = MOST_BYTES * Math.clamp(rows / ROWS_PER_ALLOWANCE, 1, MOST_ALLOWANCES);
    return now > MOST_BYTES || all > most + most / 2 || (all > most && now * sharing > most);
  }

  /**
   * The thresholds of a family lie within a factor of four. Otherwise one program that waits for a
   * minute would let every row pass for those that wait for a day.
   */
  private static long magnitudeOf(long threshold) {
    long bits = Long.SIZE - Long.numberOfLeadingZeros(threshold < 0 ? ~threshold : threshold);
    return threshold < 0 ? ~(bits / 2) : bits / 2;
  }
}
