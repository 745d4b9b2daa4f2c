package dev.tallymark.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;

/** Fails an input that makes its reader allocate out of all proportion. */
public final class Bounded {
  /** For inputs of up to 4 KiB. */
  static final long MAX_BYTES = 32 << 20;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();
  private static final int MOST_RUNS = 10;

  private Bounded() {}

  public static void run(Runnable reader) {
    // To load and instrument a class takes memory too, so a run that loaded one proves nothing.
    long classes = CLASSES.getTotalLoadedClassCount();
    for (int run = 1; allocatedBy(reader) > MAX_BYTES; run++) {
      if (classes == CLASSES.getTotalLoadedClassCount() || run == MOST_RUNS) {
        throw new AssertionError("a short input took more than " + (MAX_BYTES >> 20) + " MiB");
      }
      classes = CLASSES.getTotalLoadedClassCount();
    }
  }

  private static long allocatedBy(Runnable reader) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    reader.run();
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }
}
