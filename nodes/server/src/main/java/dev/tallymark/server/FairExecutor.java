package dev.tallymark.server;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Threads that compile for many callers, and take them in turn. However much one caller has queued,
 * another waits for only one task of theirs. For any thread.
 */
public final class FairExecutor {
  /** Well below a node's own, so that a program which fits here fits there. */
  private static final long STACK_BYTES = 2 << 20;

  private final Executor threads;
  private final int maxWaiting;
  private final LinkedHashMap<String, Queue<Runnable>> queues = new LinkedHashMap<>();
  private int waiting;

  /** Beyond {@code maxWaiting}, there is as much room again for callers with nothing queued. */
  public FairExecutor(String name, int threadCount, int maxWaiting) {
    this.maxWaiting = maxWaiting;
    threads =
        Executors.newFixedThreadPool(
            threadCount,
            Thread.ofPlatform().name(name + "-", 0).daemon().stackSize(STACK_BYTES).factory());
  }

  /**
   * Runs the task when it is the caller's turn.
   *
   * @throws RejectedExecutionException if there is no room
   */
  public synchronized void execute(String caller, Runnable task) {
    if (waiting >= (queues.containsKey(caller) ? maxWaiting : 2 * maxWaiting)) {
      throw new RejectedExecutionException();
    }
    waiting++;
    queues.computeIfAbsent(caller, _ -> new ArrayDeque<>()).add(task);
    threads.execute(() -> next().run());
  }

  private synchronized Runnable next() {
    Map.Entry<String, Queue<Runnable>> first = requireNonNull(queues.pollFirstEntry());
    Runnable task = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queues.putLast(first.getKey(), first.getValue());
    }
    waiting--;
    return task;
  }
}
