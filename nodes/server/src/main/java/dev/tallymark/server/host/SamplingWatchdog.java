package dev.tallymark.server.host;

import com.sun.management.ThreadMXBean;
import dev.tallymark.node.Watchdog;
import dev.tallymark.seal.Invariant;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at the steps under way ten times a second, from a thread of its own, and at what each has
 * allocated when it ends. When one has used too much, the verdict is written at once, while the
 * node still lives. So a step costs no I/O, and nothing is inferred from a death.
 *
 * <p>It goes by the processor time and the allocation of the step's own thread. Neither grows while
 * the process is paused, collects garbage, waits for its disk or runs another program.
 */
public final class SamplingWatchdog implements Watchdog {
  /**
   * @param cpuMillis of one step, for a verdict
   * @param haltCpuMillis of one step, for ending the node, which is the only way to end the step
   * @param allocatedBytes of one step, for a verdict
   */
  public record Limits(long cpuMillis, long haltCpuMillis, long allocatedBytes) {
    /** Twice what the longest step that the engine allows may allocate, garbage included. */
    private static final long LEAST_BYTES = 128 << 20;

    private static final long BYTES_PER_STATIC_ROW = 256;

    /** An engine loads its static relations in one step. */
    public static Limits usual(long staticRows) {
      long share = Math.max(LEAST_BYTES, Runtime.getRuntime().maxMemory() / 3);
      return new Limits(20_000, 60_000, share + staticRows * BYTES_PER_STATIC_ROW);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(SamplingWatchdog.class);
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STATE_BYTES_PER_MILLI = 20_000;
  private static final long ALLOCATED_PER_STATE_BYTE = 2;
  private static final String DEFECT =
      "; this is a defect in Tallymark, and simpler rules may pass";

  /** Loaded with the first step, so never at a node that runs no program. */
  private static final class Meters {
    static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  }

  /** The sampler alone uses the fields that change. */
  private static final class Step {
    final long subject;
    final long stateBytes;
    final long firstAllocatedBytes = Meters.THREADS.getCurrentThreadAllocatedBytes();
    int sightings;
    long firstCpuNanos;

    Step(long subject, long stateBytes) {
      this.subject = subject;
      this.stateBytes = stateBytes;
    }
  }

  private static final class Worker {
    final Thread thread = Thread.currentThread();
    volatile @Nullable Step step;
  }

  private final VerdictFiles verdicts;
  private final Limits limits;
  private final Consumer<Throwable> halt;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // There is one watchdog for each node.
  private final ThreadLocal<Worker> current = ThreadLocal.withInitial(this::register);

  private final Thread sampler = Thread.ofPlatform().name("watchdog").daemon().unstarted(this::run);
  private volatile boolean asleep;

  public SamplingWatchdog(Path directory, Limits limits, Consumer<Throwable> halt) {
    verdicts = new VerdictFiles(directory);
    this.limits = limits;
    this.halt = halt;
  }

  @Override
  public <T> T watch(long subject, long stateBytes, Supplier<T> step) {
    Worker worker = current.get();
    var watched = new Step(subject, stateBytes);
    worker.step = watched;
    if (asleep) {
      asleep = false;
      LockSupport.unpark(sampler);
    }
    try {
      return step.get();
    } catch (Invariant.Broken broken) {
      // The node halts. Once may be damage that a restart clears, but twice is the program.
      if (verdicts.strike(subject)) {
        verdicts.put(subject, "it broke an invariant and ended a node, twice" + DEFECT);
      }
      throw broken;
    } finally {
      worker.step = null;
      judge(watched, 0, Meters.THREADS.getCurrentThreadAllocatedBytes());
    }
  }

  @Override
  public void sawDefect(String what) {
    LOG.error("a program is suspended, because this did not hold: {}", what);
  }

  @Override
  public Optional<String> verdict(long subject) {
    return verdicts.get(subject);
  }

  @Override
  public void reconsider(long subject) {
    verdicts.liftIfDue(subject, Instant.now());
  }

  private synchronized Worker register() {
    if (!sampler.isAlive()) {
      sampler.start();
    }
    workers.removeIf(worker -> !worker.thread.isAlive());
    workers.add(new Worker());
    return workers.getLast();
  }

  private void run() {
    while (true) {
      LockSupport.parkNanos(SAMPLE_NANOS);
      workers.forEach(this::sample);
      // A quiet node has no wake-ups. A step that starts now sees the flag, or is seen here.
      asleep = true;
      while (asleep && workers.stream().allMatch(worker -> worker.step == null)) {
        LockSupport.park();
      }
      asleep = false;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each step is a new object.
  private void sample(Worker worker) {
    Step step = worker.step;
    if (step == null) {
      return;
    }
    long cpuNanos = Meters.THREADS.getThreadUserTime(worker.thread.threadId());
    long allocatedBytes = Meters.THREADS.getThreadAllocatedBytes(worker.thread.threadId());
    if (worker.step != step) {
      // The readings may include the next step, which may be another program's.
      return;
    }
    if (step.sightings++ == 0) {
      step.firstCpuNanos = cpuNanos;
    }
    boolean wasClean = verdicts.get(step.subject).isEmpty();
    judge(step, TimeUnit.NANOSECONDS.toMillis(cpuNanos - step.firstCpuNanos), allocatedBytes);
    if (wasClean && verdicts.get(step.subject).isPresent()) {
      // A verdict means a defect, and this says where to look for it.
      LOG.error("the step was at {}", List.of(worker.thread.getStackTrace()));
    }
  }

  private void judge(Step step, long cpuMillis, long allocatedByThread) {
    long allocatedBytes = allocatedByThread - step.firstAllocatedBytes;
    if (allocatedBytes > limits.allocatedBytes + ALLOCATED_PER_STATE_BYTE * step.stateBytes) {
      verdicts.put(step.subject, "one step of it took " + (allocatedBytes >> 20) + " MiB" + DEFECT);
    }
    long unexplainedMillis = cpuMillis - step.stateBytes / STATE_BYTES_PER_MILLI;
    if (unexplainedMillis > limits.cpuMillis) {
      verdicts.put(step.subject, "one step of it took " + cpuMillis + " ms" + DEFECT);
    }
    if (unexplainedMillis > limits.haltCpuMillis) {
      halt.accept(new IllegalStateException("a step of a program does not end"));
    }
  }
}
