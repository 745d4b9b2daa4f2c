package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.Mark;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The threads on which one lane reads old entries of the log. A large depot uses its idle cores
 * that way, and no depot keeps its live programs waiting. The methods are for the lane's thread.
 */
final class HistoryWorkers {

  private static final int FEWEST_THREADS = 1;
  private static final int MOST_THREADS = 6;
  private static final long FACTS_A_THREAD = 4_000_000;

  /** Those of the machine. A small depot's JVM is told that it has one. */
  private static final int CORES =
      Integer.getInteger("tallymark.cores", Runtime.getRuntime().availableProcessors());

  /** For the node's first thread, and the lane's own. */
  private static final int RESERVED_CORES = 2;

  /** About ten milliseconds, after which a worker turns to another job that is awaited. */
  private static final long WORK_A_SLICE = 100_000;

  /** Some work on a stretch of the log. Until it is finished, only its worker touches its state. */
  abstract static class Job {
    private volatile boolean awaited;
    private volatile boolean cancelled;
    private boolean finished;

    /** On the worker's thread. Works until the fuel runs out, and says whether it is complete. */
    abstract boolean proceed(int worker, Host host, CommittedLog log, Fuel fuel);

    /** On the lane's thread, once it is complete. */
    void finish() {}

    /** From now on it goes before the jobs that only read ahead. */
    final void await() {
      awaited = true;
    }

    final boolean isFinished() {
      return finished;
    }

    final void cancel() {
      cancelled = true;
    }
  }

  private record Assignment(Job job, CommittedLog log) {}

  private final Clock priority;
  private final CommittedLog log;
  private final List<Worker> workers;
  private final Runnable finished;
  private long countedAt = -1;
  private int count;

  /** {@code finished} is run after each job. */
  HistoryWorkers(Clock priority, List<Host> threads, CommittedLog log, Runnable finished) {
    this.priority = priority;
    this.log = log;
    this.finished = finished;
    workers =
        IntStream.range(0, threads.size()).mapToObj(n -> new Worker(n, threads.get(n))).toList();
  }

  /** For the node's first thread. A thread costs nothing until it is given a job. */
  static List<Host> startThreads(Host first, Priority priority) {
    return IntStream.range(0, MOST_THREADS)
        .mapToObj(_ -> first.threads().start("history-" + priority.word(), priority))
        .toList();
  }

  /** How many are in use. That grows with the log. */
  private int count() {
    if (countedAt != log.length()) {
      countedAt = log.length();
      count = countAnew();
    }
    return count;
  }

  private int countAnew() {
    long facts = log.prefix(log.length()).marks().stream().mapToLong(Mark::count).sum();
    int cores = CORES - RESERVED_CORES;
    return Math.clamp(
        Math.max(FEWEST_THREADS, Math.min(facts / FACTS_A_THREAD, cores)), 1, workers.size());
  }

  /** How many jobs one reader should have under way, so that no worker is idle. */
  int lookahead() {
    return 2 * count();
  }

  void submit(Job job) {
    Worker idlest =
        workers.stream()
            .limit(count())
            .min(Comparator.comparingInt(worker -> worker.assigned.size()))
            .orElseThrow();
    idlest.assigned.add(job);
    var assignment = new Assignment(job, log.forOtherThread());
    idlest.host.clock().after(0, () -> idlest.add(assignment));
  }

  /** None of the jobs that are under way will finish. */
  void cancelAll() {
    workers.forEach(worker -> worker.assigned.forEach(Job::cancel));
  }

  private final class Worker {
    final int number;
    final Host host;

    /** Touched on the lane's thread only. */
    final Set<Job> assigned = new LinkedHashSet<>();

    /** Touched on the worker's thread only. */
    private final Deque<Assignment> queue = new ArrayDeque<>();

    Worker(int number, Host host) {
      this.number = number;
      this.host = host;
    }

    void add(Assignment assignment) {
      queue.add(assignment);
      if (queue.size() == 1) {
        host.clock().after(0, this::work);
      }
    }

    private void work() {
      Assignment next =
          queue.stream().filter(one -> one.job.awaited).findFirst().orElse(queue.getFirst());
      if (proceed(next)) {
        queue.remove(next);
      } else if (next.job.awaited) {
        queue.remove(next);
        queue.add(next);
      }
      if (!queue.isEmpty()) {
        host.clock().after(0, this::work);
      }
    }

    /** Says whether the job is over. */
    private boolean proceed(Assignment assignment) {
      Job job = assignment.job;
      try {
        if (!job.cancelled
            && !job.proceed(number, host, assignment.log, new Fuel(WORK_A_SLICE, host.clock()))) {
          return false;
        }
        handBack(job, () -> finish(job));
      } catch (RuntimeException failure) {
        // Entries may have expired, or this member may no longer lead. Only the lane can tell.
        handBack(
            job,
            () -> {
              throw failure;
            });
      }
      return true;
    }

    private void handBack(Job job, Runnable unlessCancelled) {
      priority.after(
          0,
          () -> {
            assigned.remove(job);
            if (!job.cancelled) {
              unlessCancelled.run();
            }
          });
    }

    private void finish(Job job) {
      job.finished = true;
      job.finish();
      finished.run();
    }
  }
}
