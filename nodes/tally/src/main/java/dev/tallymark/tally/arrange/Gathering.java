package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.DeployBurst;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps new arrangements out of the orders while a burst of deploys still adds to them, so that the
 * depots read their logs once for the whole burst.
 *
 * <p>One waits until the burst has ended, but no longer than its backfill would take. In a crowd,
 * all wait for as long as the {@link DeployBurst} says. But long backfills of whole streams begin
 * once the crowd has stopped adding to them, since they are what it takes longest to wait for.
 */
final class Gathering {
  /** About what it costs to open a depot's flow, and to hand it over. */
  private static final long PASS_MILLIS_A_DEPOT = 3;

  /** A backfill is taken to be at least this many times quicker than real time. */
  private static final long TIMES_REAL_TIME = 2_000;

  /** A pass is long if it takes this many of the shortest gaps, which is ten seconds. */
  private static final int LONG_PASS_GAPS = 32;

  /** Whole arrangements have settled once so many crowds of programs have added nothing. */
  private static final int SETTLING_CROWDS = 25;

  /** By the steady clock. */
  private record Wait(long beganAt, long longestMillis) {}

  private final Clock clock;
  private final SupplyLimits limits;
  private final Map<SharedArrangement, Wait> waits = new LinkedHashMap<>();
  private final RowIntake intake;
  private final DeployBurst burst;
  private long deploysWhenWholeGrew;

  Gathering(Clock clock, SupplyLimits limits, RowIntake intake) {
    this.clock = clock;
    this.limits = limits;
    this.intake = intake;
    burst = new DeployBurst(clock, limits.burst());
  }

  DeployBurst burst() {
    return burst;
  }

  /** How long it may pay to wait, for so much history. */
  long patienceMillis(long historyMillis) {
    long shortest = limits.burst().shortestGapMillis();
    // In a crowd even tables without a past wait, or each would make an arrangement.
    long least = burst.isCrowd() ? shortest : 0;
    long pass = Math.min(Math.max(historyMillis / TIMES_REAL_TIME, least), wholePassMillis());
    return pass < shortest ? 0 : Math.min(pass, limits.burst().longestWaitMillis());
  }

  /** By the steady clock, given when a pass was first wanted. */
  long crowdHoldsUntil(long wantedAt) {
    return burst.crowdHoldsUntil(wantedAt, wholePassMillis());
  }

  /** The arrangement is new or has gained rows. It has waited for as long as {@code elder} has. */
  void widened(SharedArrangement one, SharedArrangement elder, long patienceMillis) {
    Wait before = waits.getOrDefault(elder, new Wait(clock.steadyMillis(), 0));
    waits.put(one, new Wait(before.beganAt, Math.max(before.longestMillis, patienceMillis)));
    one.supply.phase = Supply.Phase.GATHERING;
  }

  /** A table that reads all rows has added to it. */
  void widenedForAll(SharedArrangement one) {
    if (waits.containsKey(one) && isLongAndWhole(one)) {
      deploysWhenWholeGrew = burst.deploys();
    }
  }

  void makeDue(SharedArrangement one) {
    one.supply.phase = Supply.Phase.DUE;
    one.movedMillis = clock.steadyMillis();
    intake.reorder();
  }

  void forget(SharedArrangement retired) {
    waits.remove(retired);
  }

  /** Ends the waits that are over. Returns when the next will be, by the steady clock. */
  OptionalLong release() {
    long next = Long.MAX_VALUE;
    for (SharedArrangement one : List.copyOf(waits.keySet())) {
      if (one.supply.isSuperseded) {
        continue; // Its readers are all about to leave.
      }
      Wait wait = requireNonNull(waits.get(one));
      long own = Math.min(burst.endsAt(wait.longestMillis), wait.beganAt + wait.longestMillis);
      long due = Math.max(own, crowdHoldsUntil(wait.beganAt));
      if (due <= clock.steadyMillis() || (isLongAndWhole(one) && haveWholesSettled())) {
        waits.remove(one);
        makeDue(one);
      } else {
        next = Math.min(next, due);
      }
    }
    return next == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(next);
  }

  private boolean isLongAndWhole(SharedArrangement one) {
    return one.supply.filters().isWhole()
        && requireNonNull(waits.get(one)).longestMillis
            >= LONG_PASS_GAPS * limits.burst().shortestGapMillis();
  }

  private boolean haveWholesSettled() {
    return burst.deploys() - deploysWhenWholeGrew
        > (long) SETTLING_CROWDS * limits.burst().crowdPrograms();
  }

  private long wholePassMillis() {
    return intake.mostFacts() * limits.passNanosPerFact() / 1_000_000
        + PASS_MILLIS_A_DEPOT * intake.depotCount();
  }
}
