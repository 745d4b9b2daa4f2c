package dev.tallymark.bench.eval;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Adds up the real time that simulated nodes spend on their further threads, by purpose. */
final class ThreadTimes {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Map<String, Long> nanosByThread = new HashMap<>();
  private final LongSupplier nanos;

  private final Predicate<String> takesTime;

  /** A thread that {@code takesTime} is busy in virtual time too, for as long as each task took. */
  ThreadTimes(LongSupplier nanos, Predicate<String> takesTime) {
    this.takesTime = takesTime;
    this.nanos = nanos;
  }

  double millisOf(String purpose) {
    return nanosByThread.getOrDefault(purpose, 0L) / 1e6;
  }

  void clear() {
    nanosByThread.clear();
  }

  Host timed(Host node) {
    return new Host(
        node.name(),
        node.clock(),
        node.random(),
        node.network(),
        node.disk(),
        (purpose, lane) -> {
          Host own = node.threads().start(purpose, lane);
          var clock = new TimedClock(own.clock(), purpose);
          return new Host(
              own.name(), clock, own.random(), own.network(), own.disk(), own.threads());
        });
  }

  private final class TimedClock implements Clock {
    private final Clock clock;
    private final String thread;
    private final Queue<Runnable> ready = new ArrayDeque<>();
    private boolean isBusy;
    private OptionalLong runningSince = OptionalLong.empty();

    /** How far it is ahead of virtual time. */
    private long aheadNanos;

    TimedClock(Clock clock, String thread) {
      this.clock = clock;
      this.thread = thread;
    }

    @Override
    public long wallMillis() {
      return clock.wallMillis();
    }

    @Override
    public long steadyMillis() {
      return clock.steadyMillis() + aheadMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      // The tasks of another thread keep their order, however far ahead this one is.
      clock.after(
          millis + (runningSince.isPresent() ? aheadMillis() : 0),
          () -> {
            ready.add(task);
            runReady();
          });
    }

    private long aheadMillis() {
      long running = runningSince.isPresent() ? nanos.getAsLong() - runningSince.getAsLong() : 0;
      return (aheadNanos + running) / NANOS_PER_MILLI;
    }

    private void runReady() {
      while (!isBusy && ready.poll() instanceof Runnable task) {
        long start = nanos.getAsLong();
        runningSince = takesTime.test(thread) ? OptionalLong.of(start) : OptionalLong.empty();
        task.run();
        long took = nanos.getAsLong() - start;
        nanosByThread.merge(thread, took, Long::sum);
        aheadNanos += runningSince.isPresent() ? took : 0;
        runningSince = OptionalLong.empty();
        isBusy = aheadMillis() > 0;
        if (isBusy) {
          clock.after(aheadMillis(), this::resume);
        }
      }
    }

    private void resume() {
      aheadNanos %= NANOS_PER_MILLI;
      isBusy = false;
      runReady();
    }
  }
}
