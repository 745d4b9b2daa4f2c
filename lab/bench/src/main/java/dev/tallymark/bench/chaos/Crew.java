package dev.tallymark.bench.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Jobs that run beside the traffic. One that fails leaves a complaint in the record. */
final class Crew implements AutoCloseable {
  @FunctionalInterface
  interface Job {
    void run() throws IOException, InterruptedException;
  }

  private final Logbook logbook;
  private final List<Thread> threads = new ArrayList<>();

  Crew(Logbook logbook) {
    this.logbook = logbook;
  }

  void start(String name, Job job) {
    threads.add(
        Thread.ofVirtual()
            .start(
                () -> {
                  try {
                    job.run();
                  } catch (IOException | RuntimeException e) {
                    logbook.complain(name + " failed: " + e);
                  } catch (InterruptedException _) {
                    // The crew was closed.
                  }
                }));
  }

  void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    threads.forEach(Crew::stop);
  }

  static void stop(Thread thread) {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether the condition came to hold in time. */
  static boolean await(Duration limit, BooleanSupplier condition) throws InterruptedException {
    long began = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - began > limit.toNanos()) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }
}
