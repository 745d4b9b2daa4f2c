package dev.tallymark.server;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps a small node's heap near what it needs. The serial collector leaves its old generation
 * alone until the heap is at its limit, and a depot's limit is for the largest bodies.
 */
final class HeapSweeper {
  private static final long SECOND = 1_000;
  private static final long PERIOD_MILLIS = 10 * SECOND;
  private static final long LEAST_GROWTH = 2 << 20;

  /** A heap that is still growing fast would be back at its size soon after a collection. */
  private static final long BUSY_GROWTH = 24 << 20;

  /** A collection takes longer the more there is to keep, so above this the heap may double. */
  private static final long SMALL_HEAP = 24 << 20;

  /**
   * A sweep during a load or a backfill keeps the caches, and would set the heap's size for good.
   * So there is another when they have emptied, unless the heap is too large to stop for.
   */
  private static final int PERIODS_AFTER_BURST = 9;

  private static final long MAX_HEAP_AFTER_BURST = 256 << 20;

  private long swept;
  private long calmPeriods;
  private long lastSeen = Long.MAX_VALUE;

  private HeapSweeper() {}

  static void start() {
    Thread.ofPlatform().name("sweeper").daemon().start(new HeapSweeper()::run);
  }

  private void run() {
    // Closes are due on the second, and every fleet-wide answer waits for the slowest.
    long phase = ThreadLocalRandom.current().nextLong(SECOND / 5, SECOND / 3);
    try {
      while (true) {
        Thread.sleep(PERIOD_MILLIS + phase - System.currentTimeMillis() % SECOND);
        sweepIfGrown();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void sweepIfGrown() {
    long heap = Runtime.getRuntime().totalMemory();
    boolean busy = heap - lastSeen > LEAST_GROWTH;
    calmPeriods = busy ? 0 : calmPeriods + 1;
    boolean burstIsOver = calmPeriods == PERIODS_AFTER_BURST && heap < MAX_HEAP_AFTER_BURST;
    if (burstIsOver || heap > nextSweepAt(swept) + (busy ? BUSY_GROWTH : 0)) {
      System.gc();
      swept = Runtime.getRuntime().totalMemory();
    }
    lastSeen = Runtime.getRuntime().totalMemory();
  }

  private static long nextSweepAt(long swept) {
    return swept + Math.max(LEAST_GROWTH, swept - SMALL_HEAP);
  }
}
