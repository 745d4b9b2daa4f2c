package dev.tallymark.server;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The poll of one compilation. It ends work that nobody waits for any more. It also ends work that
 * takes far longer than its steps allow, which means that some pass is not charged properly.
 */
public final class CompileGuard implements Runnable {
  private static final long MAX_CPU_SECONDS = 30;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final BooleanSupplier abandoned;
  private final long startNanos = THREADS.getCurrentThreadCpuTime();

  /** It must be made on the thread that compiles. */
  public CompileGuard(BooleanSupplier abandoned) {
    this.abandoned = abandoned;
  }

  @Override
  public void run() {
    if (abandoned.getAsBoolean()) {
      throw new CancellationException();
    }
    long spentNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    if (TimeUnit.NANOSECONDS.toSeconds(spentNanos) >= MAX_CPU_SECONDS) {
      throw new IllegalStateException("a compilation took " + MAX_CPU_SECONDS + " s of one core");
    }
  }
}
