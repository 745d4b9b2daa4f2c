package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.node.Clock;

/**
 * How long a ping may go unanswered. It is short on a calm machine, and grows with the delays that
 * this process has seen of late, in its partner's answers and in its own timers.
 */
final class Patience {

  private static final int TIMES_THE_WORST_DELAY = 3;
  private static final double HALF_LIFE_MILLIS = 8000;

  /** Processes that start together compete for the cores, before any delay has been seen. */
  static final long WARM_UP_MILLIS = 5000;

  private final Clock clock;
  private final long started;
  private long worstMillis;
  private long worstAt;

  Patience(Clock clock) {
    this.clock = clock;
    started = worstAt = clock.steadyMillis();
  }

  /** A delay beyond all patience was a fault, and says nothing about the usual ones. */
  void noteDelay(long millis) {
    if (millis < TIMES.mostPatienceMillis() && millis > fadedWorst()) {
      worstMillis = millis;
      worstAt = clock.steadyMillis();
    }
  }

  long millis() {
    return clock.steadyMillis() - started < WARM_UP_MILLIS
        ? TIMES.mostPatienceMillis()
        : Math.clamp(
            TIMES_THE_WORST_DELAY * fadedWorst(),
            TIMES.leastPatienceMillis(),
            TIMES.mostPatienceMillis());
  }

  private long fadedWorst() {
    double halfLives = (clock.steadyMillis() - worstAt) / HALF_LIFE_MILLIS;
    return (long) (worstMillis * StrictMath.pow(0.5, halfLives));
  }
}
