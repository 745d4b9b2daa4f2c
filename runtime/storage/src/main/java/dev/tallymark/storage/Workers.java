package dev.tallymark.storage;

import java.util.Arrays;
import java.util.List;

/**
 * The cores that one state machine may borrow for a phase of its turn. Only that machine's thread
 * calls {@link #run}, and a task never does, but it may {@link #fork}.
 *
 * <p>The tasks of one phase share nothing that any of them changes, unless it is made for that. All
 * that came before a phase is visible to its tasks, and all that they did is visible after it.
 */
public interface Workers {
  /** The caller does every task itself, in order. */
  Workers ALONE = new PooledWorkers(Runnable::run, 1);

  @FunctionalInterface
  interface Task {
    /**
     * @param worker below {@link #count}. No two tasks that run at once have the same, so it can
     *     choose scratch memory. The caller is worker 0.
     */
    void run(int task, int worker);
  }

  @FunctionalInterface
  interface Job<T, R> {
    R apply(T item, int worker);
  }

  /** How many tasks may run at once. It never changes. */
  int count();

  /**
   * Runs the tasks from 0 to {@code tasks - 1}, and returns when all have ended. The first ones
   * tend to start first, so put the long ones there. If one throws, the others may or may not run,
   * and the caller gets the exception once none is running.
   */
  void run(int tasks, Task task);

  /**
   * Runs at most {@link #count} tasks on further threads, while the caller does its {@code own}
   * work, which may have phases. Then it runs {@code endTasks}, which should make them end soon,
   * and waits for those that have begun. The others never do. The tasks have workers' numbers of
   * their own, so they may share no scratch memory with those phases.
   */
  default void runBeside(int tasks, Task task, Runnable own, Runnable endTasks) {
    own.run();
  }

  /**
   * Does some long work that changes nothing which the readers of the caller's tables see. Those
   * must be whole, since they may be read meanwhile.
   */
  default void besideReaders(Runnable work) {
    work.run();
  }

  /**
   * As {@link #run}, within a task, on the workers that are idle. They are numbered anew, from 0
   * for the caller, so they may share no scratch memory with other tasks.
   */
  default void fork(int tasks, Task task) {
    ALONE.run(tasks, task);
  }

  /**
   * Gives a task to a spare thread, which runs it beside the caller's later turns and phases. False
   * if there is none. It may begin late or never, so the caller must be able to do it too.
   */
  default boolean offer(Runnable task) {
    return false;
  }

  /**
   * Into how many tasks some small jobs are best divided.
   *
   * @param perTask so many are worth the waking of a thread
   */
  default int tasksFor(int jobs, int perTask) {
    return Math.ceilDiv(jobs, perTask);
  }

  /** The results are in the order of the items. See {@link #tasksFor}. */
  default <T, R> List<R> map(List<T> items, int perTask, Job<T, R> job) {
    int tasks = tasksFor(items.size(), perTask);
    @SuppressWarnings("unchecked") // The array is seen only as a list.
    R[] results = (R[]) new Object[items.size()];
    run(
        tasks,
        (task, worker) -> {
          int end = (int) ((task + 1L) * results.length / tasks);
          for (int i = (int) ((long) task * results.length / tasks); i < end; i++) {
            results[i] = job.apply(items.get(i), worker);
          }
        });
    return Arrays.asList(results);
  }
}
