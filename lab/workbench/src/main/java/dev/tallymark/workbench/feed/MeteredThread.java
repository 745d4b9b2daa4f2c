package dev.tallymark.workbench.feed;

import dev.tallymark.node.Clock;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A state machine's thread, in real time, that can tell how much CPU it has used. */
final class MeteredThread implements Clock {
  private final ScheduledExecutorService tasks;

  MeteredThread(String name) {
    tasks =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(name).daemon().factory());
  }

  long cpuNanos() {
    return call(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  <T> T call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, tasks).join();
  }

  void run(Runnable task) {
    CompletableFuture.runAsync(task, tasks).join();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long steadyMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void after(long millis, Runnable task) {
    var _ = tasks.schedule(() -> runOrExit(task), millis, TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("SystemExitOutsideMain") // The measurement would otherwise wait for ever.
  private static void runOrExit(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error thrown) {
      Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), thrown);
      System.exit(1);
    }
  }
}
