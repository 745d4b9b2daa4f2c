package dev.tallymark.connect;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells whether Kafka has been there, without a break, for long enough that the producers have
 * handed over their backlog. Only a reply shows that it is there: a time in which nobody asked
 * counts as a break. Threads may share it.
 */
final class Grace {
  /** Kafka is asked once a second. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(3).toNanos();

  private final long graceNanos;
  private final LongSupplier steadyNanos;
  private long troubleAt;
  private long heardAt;

  /** A start counts as trouble, since Kafka may have just started too. */
  Grace(Duration grace, LongSupplier steadyNanos) {
    graceNanos = grace.toNanos();
    this.steadyNanos = steadyNanos;
    troubleAt = heardAt = steadyNanos.getAsLong();
  }

  synchronized void heard() {
    long now = steadyNanos.getAsLong();
    if (now - heardAt > MAX_GAP_NANOS) {
      troubleAt = now;
    }
    heardAt = now;
  }

  synchronized void trouble() {
    troubleAt = steadyNanos.getAsLong();
  }

  /** Whether it was over at a steady time, which must be before the last {@link #heard}. */
  synchronized boolean wasOverAt(long nanos) {
    return graceNanos == 0 || nanos - troubleAt >= graceNanos;
  }
}
