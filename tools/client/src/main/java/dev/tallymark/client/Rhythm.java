package dev.tallymark.client;

import java.time.Duration;

/** Notices that progress comes on each second, as it does while the depots close by the clock. */
final class Rhythm {
  /** After this long, the next progress of such a series is overdue. */
  static final Duration OVERDUE = Duration.ofMillis(1_100);

  private static final long LEAST_GAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MOST_GAP_NANOS = Duration.ofMillis(1_500).toNanos();
  private static final int GAPS = 2;

  private long lastAt = System.nanoTime() - MOST_GAP_NANOS;
  private int regularGaps;

  synchronized void progressed() {
    long gap = System.nanoTime() - lastAt;
    if (gap >= LEAST_GAP_NANOS) {
      regularGaps = gap < MOST_GAP_NANOS ? Math.min(regularGaps + 1, GAPS) : 0;
      lastAt += gap;
    }
  }

  synchronized boolean isSteady() {
    return regularGaps == GAPS;
  }
}
