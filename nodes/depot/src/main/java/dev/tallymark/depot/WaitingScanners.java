package dev.tallymark.depot;

import dev.tallymark.depot.pair.Lead;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Scanners that wait for their replies. Each may have more scans queued behind its batch, so no
 * close may pass the batch until the next has had time to come.
 */
final class WaitingScanners {
  private final Lead lead;

  /** How many batches have their oldest fact at each time. */
  private final TreeMap<Long, Integer> batches = new TreeMap<>();

  WaitingScanners(Lead lead) {
    this.lead = lead;
  }

  /** The batch will be in the log by the next task. */
  void took(long oldest, LongSupplier millisToNext) {
    batches.merge(oldest, 1, Integer::sum);
    Runnable forget = () -> batches.computeIfPresent(oldest, (_, n) -> n == 1 ? null : n - 1);

    lead.later(0, () -> lead.whenCommitted(() -> lead.later(millisToNext.getAsLong(), forget)));
  }

  boolean areAny() {
    return !batches.isEmpty();
  }

  /** The latest time that may be closed. */
  long limit() {
    return batches.isEmpty() ? Long.MAX_VALUE : batches.firstKey() - 1;
  }
}
