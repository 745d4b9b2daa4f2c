package dev.tallymark.tally.twin;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Gives some jobs equal time, however long their steps are. */
final class EqualTime {
  private static final class Job {
    final BooleanSupplier step;

    /** How much more time it has had than the one with the least. */
    long leadMillis;

    Job(BooleanSupplier step) {
      this.step = step;
    }
  }

  private final LongSupplier steadyMillis;
  private final List<Job> jobs;

  /** Each step says whether it had something to do. */
  EqualTime(LongSupplier steadyMillis, List<BooleanSupplier> steps) {
    this.steadyMillis = steadyMillis;
    jobs = steps.stream().map(Job::new).toList();
  }

  /** Gives a step to each job that is not ahead of a busy one. Says whether any did something. */
  boolean round() {
    boolean someWait = jobs.stream().anyMatch(job -> job.leadMillis > 0);
    long least = Long.MAX_VALUE;
    for (Job job : jobs) {
      long start = steadyMillis.getAsLong();
      if (job.leadMillis == 0 && job.step.getAsBoolean()) {
        job.leadMillis = steadyMillis.getAsLong() - start;
        least = Math.min(least, job.leadMillis);
      }
    }
    for (Job job : jobs) {
      job.leadMillis = Math.max(0, job.leadMillis - least);
    }
    return least != Long.MAX_VALUE || (someWait && round());
  }
}
