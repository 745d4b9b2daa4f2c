package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps new arrangements out of the orders while a burst of deploys still adds to them, so that the
 * depots read their logs once for the whole burst.
 *
 * <p>One waits until the burst has ended, or has lasted twice as long as when it last gained
 * anything. It never waits longer than its backfill would take, or than those that the burst has
 * already caused for its stream and key.
 */
final class Gathering {
  private static final long GAP_MILLIS_A_TABLE = 10;
  private static final int LONGEST_GAP_FACTOR = 10;
  private static final int MOST_DOUBLINGS = 16;

  /** In a larger burst even tables without a past wait, or each would make an arrangement. */
  private static final int CROWD_TABLES = 100;

  /** A backfill is taken to be at least this many times quicker than real time. */
  private static final long TIMES_REAL_TIME = 2_000;

  /** By the steady clock. */
  private record Wait(long beganAt, long widenedAt, long longestMillis) {}

  private final Clock clock;
  private final SupplyLimits limits;
  private final Map<SharedArrangement, Wait> waits = new LinkedHashMap<>();
  private final Map<StreamKey, Integer> releasesInBurst = new HashMap<>();
  private long burstBeganAt;
  private long lastTableAt;
  private long tablesInBurst;

  Gathering(Clock clock, SupplyLimits limits) {
    this.clock = clock;
    this.limits = limits;
  }

  /** A new program's table is about to be given an arrangement. */
  void noteTable() {
    long now = clock.steadyMillis();
    if (tablesInBurst == 0 || now > lastTableAt + gapMillis()) {
      burstBeganAt = now;
      tablesInBurst = 0;
      releasesInBurst.clear();
    }
    lastTableAt = now;
    tablesInBurst++;
  }

  boolean isCrowd() {
    return tablesInBurst > CROWD_TABLES;
  }

  /** How long it may pay to wait, for so much history of logs with at most so many facts. */
  long patienceMillis(long historyMillis, long mostFacts) {
    long wholePass = mostFacts * limits.passNanosPerFact() / 1_000_000;
    long least = tablesInBurst > CROWD_TABLES ? limits.shortestGapMillis() : 0;
    long pass = Math.min(Math.max(historyMillis / TIMES_REAL_TIME, least), wholePass);
    return pass < limits.shortestGapMillis() ? 0 : Math.min(pass, limits.longestWaitMillis());
  }

  /** The arrangement is new or has gained rows. It has waited for as long as {@code elder} has. */
  void widened(SharedArrangement one, SharedArrangement elder, long patienceMillis) {
    long now = clock.steadyMillis();
    Wait before = waits.getOrDefault(elder, new Wait(now, now, 0));
    int doublings =
        Math.min(releasesInBurst.getOrDefault(StreamKey.of(one.spec()), 0), MOST_DOUBLINGS);
    long longest = Math.min(patienceMillis << doublings, limits.longestWaitMillis());
    waits.put(one, new Wait(before.beganAt, now, Math.max(before.longestMillis, longest)));
    one.supply.phase = Supply.Phase.GATHERING;
  }

  void makeDue(SharedArrangement one) {
    one.supply.phase = Supply.Phase.DUE;
    one.movedMillis = clock.steadyMillis();
  }

  void forget(SharedArrangement retired) {
    waits.remove(retired);
  }

  /** Ends the waits that are over, and says whether there were any. */
  boolean release() {

    List<SharedArrangement> due =
        waits.keySet().stream().filter(one -> dueAt(one) <= clock.steadyMillis()).toList();
    for (SharedArrangement one : due) {
      waits.remove(one);
      releasesInBurst.merge(StreamKey.of(one.spec()), 1, Integer::sum);
      makeDue(one);
    }
    return !due.isEmpty();
  }

  /** By the steady clock, when the next wait will be over. */
  OptionalLong nextDue() {
    return waits.keySet().stream().mapToLong(this::dueAt).filter(at -> at < Long.MAX_VALUE).min();
  }

  /** A burst has ended after so long without a new table. */
  private long gapMillis() {
    long shortest = limits.shortestGapMillis();
    return Math.min(shortest + GAP_MILLIS_A_TABLE * tablesInBurst, LONGEST_GAP_FACTOR * shortest);
  }

  /** One whose readers are all about to leave is never worth ordering. */
  private long dueAt(SharedArrangement one) {
    if (one.supply.isSuperseded) {
      return Long.MAX_VALUE;
    }
    Wait wait = requireNonNull(waits.get(one));
    long gap = gapMillis();
    long settledAt = wait.widenedAt + gap + Math.max(0, wait.widenedAt - burstBeganAt);
    return Math.min(Math.min(lastTableAt + gap, settledAt), wait.beganAt + wait.longestMillis);
  }
}
