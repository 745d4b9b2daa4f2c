package dev.tallymark.depot;

import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.Clock;

/**
 * The scans that only a grace has let in, and how far closes may go while more of them come.
 *
 * <p>Scanners that send as fast as they are answered are kept waiting by the depot, so it waits for
 * their scans of the outage, in any order. Otherwise closes follow just behind the backlog, but no
 * slower than time passes: a scanner that idles and still falls back would never be done.
 */
final class Backlog {
  /** A batch that comes so soon after the last reply may have been waiting for it. */
  private static final long PROMPT_MILLIS = 500;

  // A queue shrinks or grows. Scans whose delay stays the same for a period are merely late.
  private static final long PERIOD_MILLIS = 10_000;
  private static final long LEAST_CHANGE_MILLIS = 500;

  private final Clock clock;
  private final Lead lead;
  private final WaitingScanners coming;
  private int unanswered;

  // Times of day.
  private long resumedAt;
  private long leastClose;

  // Steady times.
  private long endsAt = Long.MIN_VALUE;
  private long busyUntil = Long.MIN_VALUE;
  private long idleSince = Long.MIN_VALUE;
  private long periodEndsAt;

  /** Those that began with scans of the outage, and have taken no break since. */
  private final WaitingScanners ofTheOutage;

  // The greatest delay of a scan in this period, and in the one before.
  private long delay;
  private long earlierDelay;
  private boolean isSteady;

  Backlog(Clock clock, Lead lead) {
    this.clock = clock;
    this.lead = lead;
    coming = new WaitingScanners(lead);
    ofTheOutage = new WaitingScanners(lead);
  }

  /** A grace has begun. It lasts until one steady time, and a backlog counts until the other. */
  void expect(long closedThrough, long graceUntil, long until) {
    awaitLonger(closedThrough, graceUntil, until);
    resumedAt = lead.now();
    periodEndsAt = clock.steadyMillis() + PERIOD_MILLIS;
    delay = 0;
    earlierDelay = Long.MAX_VALUE;
    isSteady = false;
  }

  /** The same outage goes on. Later scans do not become its own, or it might never end. */
  void awaitLonger(long closedThrough, long graceUntil, long until) {
    leastClose = closedThrough;
    idleSince = Math.max(idleSince, graceUntil);
    endsAt = Math.max(endsAt, until);
  }

  boolean isExpected() {
    return clock.steadyMillis() < endsAt;
  }

  boolean isComing() {
    return isExpected() && coming.areAny();
  }

  /** The batch will be in the log by the next task. The next may come so long after its reply. */
  void took(long oldest, long gapMillis) {
    countIdleTime();
    long promptMillis = Math.min(gapMillis, PROMPT_MILLIS);
    coming.took(oldest, () -> gapMillis);
    boolean isPrompt = unanswered > 0 || clock.steadyMillis() <= busyUntil;
    if (oldest <= resumedAt || (isPrompt && !isSteady && ofTheOutage.areAny())) {
      ofTheOutage.took(oldest, () -> isPrompt ? gapMillis : promptMillis);
    }
    unanswered++;
    lead.later(
        0,
        () ->
            lead.whenCommitted(
                () -> {
                  unanswered--;
                  idleSince = Math.max(idleSince, clock.steadyMillis());
                  busyUntil = clock.steadyMillis() + promptMillis;
                }));
    noteDelay(lead.now() - oldest);
  }

  boolean holdsEveryClose() {
    return isComing() && ofTheOutage.areAny();
  }

  /** The latest time that may be closed. Stored scans may be out of order by the allowance. */
  long limit(long allowance) {
    if (!isComing()) {
      return Long.MAX_VALUE;
    }
    countIdleTime();
    return Math.max(leastClose, coming.limit() - (coming.limit() < resumedAt ? allowance : 0));
  }

  private void countIdleTime() {
    long steady = clock.steadyMillis();
    if (unanswered == 0 && steady > Math.max(busyUntil, idleSince)) {
      leastClose += steady - idleSince;
      idleSince = steady;
    }
  }

  private void noteDelay(long delayOfBatch) {
    long steady = clock.steadyMillis();
    if (steady >= periodEndsAt) {
      isSteady = Math.abs(earlierDelay - delay) < LEAST_CHANGE_MILLIS;
      earlierDelay = delay;
      delay = 0;
      periodEndsAt = steady + PERIOD_MILLIS;
    }
    delay = Math.max(delay, delayOfBatch);
  }
}
