package dev.tallymark.depot.feed;

import dev.tallymark.node.Clock;

/** Holds one kind of work to a share of the lane's thread, by a rest after each stretch of it. */
final class DutyCycle {
  private final Clock clock;
  private final int restFactor;
  private long restUntil = Long.MIN_VALUE;

  /** Each rest is {@code restFactor} times as long as the work before it. */
  DutyCycle(Clock clock, int restFactor) {
    this.clock = clock;
    this.restFactor = restFactor;
  }

  boolean isResting() {
    return clock.steadyMillis() < restUntil;
  }

  /** A stretch of work ends now. */
  void workedSince(long began) {
    long now = clock.steadyMillis();
    restUntil = now + restFactor * (now - began);
  }
}
