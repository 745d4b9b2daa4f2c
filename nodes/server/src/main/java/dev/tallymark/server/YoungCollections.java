package dev.tallymark.server;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;

/**
 * Has a quiet node's young collections happen between closes. Left alone, they come wherever the
 * young generation fills up, so in a large fleet every close would wait for some node's.
 *
 * <p>Java has no call for one. So it fills what is left, once that would not last a few seconds.
 */
final class YoungCollections {
  /** The space in which new objects are made. */
  interface Eden {
    long freeBytes();

    long capacityBytes();

    /** How often it has filled up. */
    long collections();

    void allocate(int bytes);
  }

  private static final long SECOND = 1_000;

  /** After the answers to a close, and after the words that a site's nodes expect at mid-second. */
  private static final long PHASE_MILLIS = 650;

  private static final int MOST_SECONDS_BETWEEN_LOOKS = 10;
  private static final int RESERVE_SECONDS = 2;
  private static final int FILLER_BYTES = 64 << 10;

  private final Eden eden;
  private long lastFreeBytes;
  private long lastCollections;
  private long bytesPerSecond;

  YoungCollections(Eden eden) {
    this.eden = eden;
  }

  /** Only under the serial collector or G1. */
  static void start() {
    Thread.ofPlatform().name("young").daemon().start(() -> ofThisProcess().run());
  }

  private void run() {
    try {
      for (int seconds = MOST_SECONDS_BETWEEN_LOOKS; ; seconds = look(seconds)) {
        Thread.sleep(seconds * SECOND + PHASE_MILLIS - System.currentTimeMillis() % SECOND);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static YoungCollections ofThisProcess() {
    MemoryPoolMXBean pool =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(one -> one.getName().endsWith("Eden Space"))
            .findFirst()
            .orElseThrow();
    GarbageCollectorMXBean young = ManagementFactory.getGarbageCollectorMXBeans().getFirst();
    return new YoungCollections(
        new Eden() {
          @SuppressWarnings("unused") // It keeps a compiler from dropping the allocation.
          private volatile byte[] filler = {};

          @Override
          public long freeBytes() {
            MemoryUsage usage = pool.getUsage();
            return usage.getCommitted() - usage.getUsed();
          }

          @Override
          public long capacityBytes() {
            return pool.getUsage().getCommitted();
          }

          @Override
          public long collections() {
            return young.getCollectionCount();
          }

          @Override
          public void allocate(int bytes) {
            filler = new byte[bytes];
          }
        });
  }

  /** To be called between two closes. Returns in how many seconds it wants the next call. */
  int look(int secondsSinceLast) {
    long free = eden.freeBytes();
    long allocated =
        (eden.collections() - lastCollections) * eden.capacityBytes() + lastFreeBytes - free;
    if (allocated > 0) {
      bytesPerSecond = allocated / secondsSinceLast;
    }
    long reserve = RESERVE_SECONDS * bytesPerSecond + FILLER_BYTES;
    boolean isBusy = reserve > eden.capacityBytes() / 2;
    if (free < reserve && !isBusy) {
      long before = eden.collections();
      for (long left = 2 * reserve;
          left > 0 && eden.collections() == before;
          left -= FILLER_BYTES) {
        eden.allocate(FILLER_BYTES);
      }
    }
    lastFreeBytes = eden.freeBytes();
    lastCollections = eden.collections();
    return isBusy || bytesPerSecond == 0
        ? 1
        : Math.clamp(lastFreeBytes / reserve, 1, MOST_SECONDS_BETWEEN_LOOKS);
  }
}
