package dev.tallymark.simulator;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Many seeds, each on one thread, summed up. */
public final class Campaign {
  private static final int FAILURES_KEPT = 1_000;
  private static final int MOST_SLOWDOWN = 5;

  // A seed usually takes 0.15 s, and one of 1,000 depots a minute.
  private static final Duration TIME_A_SEED = Duration.ofMinutes(2);
  private static final Duration TIME_A_DEPOT = Duration.ofSeconds(1);

  private final SortedMap<String, Long> fired = new TreeMap<>();
  private final SortedMap<String, Long> seen = new TreeMap<>();
  private final NavigableMap<Long, Report> failures = new TreeMap<>();
  private long passed;
  private long failed;

  private Campaign() {}

  /** {@code each} is called for one report at a time, in no fixed order. */
  public static Campaign run(
      long firstSeed, long seeds, OptionalInt depots, int threads, Consumer<Report> each)
      throws InterruptedException {
    Duration limit = TIME_A_SEED.plus(TIME_A_DEPOT.multipliedBy(depots.orElse(0)));
    return run(firstSeed, seeds, depots, threads, limit, each);
  }

  static Campaign run(
      long firstSeed,
      long seeds,
      OptionalInt depots,
      int threads,
      Duration limit,
      Consumer<Report> each)
      throws InterruptedException {
    var campaign = new Campaign();
    var next = new AtomicLong();
    Callable<Object> worker =
        () -> {
          for (long i = next.getAndIncrement(); i < seeds; i = next.getAndIncrement()) {
            campaign.add(runWithin(limit, firstSeed + i, depots), each);
          }
          return campaign;
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Object> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
        done.get();
      }
    } catch (ExecutionException broken) {
      throw new IllegalStateException("the simulator itself failed", broken.getCause());
    }
    return campaign;
  }

  /** A seed can be stuck inside one step, so it gets a thread that can be left behind. */
  private static Report runWithin(Duration limit, long seed, OptionalInt depots)
      throws InterruptedException, ExecutionException {
    var run = new FutureTask<>(() -> Simulation.run(seed, depots, _ -> {}));
    Thread thread = Thread.ofPlatform().name("seed-" + seed).daemon().start(run);
    try {
      return await(run, thread, limit);
    } catch (TimeoutException _) {
      StackTraceElement[] stack = thread.getStackTrace();
      var overdue =
          new TimeoutException(
              "still running after %d s, at %s"
                  .formatted(limit.toSeconds(), Arrays.stream(stack).limit(3).toList()));
      overdue.setStackTrace(stack);
      return Simulation.givenUp(seed, depots, overdue);
    } finally {
      run.cancel(true);
    }
  }

  /** The limit is on the thread's own time, so that a busy machine does not look like a hang. */
  private static Report await(Future<Report> run, Thread thread, Duration limit)
      throws InterruptedException, ExecutionException, TimeoutException {
    long usedNanos = 0;
    long deadline = System.nanoTime() + MOST_SLOWDOWN * limit.toNanos();
    while (true) {
      try {
        return run.get(limit.toNanos() - usedNanos, TimeUnit.NANOSECONDS);
      } catch (TimeoutException overdue) {
        long before = usedNanos;
        usedNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        if (usedNanos <= before || usedNanos >= limit.toNanos() || System.nanoTime() > deadline) {
          throw overdue;
        }
      }
    }
  }

  /** The failures with the lowest seeds. */
  public List<Report> failures() {
    return List.copyOf(failures.values());
  }

  public SortedMap<String, Long> fired() {
    return fired;
  }

  public SortedMap<String, Long> seen() {
    return seen;
  }

  public String summary() {
    return "%d seeds passed, %d failed%n%nFaults that fired%n%s%nWhat happened%n%s"
        .formatted(passed, failed, table(fired), table(seen));
  }

  private static String table(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(count -> String.format(Locale.ROOT, "%,15d  %s%n", count.getValue(), count.getKey()))
        .collect(Collectors.joining());
  }

  private synchronized void add(Report report, Consumer<Report> each) {
    report.fired().forEach((fault, count) -> fired.merge(fault, count, Long::sum));
    report.seen().forEach((what, count) -> seen.merge(what, count, Long::sum));
    if (report.failure().isEmpty()) {
      passed++;
    } else {
      failed++;
      failures.put(report.seed(), report);
      if (failures.size() > FAILURES_KEPT) {
        failures.pollLastEntry();
      }
    }
    each.accept(report);
  }
}
