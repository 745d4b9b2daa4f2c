package dev.tallymark.simulator;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Keeps some of a node's further threads from their tasks, as a long computation would. */
final class BusyThreads {
  private final List<Runnable> putOff = new ArrayList<>();
  private Predicate<String> busy = _ -> false;
  private long leastDelayMillis;

  /** The threads are known by their purposes. Running the result frees them. */
  Runnable occupy(Predicate<String> purposes) {
    busy = purposes;
    return () -> {
      busy = _ -> false;
      putOff.forEach(Runnable::run);
      putOff.clear();
    };
  }

  /** From now on, no task of a further thread runs sooner than this after it was asked for. */
  void slowDown(long millis) {
    leastDelayMillis = millis;
  }

  Host in(Host host) {
    Threads threads =
        (purpose, lane) -> {
          Host thread = host.threads().start(purpose, lane);
          return with(thread, new BusyClock(purpose, thread.clock()), thread.threads());
        };
    return with(host, host.clock(), threads);
  }

  private static Host with(Host host, Clock clock, Threads threads) {
    return new Host(
        host.name(),
        clock,
        host.random(),
        host.network(),
        host.disk(),
        threads,
        host.watchdog(),
        host.trace(),
        host.names());
  }

  private final class BusyClock implements Clock {
    private final String purpose;
    private final Clock clock;

    BusyClock(String purpose, Clock clock) {
      this.purpose = purpose;
      this.clock = clock;
    }

    @Override
    public long wallMillis() {
      return clock.wallMillis();
    }

    @Override
    public long steadyMillis() {
      return clock.steadyMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      clock.after(
          Math.max(millis, leastDelayMillis),
          () -> {
            if (busy.test(purpose)) {
              putOff.add(() -> after(0, task));
            } else {
              task.run();
            }
          });
    }
  }
}
