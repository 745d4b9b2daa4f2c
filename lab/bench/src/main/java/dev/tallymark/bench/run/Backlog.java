package dev.tallymark.bench.run;

import java.util.ArrayDeque;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a depot's batches and closes during its outage, and then hands them over in order, as fast
 * as the depot takes them. What falls due meanwhile queues behind.
 */
final class Backlog implements Uplink {
  private static final int BATCHES_UNDER_WAY = 6;
  private static final long POLL_NANOS = 100_000;

  private final Gateway gateway;
  private final Totals totals;
  private final Timetable timetable;
  private final Outage outage;
  private final ArrayDeque<Runnable> held = new ArrayDeque<>();
  private long facts;
  private boolean over;

  Backlog(Gateway gateway, Outage outage, Run run) {
    this.gateway = gateway;
    totals = run.totals();
    timetable = run.timetable();
    this.outage = outage;
  }

  @Override
  public void upload(Batch batch) {
    pass(() -> gateway.upload(batch), batch.facts().size());
  }

  @Override
  public void close(long close) {
    pass(() -> gateway.close(close), 0);
  }

  /** Waits for the outage's end, empties the backlog, and says how many facts went through it. */
  long release() throws InterruptedException {
    long end = timetable.endOf(outage);
    Timetable.sleepUntil(end);
    while (sendOne()) {
      while (gateway.unacked() >= BATCHES_UNDER_WAY && Timetable.now() < end + Bench.DRAIN) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
    synchronized (this) {
      return facts;
    }
  }

  private synchronized void pass(Runnable call, int size) {
    if (over || Timetable.now() < timetable.startOf(outage)) {
      call.run();
    } else {
      totals.open().increment();
      held.add(call);
      facts += size;
    }
  }

  private synchronized boolean sendOne() {
    over = held.isEmpty();
    if (!over) {
      held.remove().run();
      totals.open().decrement();
    }
    return !over;
  }
}
