package dev.tallymark.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Workers on the threads of a pool, which several callers may share. The caller takes tasks too,
 * and waits only for those that another thread has begun. So a pool that is busy, or slow to wake,
 * costs it no time.
 *
 * <p>Waking a thread can take as long as a phase. So one that has been busy stays awake for the
 * next, for at most a third as long as it has worked, and lets any other thread go first.
 */
public final class PooledWorkers implements Workers {
  /** Each worker that finds tasks left calls so many more, so a short phase wakes few threads. */
  private static final int RECRUITS = 2;

  private static final int WORK_PER_WAIT = 3;
  private static final long SHORTEST_WAIT_NANOS = 100_000;
  private static final long LONGEST_WAIT_NANOS = 3_000_000;

  private final Executor pool;
  private final int count;
  private final LongSupplier nanos;

  /** The phases that may have tasks left, oldest first. */
  private final Queue<Phase> open = new ConcurrentLinkedQueue<>();

  /** The pool's threads that have been called, and have not gone back. */
  private final AtomicInteger helpers = new AtomicInteger();

  /** Those of them that are in no phase. */
  private final AtomicInteger idle = new AtomicInteger();

  /** {@code count} includes the caller. No thread stays awake. */
  public PooledWorkers(Executor pool, int count) {
    this(pool, count, () -> 0);
  }

  public PooledWorkers(Executor pool, int count, LongSupplier nanos) {
    this.pool = pool;
    this.count = count;
    this.nanos = nanos;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void run(int tasks, Task task) {
    if (tasks > 1 && count > 1) {
      new Phase(tasks, task).complete();
      return;
    }
    for (int i = 0; i < tasks; i++) {
      task.run(i, 0);
    }
  }

  private void recruit(int tasksLeft) {
    for (int i = 0; i < RECRUITS && idle.get() < tasksLeft; i++) {
      if (helpers.getAndUpdate(called -> Math.min(count - 1, called + 1)) < count - 1) {
        idle.incrementAndGet();
        pool.execute(this::help);
      }
    }
  }

  private void help() {
    long credit = 0;
    do {
      long start = nanos.getAsLong();
      if (open.peek() instanceof Phase phase) {
        idle.decrementAndGet();
        phase.work(phase.joined.incrementAndGet());
        idle.incrementAndGet();
      }
      credit = Math.min(LONGEST_WAIT_NANOS, credit + (nanos.getAsLong() - start) / WORK_PER_WAIT);
      credit -= stayAwake(credit, open::isEmpty);
    } while (!open.isEmpty());
    idle.decrementAndGet();
    helpers.decrementAndGet();
    // A phase that has just begun may have counted on this thread.
    recruit(open.isEmpty() ? 0 : count);
  }

  /** Returns for how long it did. */
  @SuppressWarnings("ThreadPriorityCheck") // Nothing depends on the yield but others' speed.
  private long stayAwake(long mostNanos, BooleanSupplier waits) {
    long start = nanos.getAsLong();
    long waited = 0;
    while (mostNanos >= SHORTEST_WAIT_NANOS && waited < mostNanos && waits.getAsBoolean()) {
      Thread.yield();
      waited = nanos.getAsLong() - start;
    }
    return Math.min(waited, mostNanos);
  }

  private final class Phase {
    private final int tasks;
    private final Task task;
    private final AtomicInteger joined = new AtomicInteger();
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger ended = new AtomicInteger();
    private final Semaphore allEnded = new Semaphore(0);
    private final AtomicReference<@Nullable Runnable> failure = new AtomicReference<>();

    Phase(int tasks, Task task) {
      this.tasks = tasks;
      this.task = task;
    }

    void complete() {
      long start = nanos.getAsLong();
      open.add(this);
      work(0);
      long credit = Math.min(LONGEST_WAIT_NANOS, (nanos.getAsLong() - start) / WORK_PER_WAIT);
      var _ = stayAwake(credit, () -> allEnded.availablePermits() == 0);
      allEnded.acquireUninterruptibly();
      if (failure.get() instanceof Runnable rethrow) {
        rethrow.run();
      }
    }

    /** A helper leaves only when no task is left, so those that get one have the lowest numbers. */
    private void work(int worker) {
      int done = 0;
      for (int next = begun.getAndIncrement(); next < tasks; next = begun.getAndIncrement()) {
        try {
          if (done++ == 0) {
            recruit(tasks - next - 1);
          }
          task.run(next, worker);
        } catch (RuntimeException | Error thrown) {
          failure.compareAndSet(
              null,
              () -> {
                throw thrown;
              });
        }
      }
      open.remove(this);
      if (done > 0 && ended.addAndGet(done) == tasks) {
        allEnded.release();
      }
    }
  }
}
