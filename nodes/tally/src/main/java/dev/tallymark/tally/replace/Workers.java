package dev.tallymark.tally.replace;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A few threads for long work, such as compiling thousands of programs, so that it delays nothing.
 */
public final class Workers {
  private static final int THREADS = 4;

  private final Host host;
  private final String purpose;
  private final List<Clock> threads = new ArrayList<>();
  private int jobsUnderWay;
  private int nextThread;

  public Workers(Host host, String purpose) {
    this.host = host;
    this.purpose = purpose;
  }

  /** Calls back on the node's thread, with the results in order. */
  public <T, R> void map(List<T> items, Function<T, R> work, Consumer<List<R>> done) {
    int wanted = Math.clamp(items.size(), 1, THREADS);
    jobsUnderWay++;
    while (threads.size() < Math.min(Math.max(wanted, jobsUnderWay), THREADS)) {
      threads.add(host.threads().start(purpose + "-" + threads.size(), Priority.NORMAL).clock());
    }
    var job = new Job<>(items, work, done, wanted);
    for (int i = 0; i < wanted; i++) {
      nextThread = (nextThread + 1) % threads.size();
      Clock thread = threads.get(nextThread);
      thread.after(0, () -> job.step(thread));
    }
  }

  private final class Job<T, R> {
    private final List<T> items;
    private final Function<T, R> work;
    private final Consumer<List<R>> done;
    private final Map<Integer, R> results = new ConcurrentSkipListMap<>();
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger busy;

    Job(List<T> items, Function<T, R> work, Consumer<List<R>> done, int threads) {
      this.items = items;
      this.work = work;
      this.done = done;
      busy = new AtomicInteger(threads);
    }

    /** One item at a time, so that a small job need not wait for a large one. */
    void step(Clock thread) {
      int index = next.getAndIncrement();
      if (index < items.size()) {
        results.put(index, work.apply(items.get(index)));
        thread.after(0, () -> step(thread));
      } else if (busy.decrementAndGet() == 0) {
        host.clock().after(0, this::finish);
      }
    }

    private void finish() {
      jobsUnderWay--;
      done.accept(List.copyOf(results.values()));
    }
  }
}
