package dev.tallymark.depot;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.Clock;
import dev.tallymark.seal.Time;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Closes all streams by the clock: on each second, through that second less the allowance.
 *
 * <p>The allowance is for scanners whose facts are being taken. So it does not close while facts
 * cannot be, and afterwards waits for the backlog (I2). Nor does the time count that a call spends
 * within the site: closes go by when the oldest of the {@link AwaitedCalls} came.
 *
 * <p>Whatever scanners do, they keep the closes no further behind than one call may. Only the
 * site's own outages and refusals excuse more, and then closes follow the {@link ScannerQueues}.
 *
 * <p>Commits that are always slow are no outage. Closes then go on, behind the scanners that wait.
 */
final class Closer {
  private static final long SECOND = 1000;

  /** A timer this late means that the process stood still. */
  private static final long PAUSE_MILLIS = 200;

  private static final long STALL_MILLIS = 750;
  private static final long RECHECK_MILLIS = 100;

  /** The site's time of day does not gain so much unless it has changed clocks. */
  private static final long LEAP_MILLIS = 2000;

  /** For a scanner on the site to send its next batch, once it has the reply to its last. */
  private static final long SHORT_GRACE_MILLIS = 40;

  /** Long enough for a scanner that was told to try again in a second. */
  private static final long RETRY_GRACE_MILLIS = 1200;

  private static final long MAX_GRACE_MILLIS = 10_000;

  /** A backlog that keeps coming is heeded for this many times the length of its grace. */
  private static final int MAX_STRETCH = 10;

  private static final long LEAST_STRETCH_LIMIT_MILLIS = 1000;

  /** Longer than any grace that no backlog stretches. */
  private static final long OVERDUE_MILLIS = 15_000;

  private final Clock clock;
  private final WaitingScanners waiting;
  private final Backlog backlog;
  private final Lead lead;
  private final LongConsumer close;
  private final AwaitedCalls awaited = new AwaitedCalls();
  private final ScannerQueues queues = new ScannerQueues();
  private long allowance;
  private boolean stopped;

  // Steady times.
  private long due;
  private long holdUntil;
  private long heldByASlowCallAt = Long.MIN_VALUE;

  /** Until then, it may be the site itself that has put its scanners behind. */
  private long excusedUntil = Long.MIN_VALUE;

  /** The steady time that the last close went by, or at which the first outage since then ended. */
  private long upToDateAt;

  private boolean hasBeenOut;

  // The outage that is under way: the longest wait for a commit, and this process's own pauses.
  private long stalledMillis;
  private long pausedMillis;

  private long lastSlownessMillis;

  /** Only the latest timer counts. */
  private long sleeps;

  private boolean awaitsCommit;

  /** A backlog has ended if none of it has come for so long. */
  private long stretchMillis;

  private long closedThrough;

  /** The site's time of day less the steady time, when it last looked. */
  private long timeOffset;

  Closer(Clock clock, Lead lead, long allowance, LongConsumer close) {
    this.clock = clock;
    this.lead = lead;
    this.allowance = allowance;
    this.close = close;
    waiting = new WaitingScanners(lead);
    backlog = new Backlog(clock, lead);
    upToDateAt = holdUntil = clock.steadyMillis();
  }

  /** {@code lastClose} tells how long the depot has been out. */
  void start(long lastClose) {
    closedThrough = Math.max(lastClose, 0);
    timeOffset = lead.now() - clock.steadyMillis();
    // A depot that has never closed has not been out, and one that closed before 1970 long has.
    long outage =
        lastClose == Time.NEVER ? 0 : lead.now() - allowance - SECOND - Math.max(lastClose, 0);
    hold(lastClose == Time.NEVER ? RETRY_GRACE_MILLIS : graceAfterTakeover(outage));
    sleep(holdUntil - clock.steadyMillis());
  }

  /** A grace that is under way goes on. */
  void setAllowance(long millis) {
    allowance = millis;
  }

  void stop() {
    stopped = true;
  }

  /** If it comes again, its scanner's queue follows. */
  void factsMissed(MissedCall call) {
    long steady = clock.steadyMillis();
    stretchMillis = isHolding() ? stretchMillis : SHORT_GRACE_MILLIS;
    if (awaited.missed(call.sender(), steady, call.ageMillis())) {
      expectBacklog(AwaitedCalls.RETRY_MILLIS, !backlog.isExpected());
      if (call.wasRefused()) {
        excusedUntil = Math.max(excusedUntil, steady + ScannerQueues.PATIENCE_MILLIS);
      }
    }
  }

  void answered(Depot.Origin sender) {
    awaited.took(sender, clock.steadyMillis());
  }

  Optional<String> warning() {
    return awaited.warning(clock.steadyMillis());
  }

  /** Why the closes are overdue, if they are. Closing anyway would make punctual scans late. */
  Optional<String> trouble() {
    long steady = clock.steadyMillis();
    if (steady - upToDateAt < OVERDUE_MILLIS) {
      return Optional.empty();
    }
    String cause = "scanners are still sending their backlog";
    if (lead.pace().lastMillis() > STALL_MILLIS) {
      cause = "a member's disk, or the line between the members, is slow";
    } else if (awaited.awaitsRetries(steady)) {
      cause = "scanners keep being told to try again";
    } else if (awaited.oldest(steady).orElse(steady) <= steady - OVERDUE_MILLIS) {
      cause = "a scanner's call is still under way";
    }
    return Optional.of(
        "its closes have been held back for %d s, because %s"
            .formatted((steady - upToDateAt) / SECOND, cause));
  }

  /** The age of the oldest call at that node whose facts may not be in the log yet. */
  void factsUnderWay(String node, OptionalLong ageMillis) {
    awaited.reported(node, clock.steadyMillis(), ageMillis);
  }

  /** Facts were taken, the oldest with this clock. Backlog is what only the grace let in. */
  void took(LongSupplier oldest) {
    if (lead.pace().lastMillis() > PAUSE_MILLIS) {
      // The reply and the next batch may have to cross the line that makes the commits slow.
      waiting.took(oldest.getAsLong(), () -> 2 * lead.pace().lastMillis());
    }
    long steady = clock.steadyMillis();
    boolean followsASlowCall = heldByASlowCallAt > steady - RECHECK_MILLIS;
    long scanned = isHolding() || followsASlowCall ? oldest.getAsLong() : Long.MAX_VALUE;
    if (scanned <= lead.now() - allowance && queues.took(scanned, steady)) {
      if (!isHolding()) {
        expectBacklog(AwaitedCalls.RETRY_MILLIS, true);
      }
      backlog.took(scanned, stretchMillis);
    }
  }

  private boolean isHolding() {
    long steady = clock.steadyMillis();
    return steady < holdUntil || backlog.isComing() || awaited.awaitsRetries(steady);
  }

  private void wake() {
    if (stopped) {
      return;
    }
    long steady = clock.steadyMillis();
    if (steady - due > PAUSE_MILLIS) {
      pausedMillis += steady - due;
      awaited.paused(steady - due);
    }
    if (lead.stalledMillis() > STALL_MILLIS + 2 * slownessMillis()) {
      stalledMillis = Math.max(stalledMillis, lead.stalledMillis());
      sleep(RECHECK_MILLIS);
      wakeAtCommit();
      return;
    }
    // A site that has just learned which of its clocks is right was out for longer than it thought.
    long offset = lead.now() - steady;
    long leap = offset - timeOffset >= LEAP_MILLIS ? offset - timeOffset : 0;
    timeOffset = offset;
    // The end of slowness is like that of a stall: the scanners' queues come now.
    if (slownessMillis() == 0) {
      stalledMillis = Math.max(stalledMillis, lastSlownessMillis);
    }
    lastSlownessMillis = slownessMillis();
    long outage = Math.max(leap, Math.max(stalledMillis, pausedMillis));
    boolean noCallFailed =
        leap == 0
            && Math.max(pausedMillis, stalledMillis - pausedMillis) < TIMES.shortPauseMillis()
            && outage < TIMES.scannersPatienceMillis();
    stalledMillis = 0;
    pausedMillis = 0;
    if (outage > PAUSE_MILLIS) {
      upToDateAt = hasBeenOut ? upToDateAt : steady;
      hasBeenOut = true;
      awaited.wasOut(outage);
      hold(noCallFailed ? SHORT_GRACE_MILLIS : graceForRetries(outage));
    }
    if (steady < holdUntil) {
      sleep(holdUntil - steady);
      return;
    }
    long now = lead.now();
    long came = oldestAwaited(steady, now);
    // A quick call delays no close, unless it came during a grace.
    boolean mayBringBacklog = came <= holdUntil;
    if (mayBringBacklog || backlog.holdsEveryClose()) {
      if (leastAsAt() - allowance >= closedThrough + SECOND) {
        closeAsAt(leastAsAt());
      }
      sleep(SHORT_GRACE_MILLIS);
      return;
    }
    if (came < steady - PAUSE_MILLIS) {
      closeAsAt(now - (steady - came));
      heldByASlowCallAt = came < steady - SECOND ? steady : heldByASlowCallAt;
      sleep(SHORT_GRACE_MILLIS);
      return;
    }
    boolean isBehind = closeAsAt(now) < now - Math.floorMod(now, SECOND);
    sleep(
        isBehind || backlog.isComing()
            ? SHORT_GRACE_MILLIS
            : SECOND - Math.floorMod(now, SECOND) - (clock.steadyMillis() - steady));
  }

  /** When the oldest call came, or the scans were made that a retry may bring. */
  private long oldestAwaited(long steady, long now) {
    long came = awaited.oldest(steady).orElse(Long.MAX_VALUE);
    OptionalLong queued = queues.hindmost(steady);
    return queued.isPresent() && awaited.awaitsRetries(steady)
        ? Math.min(came, steady - (now - queued.getAsLong()))
        : came;
  }

  /** The earliest time of day that scanners can make a close go by. */
  private long leastAsAt() {
    return clock.steadyMillis() < excusedUntil ? 0 : lead.now() - AwaitedCalls.MAX_AGE_MILLIS;
  }

  /** Returns the time of day that the close went by. */
  private long closeAsAt(long timeOfDay) {
    long asAt = Math.min(timeOfDay - allowance, backlog.limit(allowance)) + allowance;
    asAt = Math.max(asAt, leastAsAt());
    if (slownessMillis() > 0) {
      // The allowance bears as much of a slow commit as it does of any other.
      long excess = slownessMillis() - PAUSE_MILLIS;
      long byCommits = Math.max(timeOfDay, asAt) - excess;
      asAt = Math.min(Math.min(asAt, byCommits) - allowance, waiting.limit()) + allowance;
    }
    upToDateAt = clock.steadyMillis() - (lead.now() - asAt);
    hasBeenOut = false;
    long through = asAt - Math.floorMod(asAt, SECOND) - allowance;
    closedThrough = Math.max(closedThrough, through);
    close.accept(through);
    return asAt;
  }

  /** How long a commit usually takes, or 0 if that is too little to keep a scanner waiting. */
  private long slownessMillis() {
    long usual = lead.pace().usualMillis();
    return usual > PAUSE_MILLIS ? usual : 0;
  }

  /** The grace starts when the stall ends, and not at the next look. */
  private void wakeAtCommit() {
    if (!awaitsCommit) {
      awaitsCommit = true;
      lead.whenCommitted(
          () -> {
            awaitsCommit = false;
            // If the look is overdue, this process has stood still, and the look must see that.
            if (clock.steadyMillis() < due) {
              sleep(0);
            }
          });
    }
  }

  /**
   * The site's nodes hold their calls through a quick takeover, so only those that went to the lost
   * node must be sent again. Half of what is left of the allowance counts toward their grace.
   */
  private long graceAfterTakeover(long outage) {
    long away = Math.max(outage, lead.outageMillis());
    long left = away < TIMES.shortPauseMillis() ? allowance - away : 0;
    return Math.max(SHORT_GRACE_MILLIS, graceForRetries(outage) - Math.max(0, left) / 2);
  }

  private static long graceForRetries(long outage) {
    return Math.clamp(outage / 2, RETRY_GRACE_MILLIS, MAX_GRACE_MILLIS);
  }

  private void hold(long grace) {
    expectBacklog(grace, true);
    holdUntil = Math.max(holdUntil, clock.steadyMillis() + grace);
    excusedUntil = Math.max(excusedUntil, endOfBacklog(grace));
  }

  private void expectBacklog(long grace, boolean isNew) {
    long steady = clock.steadyMillis();
    stretchMillis = Math.max(isHolding() ? stretchMillis : SHORT_GRACE_MILLIS, grace / 4);
    long graceUntil = Math.max(holdUntil, steady + grace);
    if (isNew) {
      backlog.expect(closedThrough, graceUntil, endOfBacklog(grace));
    } else {
      backlog.awaitLonger(closedThrough, graceUntil, endOfBacklog(grace));
    }
  }

  private long endOfBacklog(long grace) {
    return clock.steadyMillis() + Math.max(LEAST_STRETCH_LIMIT_MILLIS, MAX_STRETCH * grace);
  }

  private void sleep(long millis) {
    long delay = Math.max(0, millis);
    due = clock.steadyMillis() + delay;
    long number = ++sleeps;
    lead.later(
        delay,
        () -> {
          if (number == sleeps) {
            wake();
          }
        });
  }
}
