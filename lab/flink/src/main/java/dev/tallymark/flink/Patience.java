package dev.tallymark.flink;

import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Waits for something that is starting, and may refuse connections until then. */
final class Patience {
  private static final long NANOS = TimeUnit.SECONDS.toNanos(180);

  private Patience() {}

  static void until(String what, Callable<Boolean> ready) throws InterruptedException {
    long began = System.nanoTime();
    Exception last = null;
    while (System.nanoTime() - began < NANOS) {
      try {
        if (ready.call()) {
          return;
        }
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        last = e;
      }
      Thread.sleep(50);
    }
    throw new IllegalStateException("gave up waiting for " + what, last);
  }
}
