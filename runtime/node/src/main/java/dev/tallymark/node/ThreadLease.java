package dev.tallymark.node;

import dev.tallymark.node.fleet.Priority;
import dev.tallymark.storage.Workers;
import java.util.ArrayList;
import java.util.List;

/**
 * The threads of one generation of shards. Threads end only with their node, so the next generation
 * uses these again, and a node never has more than two generations need.
 */
public final class ThreadLease implements Threads {
  /** The threads that no generation uses. For the node's first thread. */
  public static final class Spares {
    private final Threads source;
    private final List<Leased> idle = new ArrayList<>();

    public Spares(Threads source) {
      this.source = source;
    }

    public ThreadLease lease() {
      return new ThreadLease(this);
    }
  }

  private record Leased(String purpose, Host thread) {}

  private final Spares spares;
  private final List<Leased> held = new ArrayList<>();
  private volatile boolean ended;

  private ThreadLease(Spares spares) {
    this.spares = spares;
  }

  @Override
  public Host start(String purpose, Priority priority) {
    Leased leased =
        spares.idle.stream()
            .filter(one -> one.purpose.equals(purpose))
            .findFirst()
            .orElseGet(() -> new Leased(purpose, spares.source.start(purpose, priority)));
    spares.idle.remove(leased);
    held.add(leased);
    return leased.thread;
  }

  @Override
  public Workers workers() {
    return spares.source.workers();
  }

  /** The same host, whose clock runs no task after the {@link #end}. */
  public Host whileItLasts(Host host) {
    Clock clock = host.clock();
    return host.withClock(
        new Clock() {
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
            clock.after(millis, () -> run(task));
          }

          @Override
          public Timer timer(long millis, Runnable task) {
            return clock.timer(millis, () -> run(task));
          }
        });
  }

  private void run(Runnable task) {
    if (!ended) {
      task.run();
    }
  }

  public void end() {
    ended = true;
    spares.idle.addAll(held);
    held.clear();
  }
}
