package dev.tallymark.node;

/**
 * Tells whether programs are still being deployed in quick succession. A pass over history costs
 * about the same however many programs share it, so it pays to wait for the last of them.
 */
public final class DeployBurst {
  /**
   * @param shortestGapMillis a burst has not ended before there is a gap this long
   * @param crowdPrograms a crowd is more programs than this, beyond two a second
   * @param longestWaitMillis nothing waits longer for a burst
   */
  public record Limits(long shortestGapMillis, int crowdPrograms, long longestWaitMillis) {
    public static final Limits DEFAULT = new Limits(300, 20, 180_000);
  }

  private static final long GAP_MILLIS_A_PROGRAM = 50;
  private static final int LONGEST_GAP_FACTOR = 16;

  /** A pass waits through any gap of this part of its own length, up to the longest gap. */
  private static final int GAP_PART = 2;

  /** One program is forgotten each time this has passed, so steady changes never are a crowd. */
  private static final double FORGET_MILLIS = 500;

  /** No more than these are counted beyond a crowd, so that one is soon forgotten. */
  private static final int MOST_SPARE_PROGRAMS = 30;

  /** A pass waits for a crowd at most this many times as long as it would take. */
  private static final int MOST_PASSES_WAITED = 64;

  private final Clock clock;
  private final Limits limits;

  /** As of the last deploy. */
  private double programs;

  private long deploys;

  // By the steady clock.
  private long beganAt;
  private long lastDeployAt;
  private long changeDueAt = Long.MIN_VALUE;

  public DeployBurst(Clock clock, Limits limits) {
    this.clock = clock;
    this.limits = limits;
  }

  public void noteDeploy() {
    deploys++;
    double recent = recentPrograms();
    lastDeployAt = clock.steadyMillis();
    beganAt = recent == 0 ? lastDeployAt : beganAt;
    programs = Math.min(recent + 1, limits.crowdPrograms + MOST_SPARE_PROGRAMS);
  }

  /** How many it has ever been told of. */
  public long deploys() {
    return deploys;
  }

  /** A change of the catalog has come, but is put off until then. That is no gap in the burst. */
  public void expectChange(long steadyMillis) {
    if (clock.steadyMillis() <= lastDeployAt + gapMillis(0)) {
      changeDueAt = steadyMillis;
    }
  }

  /** By the steady clock, when it ends for a pass of this length, if no further program comes. */
  public long endsAt(long passMillis) {
    return Math.max(lastDeployAt, changeDueAt) + gapMillis(passMillis);
  }

  /** That outlasts its end by some seconds, since a crowd may pause. */
  public boolean isCrowd() {
    return recentPrograms() > limits.crowdPrograms;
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
    // A short pass is cheap to repeat, and nobody expects to wait long for it.
    long passes = Math.min(passMillis / limits.shortestGapMillis, MOST_PASSES_WAITED);
    long period = Math.min(passes * passMillis, limits.longestWaitMillis);
    long periodEnd = beganAt + (Math.max(0, wantedAt - beganAt) / period + 1) * period;
    return Math.min(endsAt(passMillis), periodEnd);
  }

  private double recentPrograms() {
    return programs == 0
        ? 0
        : Math.max(0, programs - (clock.steadyMillis() - lastDeployAt) / FORGET_MILLIS);
  }

  private long gapMillis(long passMillis) {
    long shortest = limits.shortestGapMillis;
    long byCount = shortest + (long) (GAP_MILLIS_A_PROGRAM * programs);
    return Math.min(Math.max(byCount, passMillis / GAP_PART), LONGEST_GAP_FACTOR * shortest);
  }
}
