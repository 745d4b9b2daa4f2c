package dev.tallymark.server.host;

import dev.tallymark.node.fleet.Priority;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.Workers;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Two pools of threads for each lane, with that lane's priority. A thread starts when it is first
 * needed, and ends when it has long been idle. No task outlasts its caller, so the pools need not
 * end with a node's life.
 */
final class WorkerPools {
  /**
   * A program is weighed after a step, and one step may hold several copies of the longest symbol.
   * So the heap must have room for that on every worker at once.
   */
  private static final long HEAP_BYTES_A_WORKER = 512 << 20;

  private final int cores =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_WORKER,
          1,
          Runtime.getRuntime().availableProcessors());
  private final Map<Priority, Workers> byLane = new EnumMap<>(Priority.class);

  Workers of(Priority priority) {
    return cores == 1 ? Workers.ALONE : byLane.computeIfAbsent(priority, this::create);
  }

  private Workers create(Priority priority) {
    return new PooledWorkers(poolOf(priority), poolOf(priority), cores);
  }

  private ForkJoinPool poolOf(Priority priority) {
    return new ForkJoinPool(cores - 1, pool -> threadOf(pool, priority), null, true);
  }

  @SuppressWarnings("ThreadPriorityCheck") // See ThreadPriorities.
  private static ForkJoinWorkerThread threadOf(ForkJoinPool pool, Priority priority) {
    var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("work-" + priority.word());
    thread.setPriority(ThreadPriorities.of(priority));
    return thread;
  }
}
