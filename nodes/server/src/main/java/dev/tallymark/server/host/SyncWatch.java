package dev.tallymark.server.host;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk.Failure;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a node's syncs, and fails its disk when one does not return. A node that answers its peers
 * but can store nothing would otherwise keep its place, and its spare would stay idle.
 */
final class SyncWatch implements Executor {
  /** Looks are counted instead of time, so that a process that was paused blames nobody. */
  private static final int LOOKS = 4;

  private final Executor diskThread;

  /** Rises as each sync begins and as it ends, so it is odd while one is under way. */
  private final AtomicLong edges = new AtomicLong();

  private final long usualPatienceMillis;

  /** It doubles with each alarm, so that a disk which is merely that slow still gets work done. */
  private long patienceMillis;

  private long lastAlarmMillis;

  SyncWatch(Executor diskThread, long patienceMillis) {
    this.diskThread = diskThread;
    this.patienceMillis = patienceMillis;
    usualPatienceMillis = patienceMillis;
  }

  @Override
  public void execute(Runnable sync) {
    diskThread.execute(
        () -> {
          edges.incrementAndGet();
          try {
            sync.run();
          } finally {
            edges.incrementAndGet();
          }
        });
  }

  /** For as long as the clock's timers run. The failure is thrown in one of them. */
  void watch(Clock clock) {
    look(clock, 0, 0);
  }

  private void look(Clock clock, long before, int looksStuck) {
    long now = edges.get();
    int stuck = now % 2 == 1 && now == before ? looksStuck + 1 : 0;
    if (stuck >= LOOKS) {
      long waited = patienceMillis;
      patienceMillis *= 2;
      lastAlarmMillis = clock.steadyMillis();
      throw new Failure(Failure.Kind.FULL, "a sync has not returned for %d ms".formatted(waited));
    }
    if (stuck == 0 && clock.steadyMillis() - lastAlarmMillis > 10 * patienceMillis) {
      patienceMillis = usualPatienceMillis;
    }
    clock.after(patienceMillis / LOOKS, () -> look(clock, now, stuck));
  }
}
