package dev.tallymark.node.line;

import dev.tallymark.node.LineLimits;

/**
 * How long the way to one node and back takes when nothing waits, and by how much that varies.
 * Whatever takes longer has met a queue.
 *
 * <p>Only what no queue can cause counts as jitter: receipts that overtake each other, marks that
 * set out together on an empty line and come back apart, and receipts that are quicker than those
 * were.
 */
final class RoundTrips {
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** The last of so many marks takes nearly as long as any can. */
  static final int MARKS_A_TRAIN = 24;

  /** On a thin line those wait for each other, if each has a packet of its own. */
  private static final long TRAIN_BYTES = 128 * MARKS_A_TRAIN;

  /** So many quick receipts in a row show that the jitter has ended. */
  private static final int CALM_SAMPLES = 24;

  /** A straggler says nothing of the usual delay. */
  private static final long MOST_JITTER_MILLIS = 1_000;

  private final LineLimits limits;
  private long baseMillis = UNKNOWN;
  private long jitterMillis;
  private long jitterSeenAt;
  private long lastTiming = UNKNOWN;
  private boolean wasEverTimed;
  private int calmSamples;
  private long timingDue;
  private long usualBeforeTiming;

  /** The last train took no longer than was expected. */
  private boolean isSettled = true;

  // What the last train left. A far quicker receipt soon after it was lucky.
  private long baseAtTrain;
  private long usualAtTrain;
  private long trainCountsUntil = Long.MIN_VALUE;

  /** Until then, long round trips are no reason to hold the lanes for a timing. */
  private long doubtDue;

  RoundTrips(LineLimits limits, long now) {
    this.limits = limits;
    timingDue = now;
    doubtDue = now;
  }

  /** The longest that one takes with no queue, or 0 if that is not known yet. */
  long usualMillis() {
    return baseMillis == UNKNOWN ? 0 : baseMillis + jitterMillis;
  }

  /** The quickest, or {@code Long.MAX_VALUE}. */
  long baseMillis() {
    return baseMillis;
  }

  long jitterMillis() {
    return jitterMillis;
  }

  /** Returns how long it waited in a queue. */
  long took(long millis, long now) {
    if (millis < baseMillis) {
      jitterMillis += jitterMillis > limits.queueMillis() ? baseMillis - millis : 0; // it was lucky
      baseMillis = millis;
    }
    if (now < trainCountsUntil && millis + limits.queueMillis() < baseAtTrain) {
      varied(usualAtTrain - baseMillis, now);
    }
    calmSamples = millis - baseMillis < limits.queueMillis() ? calmSamples + 1 : 0;
    jitterMillis = calmSamples < CALM_SAMPLES ? jitterMillis : 0;
    return Math.max(0, millis - usualMillis());
  }

  /** Of the first mark on an empty line. */
  void timed(long millis, long now) {
    // One long timing may be a pause. A second shows that the line itself has become longer.
    if (millis - jitterMillis - limits.queueMillis() > lastTiming) {
      timingDue = now;
      doubtDue = now;
    }
    usualBeforeTiming = usualMillis();
    // Under jitter one timing says little, and the quickest receipts keep the base right.
    baseMillis = jitterMillis == 0 && lastTiming != UNKNOWN ? lastTiming : baseMillis;
    lastTiming = millis;
  }

  /** Of the first and the last of a train. A pause would have held them all alike. */
  void timedTrain(long firstMillis, long lastMillis, long now) {
    // The way is longer than was known, and a further train may find it longer still.
    long ownMillis = TRAIN_BYTES / limits.thinBytesAMilli() + limits.queueMillis();
    doubtDue = lastMillis > usualMillis() + ownMillis ? now : doubtDue;
    isSettled = lastMillis <= usualBeforeTiming + limits.queueMillis();
    if (lastMillis <= baseMillis + limits.queueMillis()) {
      jitterMillis = 0;
    } else if (jitterMillis > 0
        || (lastMillis - firstMillis > limits.queueMillis()
            && lastMillis > baseMillis + ownMillis)) {
      varied(lastMillis - baseMillis, now);
    }
    baseAtTrain = baseMillis;
    usualAtTrain = usualMillis();
    trainCountsUntil = now + limits.timingMillis();
  }

  /** A receipt has taken so much longer than it would have with luck. */
  void varied(long millis, long now) {
    if (millis <= MOST_JITTER_MILLIS) {
      jitterMillis = Math.max(jitterMillis, millis);
      jitterSeenAt = now;
      calmSamples = 0;
    }
  }

  /** While a queue seems to stand, the jitter may be greater than is known, or may have ended. */
  boolean isJitterInDoubt(long now) {
    return jitterMillis > limits.queueMillis()
        && (!isSettled || now - jitterSeenAt > 3 * limits.timingMillis());
  }

  boolean wasEverTimed() {
    return wasEverTimed;
  }

  boolean mayHoldLanes(long now) {
    return now >= doubtDue;
  }

  /**
   * Whether to time the line, now that it is empty.
   *
   * @param wasDrained whether it was emptied for the purpose
   */
  boolean beginsTiming(long now, boolean wasDrained) {
    boolean isDue = now >= timingDue || (wasDrained && now >= doubtDue);
    timingDue = isDue ? now + limits.timingMillis() : timingDue;
    doubtDue = isDue && wasDrained ? timingDue : doubtDue;
    wasEverTimed |= isDue;
    return isDue;
  }
}
