package dev.tallymark.tally.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;

/**
 * Keeps the depots that backfill one arrangement level in event time. Rows leave an arrangement in
 * the order in which they came, so a small depot that ran days ahead of the hub would pin them all.
 *
 * <p>The depots may go a certain lead past the slowest. The lead adapts, so that each step brings
 * enough rows to hide a round trip.
 */
final class BackfillWindow {
  private static final long FIRST_LEAD_MILLIS = 600_000;
  private static final long LONGEST_LEAD_MILLIS = 1L << 50;
  private static final long FEWEST_ROWS_PER_STEP = 100_000;
  private static final long MOST_ROWS_PER_STEP = 4 * FEWEST_ROWS_PER_STEP;

  private long leadMillis = FIRST_LEAD_MILLIS;
  private long limit;
  private long rowsInStep;
  private boolean begun;

  BackfillWindow(long since) {
    limit = Saturating.add(since, leadMillis);
  }

  /** A depot that is far behind stops at its first close from this time on. */
  long limit() {
    return limit;
  }

  /**
   * How far it has come. Before its first step nothing tells where the depots' logs begin, and the
   * limit may lie far before that. It is then given the benefit of the doubt.
   */
  long reached() {
    return begun ? limit : Time.FOR_EVER;
  }

  long leadMillis() {
    return leadMillis;
  }

  void count(long rows) {
    rowsInStep += rows;
  }

  /** Raises the limit once the slowest depot has used half of its lead. */
  void follow(long slowestClose) {
    if (Saturating.add(slowestClose, leadMillis / 2) < limit) {
      return;
    }
    if (rowsInStep < FEWEST_ROWS_PER_STEP) {
      leadMillis = Math.min(LONGEST_LEAD_MILLIS, 2 * leadMillis);
    } else if (rowsInStep > MOST_ROWS_PER_STEP) {
      leadMillis = Math.max(1, leadMillis / 2);
    }
    rowsInStep = 0;
    begun = true;
    limit = Math.max(limit, Saturating.add(slowestClose, leadMillis));
  }

  /** Moves no further than the other, whose steps are then sized for the rows of both. */
  void keepUpWith(BackfillWindow rear) {
    if (rear.limit >= limit) {
      limit = rear.limit;
      leadMillis = rear.leadMillis;
      begun |= rear.begun;
      rear.rowsInStep += rowsInStep;
      rowsInStep = 0;
    }
  }
}
