package dev.tallymark.simulator;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The threads of a test that runs many seeds or mutants. {@code -Dsimulator.threads=N} sets them.
 */
final class TestThreads {
  static final int COUNT =
      Integer.getInteger(
          "simulator.threads", Math.min(4, Runtime.getRuntime().availableProcessors()));

  private TestThreads() {}

  static ExecutorService pool() {
    return Executors.newFixedThreadPool(COUNT, Thread.ofPlatform().daemon().factory());
  }
}
