package dev.tallymark.workbench.window;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Times stretches of work. The clock also counts collections of garbage, and other processes. */
final class Slices {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private long cpuFrom;
  private long clockFrom;
  private long cpu;
  private long longestCpu;
  private long longestClock;

  void start() {
    clockFrom = System.nanoTime();
    cpuFrom = THREADS.getCurrentThreadCpuTime();
  }

  void stop() {
    long spent = THREADS.getCurrentThreadCpuTime() - cpuFrom;
    cpu += spent;
    longestCpu = Math.max(longestCpu, spent);
    longestClock = Math.max(longestClock, System.nanoTime() - clockFrom);
  }

  double longestMillis() {
    return longestCpu / 1e6;
  }

  String describe(long items) {
    return "%,d ns each; longest slice %.1f ms of CPU, %.1f ms by the clock"
        .formatted(cpu / items, longestCpu / 1e6, longestClock / 1e6);
  }
}
