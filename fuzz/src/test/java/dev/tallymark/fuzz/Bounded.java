package dev.tallymark.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Fails an input that makes its reader allocate out of all proportion. */
public final class Bounded {
  /** For inputs of up to 4 KiB. */
  static final long MAX_BYTES = 32 << 20;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private Bounded() {}

  public static void run(Runnable reader) {
    if (allocatedBy(reader) <= MAX_BYTES) {
      return;
    }
    // Once more, because to load and instrument a class takes memory too.
    if (allocatedBy(reader) > MAX_BYTES) {
      throw new AssertionError("a short input took more than " + (MAX_BYTES >> 20) + " MiB");
    }
  }

  private static long allocatedBy(Runnable reader) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    reader.run();
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }
}
