package dev.tallymark.node;

/**
 * Tells whether programs are still being deployed in quick succession. A pass over history costs
 * about the same however many programs share it, so it pays to wait for the last of them.
 */
public final class DeployBurst {
  /**
   * @param shortestGapMillis a burst has not ended before there is a gap this long
   * @param crowdPrograms a burst of more programs is a crowd
   * @param longestWaitMillis nothing waits longer for a burst
   */
  public record Limits(long shortestGapMillis, int crowdPrograms, long longestWaitMillis) {
    public static final Limits DEFAULT = new Limits(300, 100, 180_000);
  }

  private static final long GAP_MILLIS_A_PROGRAM = 10;
  private static final int LONGEST_GAP_FACTOR = 10;

  /** A pass waits for a crowd at most this many times as long as it would take. */
  private static final int MOST_PASSES_WAITED = 64;

  private final Clock clock;
  private final Limits limits;
  private long programs;

  // By the steady clock.
  private long beganAt;
  private long lastDeployAt;
  private long changeDueAt = Long.MIN_VALUE;

  public DeployBurst(Clock clock, Limits limits) {
    this.clock = clock;
    this.limits = limits;
  }

  public void noteDeploy() {
    long now = clock.steadyMillis();
    if (now > endsAt()) {
      beganAt = now;
      programs = 0;
    }
    lastDeployAt = now;
    programs++;
  }

  /** A change of the catalog has come, but is put off until then. That is no gap in the burst. */
  public void expectChange(long steadyMillis) {
    if (clock.steadyMillis() <= lastDeployAt + gapMillis()) {
      changeDueAt = steadyMillis;
    }
  }

  /** By the steady clock, if no further program comes. */
  public long endsAt() {
    return programs == 0 ? Long.MIN_VALUE : Math.max(lastDeployAt, changeDueAt) + gapMillis();
  }

  public boolean isCrowd() {
    return programs > limits.crowdPrograms && clock.steadyMillis() <= endsAt();
  }

  /**
   * By the steady clock, until when a pass waits for a crowd. If that goes on for too long, all the
   * passes that have waited begin at the same moment.
   *
   * @param passMillis about how long a pass over all history takes
   */
  public long crowdHoldsUntil(long wantedAt, long passMillis) {
    if (!isCrowd() || passMillis < limits.shortestGapMillis) {
      return Long.MIN_VALUE;
    }
    long period = Math.min(MOST_PASSES_WAITED * passMillis, limits.longestWaitMillis);
    return Math.min(endsAt(), beganAt + (Math.max(0, wantedAt - beganAt) / period + 1) * period);
  }

  /** A burst has ended after so long without a new program. */
  private long gapMillis() {
    long shortest = limits.shortestGapMillis;
    return Math.min(shortest + GAP_MILLIS_A_PROGRAM * programs, LONGEST_GAP_FACTOR * shortest);
  }
}
