package dev.tallymark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PooledWorkersTest {
  private static final int COUNT = 8;

  @AutoClose private final ExecutorService pool = Executors.newFixedThreadPool(COUNT - 1);
  private final Workers workers = new PooledWorkers(pool, COUNT);

  @Test
  void eachTaskRunsOnceAndHasItsWorkersScratchToItself() {
    for (int tasks = 0; tasks < 2_000; tasks++) {
      int[] runs = new int[tasks];
      long[] scratch = new long[COUNT];
      workers.run(
          tasks,
          (task, worker) -> {
            runs[task]++;
            scratch[worker]++;
          });
      assertThat(runs).doesNotContain(0, 2);
      assertThat(LongStream.of(scratch).sum()).isEqualTo(tasks);
    }
  }

  @Test
  void allWorkersRunAtOnce() {
    var together = new Phaser(COUNT);
    int[] workerOf = new int[COUNT];
    workers.run(
        COUNT,
        (task, worker) -> {
          together.arriveAndAwaitAdvance();
          workerOf[task] = worker;
        });
    assertThat(workerOf).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void phasesInQuickSuccessionEachGetAllWorkers() {
    for (int phase = 0; phase < 200; phase++) {
      allWorkersRunAtOnce();
    }
  }

  @Test
  void recruitsThatWaitInABusyPoolKeepNothingOfTheirPhase() {
    var queued = new ArrayList<Runnable>();
    WeakReference<int[]> batch = runPhase(new PooledWorkers(queued::add, COUNT));
    for (int tries = 0; tries < 100 && !batch.refersTo(null); tries++) {
      System.gc();
    }
    assertThat(batch.refersTo(null)).isTrue();
    assertThat(queued).isNotEmpty();
  }

  private static WeakReference<int[]> runPhase(Workers busy) {
    int[] batch = new int[COUNT];
    busy.run(COUNT, (task, _) -> batch[task]++);
    return new WeakReference<>(batch);
  }

  @Test
  void theCallerDoesNotWaitForABusyPool() {
    var queued = new ArrayList<Runnable>();
    var done = new ArrayList<Integer>();
    new PooledWorkers(queued::add, COUNT).run(3, (task, _) -> done.add(task));
    queued.forEach(Runnable::run);
    assertThat(done).containsExactly(0, 1, 2);
  }

  @Test
  void aSingleTaskWakesNoThread() {
    var queued = new ArrayList<Runnable>();
    new PooledWorkers(queued::add, COUNT).run(1, (_, _) -> {});
    assertThat(queued).isEmpty();
  }

  @Test
  void aFailureReachesTheCallerOnceNoTaskIsRunning() {
    var together = new Phaser(COUNT);
    var finished = new AtomicInteger();
    Workers.Task task =
        (_, worker) -> {
          together.arriveAndAwaitAdvance();
          if (worker == 1) {
            throw new StackOverflowError();
          }
          LockSupport.parkNanos(worker * 3_000_000L);
          finished.incrementAndGet();
        };
    assertThatThrownBy(() -> workers.run(COUNT, task)).isInstanceOf(StackOverflowError.class);
    assertThat(finished).hasValue(COUNT - 1);
  }
}
