package dev.tallymark.server;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a large G1 heap near what is alive, since the rest of the machine's memory is the cache of
 * the store's files. By itself G1 keeps 40% to 70% of any heap free, and looks for memory to give
 * back only once the heap is nearly full. See journal/the-heap-keeps-a-fixed-slack.md.
 */
final class HeapTrimmer {
  /** The least and the most of the heap that G1 leaves free when it has marked what is alive. */
  record FreePercent(int least, int most) {
    /** For a small heap. */
    static final FreePercent USUAL = new FreePercent(55, 70);

    static FreePercent beside(long usedBytes) {
      return new FreePercent(
          Math.min(USUAL.least, percent(LEAST_FREE_BYTES, usedBytes)),
          Math.min(USUAL.most, percent(MOST_FREE_BYTES, usedBytes)));
    }

    private static int percent(long freeBytes, long usedBytes) {
      return (int) (100 * freeBytes / (freeBytes + usedBytes));
    }
  }

  private static final long LEAST_FREE_BYTES = 2_048L << 20;
  private static final long MOST_FREE_BYTES = 2_560L << 20;

  /** So much unused heap is worth a marking. */
  private static final long WASTED_BYTES = 4_096L << 20;

  private static final Duration REST = Duration.ofSeconds(5);

  /** G1 looks once a second whether periodic markings are wanted. */
  private static final Duration NOTICE = Duration.ofMillis(1_100);

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  private HeapTrimmer() {}

  static void start() {
    Thread.ofPlatform().daemon().name("heap-trimmer").start(() -> new HeapTrimmer().run());
  }

  private void run() {
    while (true) {
      LockSupport.parkNanos(REST.toNanos());
      long used = usedAfterLastCollection();
      keepFree(FreePercent.beside(used));
      if (Runtime.getRuntime().totalMemory() - used > WASTED_BYTES) {
        startMarking();
      }
    }
  }

  private void keepFree(FreePercent free) {
    // The JVM refuses a least above the most at any moment.
    set("MinHeapFreeRatio", 0);
    set("MaxHeapFreeRatio", free.most);
    set("MinHeapFreeRatio", free.least);
  }

  /** Unlike {@code System.gc()}, this marks while the node goes on. */
  private void startMarking() {
    set("G1PeriodicGCInterval", 200);
    LockSupport.parkNanos(NOTICE.toNanos());
    set("G1PeriodicGCInterval", 0);
  }

  private void set(String option, int value) {
    options.setVMOption(option, Integer.toString(value));
  }

  private static long usedAfterLastCollection() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .stream()
        .flatMap(last -> last.getMemoryUsageAfterGc().entrySet().stream())
        .filter(pool -> pool.getKey().startsWith("G1 "))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }
}
