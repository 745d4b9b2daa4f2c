package dev.tallymark.simulator;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Many seeds, each on one thread, summed up. */
public final class Campaign {
  private static final int FAILURES_KEPT = 1_000;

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
    var campaign = new Campaign();
    var next = new AtomicLong();
    Runnable worker =
        () -> {
          for (long i = next.getAndIncrement(); i < seeds; i = next.getAndIncrement()) {
            campaign.add(Simulation.run(firstSeed + i, depots, _ -> {}), each);
          }
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Object> done :
          pool.invokeAll(Collections.nCopies(threads, Executors.callable(worker)))) {
        done.get();
      }
    } catch (ExecutionException broken) {
      throw new IllegalStateException("the simulator itself failed", broken.getCause());
    }
    return campaign;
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
