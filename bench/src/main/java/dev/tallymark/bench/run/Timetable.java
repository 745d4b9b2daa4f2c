package dev.tallymark.bench.run;

import java.time.Duration;

/**
 * The fixed schedule of a run, which nothing that the fleet does can move. Moments are microseconds
 * since 1970. Close k is due at every depot k seconds after the start.
 */
public final class Timetable {
  public static final long SECOND = 1_000_000;

  /**
   * A depot's scanners upload each stream once a second, so a close trails them by a little more.
   */
  private static final long ALLOWANCE = 1_250_000;

  private static final long EPOCH = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  private final Settings settings;
  private final long start;

  public Timetable(Settings settings) {
    this.settings = settings;
    start = (now() / SECOND + 2) * SECOND;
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
    return second(settings.warmupSeconds());
  }

  /** Costs are counted from here to {@link #measuredUntil}. */
  public long meteredFrom() {
    return measuredFrom() - 7 * SECOND / 2;
  }

  /** No scanner makes an upload after this. */
  public long measuredUntil() {
    return second(settings.warmupSeconds() + settings.seconds());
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
    return settings.origin() > 0
        ? settings.warmupSeconds() + settings.seconds()
        : closeFor(eventTime(measuredUntil()));
  }

  long eventTime(long moment) {
    return settings.origin() + Math.floorDiv((moment - start) * settings.speed(), 1000);
  }

  public long through(long close) {
    return settings.profile().closableAt(eventTime(second(close) - ALLOWANCE));
  }

  /** The first close that covers a time. */
  long closeFor(long time) {
    return Math.max(0, Math.ceilDiv(time - through(0), 1000 * settings.speed()));
  }
}
