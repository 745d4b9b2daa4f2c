package dev.tallymark.engine.arrange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link FamilySift}s of one arrangement, and the memory that they share. For any thread. */
final class SiftFamilies {
  private static final long MOST_BYTES = 128 << 20;

  private final Map<List<List<BatchOperator>>, FamilySift> byShape = new HashMap<>();
  private final AtomicLong bytes = new AtomicLong();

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
   * Counts memory that a family has taken or given back, and says whether all now take too much.
   */
  boolean spend(long more) {
    return bytes.addAndGet(more) > MOST_BYTES;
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
