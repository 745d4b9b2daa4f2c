package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * How far ahead of the site's time of day a fact or a close may be. Neither can be taken back, so
 * one with a wrong year or a wrong unit must not get into the log.
 */
final class TimeLimits {
  /** More than any mistake of a time zone. */
  static final long AHEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** A longer shutdown is closed for in steps, so that a wrong unit cannot end a depot. */
  private static final long SHUTDOWN_MILLIS = TimeUnit.DAYS.toMillis(92);

  /** Played traffic may run far ahead. A time in microseconds is 50,000 years ahead. */
  private static final long PLAYED_MILLIS = TimeUnit.DAYS.toMillis(365_000);

  private final Genesis founded;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final BooleanSupplier closesByClock;
  private long version = -1;
  private boolean fleetIsOnWallClock;

  TimeLimits(Genesis genesis, Catalog catalog, Log log, Lead lead, BooleanSupplier closesByClock) {
    founded = genesis.asFounded();
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    this.closesByClock = closesByClock;
  }

  boolean closesByClock() {
    return closesByClock.getAsBoolean();
  }

  boolean fleetIsOnWallClock() {
    Fleet fleet = catalog.current();
    if (fleet.version() != version) {
      version = fleet.version();
      fleetIsOnWallClock = ClosingClock.allowanceOf(fleet, founded).isPresent();
    }
    return fleetIsOnWallClock;
  }

  /** A manual depot in a fleet on the wall clock takes live facts too, as from Kafka. */
  boolean followsTimeOfDay() {
    return closesByClock() || fleetIsOnWallClock() || founded.liveAllowanceMillis().isPresent();
  }

  /** Under a manual clock nothing says which time is wrong, and a fact moves no time. */
  long latestFact() {
    // Closes by the clock show how late it is, even if both clocks have since been set back.
    long closed = closesByClock() ? log.horizon(log.length()) : Time.NEVER;
    return followsTimeOfDay()
        ? Math.max(latest(AHEAD_MILLIS), Saturating.add(closed, AHEAD_MILLIS))
        : Time.FOR_EVER;
  }

  /** Of two clocks that agree, a caller may have read either. */
  long latestClose() {
    if (!closesByClock()) {
      return latest(AHEAD_MILLIS);
    }
    return lead.time().isDisputed() ? lead.now() : lead.time().latest();
  }

  long latestCloseAhead() {
    return latest(SHUTDOWN_MILLIS);
  }

  private long latest(long aheadMillis) {
    long now = lead.time().latest();
    return now + (followsTimeOfDay() ? aheadMillis : PLAYED_MILLIS);
  }
}
