package dev.tallymark.fakes;

import dev.tallymark.seal.Invariant;
import dev.tallymark.storage.Workers;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs the tasks of a phase one at a time. A seed decides their order, and their workers. */
public final class FakeWorkers implements Workers {
  private static final int[] COUNTS = {1, 2, 3, 8};

  private final int count;
  private final SplittableRandom random;
  private final boolean forksArePhases;
  private boolean running;

  /** The seed also decides how many there are. */
  public FakeWorkers(long seed) {
    this(seed, COUNTS[new SplittableRandom(seed).nextInt(COUNTS.length)]);
  }

  public FakeWorkers(long seed, int count) {
    this.count = count;
    forksArePhases = (seed & 3) == 3;
    random = new SplittableRandom(seed);
  }

  @Override
  public int count() {
    return count;
  }

  /** Simulated fleets are small, so each job is a task. */
  @Override
  public int tasksFor(int jobs, int perTask) {
    return jobs;
  }

  /** A spare thread is done at once, but its owner hears of that only when it next asks. */
  @Override
  public boolean offer(Runnable task) {
    boolean hasSpareThread = count > 2;
    if (hasSpareThread) {
      task.run();
    }
    return hasSpareThread;
  }

  /** The tasks end by themselves, before the caller's own work begins. */
  @Override
  public void runBeside(int tasks, Task task, Runnable own, Runnable endTasks) {
    run(random.nextInt(tasks + 1), task);
    try {
      runMeanwhile(own);
    } finally {
      endTasks.run();
    }
  }

  /** The check for races knows this method, and holds its accesses against the last phase's. */
  private static void runMeanwhile(Runnable own) {
    own.run();
  }

  /**
   * With one seed in four it is a phase. The check for races then takes the rest of the caller's
   * phase for another, and so sees less of that.
   */
  @Override
  public void fork(int tasks, Task task) {
    if (!forksArePhases) {
      IntStream.range(0, tasks).forEach(number -> task.run(number, 0));
      return;
    }
    boolean wasRunning = running;
    running = false;
    try {
      run(tasks, task);
      run(0, task);
    } finally {
      running = wasRunning;
    }
  }

  @Override
  public void run(int tasks, Task task) {
    Invariant.check(!running, "a task starts no phase");
    running = true;
    try {
      int[] waiting = IntStream.range(0, tasks).toArray();
      for (int left = tasks; left > 0; left--) {
        int place = random.nextInt(left);
        int next = waiting[place];
        waiting[place] = waiting[left - 1];
        task.run(next, tasks == 1 ? 0 : random.nextInt(count));
      }
    } finally {
      running = false;
    }
  }
}
