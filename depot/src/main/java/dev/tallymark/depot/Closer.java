package dev.tallymark.depot;

import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.Clock;
import dev.tallymark.seal.Time;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Closes all streams by the clock: on each second, through that second less the allowance.
 *
 * <p>The allowance is for scanners whose facts are being taken. So it does not close while facts
 * cannot be, and afterwards waits for the backlog (I2).
 */
final class Closer {
  private static final long SECOND = 1000;

  /** A timer this late means that the process stood still. */
  private static final long PAUSE_MILLIS = 200;

  private static final long STALL_MILLIS = 750;
  private static final long RECHECK_MILLIS = 100;

  /**
   * After a shorter pause no call has failed, since a member turns none away before 3.5 s. The
   * backlog is in the sockets, and comes at once.
   */
  private static final long SHORT_PAUSE_MILLIS = 3000;

  /** The site's time of day does not gain so much unless it has changed clocks. */
  private static final long LEAP_MILLIS = 2000;

  private static final long SHORT_GRACE_MILLIS = 100;

  /** Long enough for a scanner that was told to try again in a second. */
  private static final long RETRY_GRACE_MILLIS = 1200;

  private static final long MAX_GRACE_MILLIS = 10_000;

  /** While the backlog keeps coming, a grace stretches to this many times its length. */
  private static final int MAX_STRETCH = 10;

  private final Clock clock;
  private final Lead lead;
  private final LongConsumer close;
  private long allowance;
  private boolean stopped;

  // Steady times.
  private long due;
  private long holdUntil;
  private long holdLimit;

  private long stretchMillis;
  private long stalledMillis;

  /** The site's time of day less the steady time, when it last looked. */
  private long timeOffset;

  /** Facts up to this time are backlog: but for the grace they would be late. */
  private long backlogThrough = Time.NEVER;

  Closer(Clock clock, Lead lead, long allowance, LongConsumer close) {
    this.clock = clock;
    this.lead = lead;
    this.allowance = allowance;
    this.close = close;
    holdUntil = holdLimit = clock.steadyMillis();
  }

  /** {@code lastClose} tells how long the depot has been out. */
  void start(long lastClose) {
    timeOffset = lead.now() - clock.steadyMillis();
    // A depot that has never closed has not been out, and one that closed before 1970 long has.
    long outage =
        lastClose == Time.NEVER ? 0 : lead.now() - allowance - SECOND - Math.max(lastClose, 0);
    hold(graceForRetries(outage));
    sleep(holdUntil - clock.steadyMillis());
  }

  /** A grace that is under way goes on. */
  void setAllowance(long millis) {
    allowance = millis;
  }

  void stop() {
    stopped = true;
  }

  /** A scanner has been told to try again. */
  void turnedAway() {
    hold(RETRY_GRACE_MILLIS);
  }

  /** Facts were taken, the oldest with this clock. */
  void took(LongSupplier oldest) {
    long steady = clock.steadyMillis();
    if (steady < holdUntil && oldest.getAsLong() <= backlogThrough) {
      holdUntil = Math.max(holdUntil, Math.min(steady + stretchMillis, holdLimit));
    }
  }

  private void wake() {
    if (stopped) {
      return;
    }
    long steady = clock.steadyMillis();
    if (lead.stalledMillis() > STALL_MILLIS) {
      stalledMillis = Math.max(stalledMillis, lead.stalledMillis());
      sleep(RECHECK_MILLIS);
      return;
    }
    // A site that has just learned which of its clocks is right was out for longer than it thought.
    long offset = lead.now() - steady;
    long leap = offset - timeOffset >= LEAP_MILLIS ? offset - timeOffset : 0;
    timeOffset = offset;
    long outage = Math.max(leap, Math.max(stalledMillis, steady - due));
    stalledMillis = 0;
    if (outage > PAUSE_MILLIS) {
      hold(leap == 0 && outage < SHORT_PAUSE_MILLIS ? SHORT_GRACE_MILLIS : graceForRetries(outage));
    }
    if (steady < holdUntil) {
      sleep(holdUntil - steady);
      return;
    }
    long now = lead.now();
    close.accept(now - Math.floorMod(now, SECOND) - allowance);
    sleep(SECOND - Math.floorMod(now, SECOND) - (clock.steadyMillis() - steady));
  }

  private static long graceForRetries(long outage) {
    return Math.clamp(outage / 2, RETRY_GRACE_MILLIS, MAX_GRACE_MILLIS);
  }

  private void hold(long grace) {
    long steady = clock.steadyMillis();
    holdUntil = Math.max(holdUntil, steady + grace);
    holdLimit = Math.max(holdLimit, steady + MAX_STRETCH * grace);
    stretchMillis = Math.max(SHORT_GRACE_MILLIS, grace / 4);
    backlogThrough = lead.now() - allowance;
  }

  private void sleep(long millis) {
    long delay = Math.max(0, millis);
    due = clock.steadyMillis() + delay;
    lead.later(delay, this::wake);
  }
}
