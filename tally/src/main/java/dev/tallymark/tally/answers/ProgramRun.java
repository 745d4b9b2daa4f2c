package dev.tallymark.tally.answers;

import dev.tallymark.seal.Time;
import java.util.Arrays;

/**
 * One evaluation of a program, under one id and in one lane, as it feeds the program's log. Two
 * runs of a program give the same answers, but not surely from the same shards. So progress is
 * worked out for each run, and the log takes the furthest.
 */
final class ProgramRun {
  private final AnswerLog log;
  private final long[] progressByShard;
  private long progress = Time.NEVER;
  private boolean previous;
  private boolean stopped;

  /** The log's progress when {@link #hasCaughtUp} was last asked. */
  private long target = Time.FOR_EVER;

  ProgramRun(AnswerLog log, int shards) {
    this.log = log;
    progressByShard = new long[shards];
    Arrays.fill(progressByShard, Time.NEVER);
  }

  AnswerLog log() {
    return log;
  }

  /** A run in another lane is to take over, and only that one's troubles are the program's. */
  void makePrevious() {
    previous = true;
  }

  boolean isPrevious() {
    return previous;
  }

  /** No twin of some shard goes on with it. Says whether that is news. */
  boolean stop() {
    boolean news = !stopped;
    stopped = true;
    return news;
  }

  /** Whether the program's subscribers should be told if this run stops. */
  boolean speaksForProgram() {
    return !previous && log.suspended().isEmpty();
  }

  /** One twin speaks for its whole shard. */
  void progressed(int shard, long through) {
    progressByShard[shard] = Math.max(progressByShard[shard], through);
    progress = Arrays.stream(progressByShard).min().orElseThrow();
    log.progressed(progress);
  }

  /** Whether it has come as far as any run had when this was last asked. */
  boolean hasCaughtUp() {
    boolean caughtUp = progress != Time.NEVER && progress >= target;
    target = log.progress();
    return caughtUp;
  }
}
