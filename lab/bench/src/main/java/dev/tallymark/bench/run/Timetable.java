package dev.tallymark.bench.run;

import java.time.Duration;

/**
 * The schedule of a run. The fleet decides only when it is ready to be measured. Moments are
 * microseconds since 1970. Close k is due at every depot k seconds after the start.
 */
public final class Timetable {
  public static final long SECOND = 1_000_000;

  /**
   * A depot's scanners upload each stream once a second, so a close trails them by a little more.
   */
  private static final long ALLOWANCE = 1_250_000;

  private static final long EPOCH = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  /** The warm-up of a run that is still waiting for its programs. */
  private static final long UNDECIDED = 1L << 32;

  private final Settings settings;
  private final ClockOffsets offsets;
  private final long start;
  private final long origin;
  private volatile long warmupSeconds;

  /** Goes on from a history that is loaded up to a time, and has no end until {@link #warmUp}. */
  Timetable(Settings settings, long loaded, ClockOffsets offsets) {
    this.settings = settings;
    this.offsets = offsets;
    start = (now() / SECOND + 2) * SECOND;
    origin = settings.wallClock() ? start / 1000 : loaded;
    warmupSeconds = UNDECIDED;
  }

  /** Starts the warm-up now, which fixes the measured seconds. */
  void warmUp() {
    warmupSeconds = Math.max(0, Math.ceilDiv(now() - start, SECOND)) + settings.warmupSeconds();
  }

  public static long now() {
    return EPOCH + System.nanoTime() / 1000;
  }

  public static void sleepUntil(long moment) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(1000 * Math.max(0, moment - now())));
  }

  public long second(long k) {
    return start + k * SECOND;
  }

  public long measuredFrom() {
    return second(warmupSeconds);
  }

  /** Costs are counted from here to {@link #measuredUntil}. */
  public long meteredFrom() {
    return measuredFrom() - 7 * SECOND / 2;
  }

  public long measuredUntil() {
    return second(warmupSeconds + settings.seconds());
  }

  boolean measures(long moment) {
    return moment >= measuredFrom() && moment < measuredUntil();
  }

  /** Whether this is the depot that has the outage. */
  boolean hasOutage(String depot) {
    return settings.outage().filter(outage -> outage.depot().equals(depot)).isPresent();
  }

  long startOf(Outage outage) {
    return measuredFrom() + outage.second() * SECOND;
  }

  /** Off the millisecond, so that nothing else is due at this moment. */
  long endOf(Outage outage) {
    return startOf(outage) + outage.lasting() * SECOND + 1;
  }

  boolean endsOutage(long moment) {
    return settings.outage().filter(outage -> moment == endOf(outage)).isPresent();
  }

  /** The first moment, from this one on, at which a depot's scanners can reach it. */
  long reachable(String depot, long moment) {
    return settings
        .outage()
        .filter(outage -> hasOutage(depot) && moment >= startOf(outage))
        .map(outage -> Math.max(moment, endOf(outage)))
        .orElse(moment);
  }

  /** The last close that was due at a moment. */
  long closeDueBy(long moment) {
    return Math.min(lastClose(), Math.floorDiv(moment - start, SECOND));
  }

  /** The first close that is above every fact. A history is left open, for the next run. */
  public long lastClose() {
    return isLeftOpen() ? warmupSeconds + settings.seconds() : closeFor(eventTime(measuredUntil()));
  }

  /** No scanner makes an upload after this. */
  long lastUpload() {
    return isLeftOpen() ? Long.MAX_VALUE : measuredUntil();
  }

  /** Whether the depot's own clock makes its closes. The one with an outage must be told. */
  boolean closesItself(String depot) {
    return settings.wallClock() && !hasOutage(depot);
  }

  long eventTime(long moment) {
    return origin + Math.floorDiv(moment - start, 1000) * settings.speed();
  }

  public long through(long close) {
    return settings.wallClock()
        ? second(close) / 1000 - Settings.ALLOWANCE_MILLIS
        : settings.profile().closableAt(eventTime(second(close) - ALLOWANCE));
  }

  /** The first close that covers a time. */
  long closeFor(long time) {
    return Math.max(0, Math.ceilDiv(time - through(0), 1000 * settings.speed()));
  }

  /** The last close that a time covers. */
  long closeWithin(long time) {
    return Math.floorDiv(
        Math.clamp(time, -1, Long.MAX_VALUE / 2) - through(0), 1000 * settings.speed());
  }

  ClockOffsets offsets() {
    return offsets;
  }

  private boolean isLeftOpen() {
    return settings.wallClock() || settings.history().millis() > 0;
  }
}
