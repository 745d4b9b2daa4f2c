package dev.tallymark.storage;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Workers on the threads of a pool, which several callers may share. The caller takes tasks too,
 * and waits only for those that another thread has begun. So a pool that is busy, or slow to wake,
 * costs it no time.
 */
public final class PooledWorkers implements Workers {
  /** Each worker that finds tasks left calls so many more, so a short phase wakes few threads. */
  private static final int RECRUITS = 2;

  private final Executor pool;
  private final Executor beside;
  private final int count;

  /** {@code count} includes the caller. */
  public PooledWorkers(Executor pool, int count) {
    this(pool, _ -> {}, count);
  }

  /** {@link #runBeside} has threads of its own, so that it takes none from the caller's phases. */
  public PooledWorkers(Executor pool, Executor beside, int count) {
    this.pool = pool;
    this.beside = beside;
    this.count = count;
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

  @Override
  public void runBeside(int tasks, Task task, Runnable own, Runnable endTasks) {
    var mayBegin = new Semaphore(tasks);
    var ended = new Semaphore(0);
    var failure = new AtomicReference<@Nullable Runnable>();
    try {
      for (int i = 0; i < tasks; i++) {
        int number = i;
        beside.execute(
            () -> {
              if (mayBegin.tryAcquire()) {
                try {
                  task.run(number, number);
                } catch (RuntimeException | Error thrown) {
                  failure.set(
                      () -> {
                        throw thrown;
                      });
                } finally {
                  ended.release();
                }
              }
            });
      }
      own.run();
    } finally {
      int begun = tasks - mayBegin.drainPermits();
      endTasks.run();
      ended.acquireUninterruptibly(begun);
    }
    if (failure.get() instanceof Runnable rethrow) {
      rethrow.run();
    }
  }

  @Override
  public void fork(int tasks, Task task) {
    run(tasks, task);
  }

  @Override
  public boolean offer(Runnable task) {
    if (count > 1) {
      pool.execute(task);
    }
    return count > 1;
  }

  private final class Phase {
    private final int tasks;

    /** Dropped at the end: recruits may wait behind a long merge, and must not keep its data. */
    private Task task;

    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger ended = new AtomicInteger();
    private final Semaphore allEnded = new Semaphore(0);
    private final AtomicReference<@Nullable Runnable> failure = new AtomicReference<>();

    Phase(int tasks, Task task) {
      this.tasks = tasks;
      this.task = task;
    }

    void complete() {
      work(0);
      allEnded.acquireUninterruptibly();
      task = (_, _) -> {};
      if (failure.get() instanceof Runnable rethrow) {
        rethrow.run();
      }
    }

    private void work(int worker) {
      int done = 0;
      for (int next = begun.getAndIncrement(); next < tasks; next = begun.getAndIncrement()) {
        try {
          if (done++ == 0) {
            recruit(worker, tasks - next - 1);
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
      if (done > 0 && ended.addAndGet(done) == tasks) {
        allEnded.release();
      }
    }

    private void recruit(int by, int tasksLeft) {
      int first = RECRUITS * by + 1;
      for (int i = first; i < Math.min(count, first + Math.min(RECRUITS, tasksLeft)); i++) {
        int worker = i;
        pool.execute(() -> work(worker));
      }
    }
  }
}
