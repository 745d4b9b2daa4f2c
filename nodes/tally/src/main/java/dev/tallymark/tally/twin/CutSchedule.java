package dev.tallymark.tally.twin;

/**
 * Decides when a twin makes cuts. Most answers wait for the last seal of a close, so that one gets
 * a cut at once. The hundreds before it matter only to needs that name depots, and share a few.
 */
final class CutSchedule {
  /** Each cut at which some programs lag by themselves costs as much as so many that share one. */
  static final int PROGRAMS_A_CUT = 16;

  private static final long LEAST_REST_MILLIS = 2;
  private static final int PLACES_PER_REST_MILLI = 64;

  /** A cut is followed by a rest of so many times its cost. */
  private static final int ROUTINE_REST = 12;

  private static final int URGENT_REST = 4;

  /** A cut that took longer than this allows for was held up by a pause, and was not that dear. */
  private static final long LONGEST_REST_MILLIS = 250;

  /** With so many programs behind, cuts rest twice as long. The thread is what those wait for. */
  private static final int PROGRAMS_PER_FURTHER_REST = 512;

  private static final int MOST_RESTS = 5;

  /** For so long after the last seal, rows, programs and stages that trailed it are urgent too. */
  private static final long URGENT_MILLIS = 100;

  private final Spacing urgentCuts = new Spacing();
  private boolean isOwed = true;
  private boolean isUrgent;
  private long urgentUntil = Long.MIN_VALUE;
  private long madeAt = Long.MIN_VALUE / 2;
  private long urgentAt = Long.MIN_VALUE / 2;
  private long routineDue = Long.MIN_VALUE / 2;

  /**
   * A seal has taken effect. {@code isLast} if it completes a close, of the depots or of a shard.
   */
  void sealed(boolean isLast, long now) {
    urgentUntil = isLast ? now + URGENT_MILLIS : urgentUntil;
    isUrgent |= now < urgentUntil;
    isOwed = true;
  }

  /** Whether the last cut lacks some seal. */
  boolean isOwed() {
    return isOwed;
  }

  /** When the cut that is owed should be made, by the steady clock. */
  long due() {
    return isUrgent
        ? Math.max(urgentAt + LEAST_REST_MILLIS, urgentCuts.due(true))
        : Math.max(madeAt + LEAST_REST_MILLIS, routineDue);
  }

  /** {@code behind} counts the programs that are in a backfill. */
  void made(long began, long now, int depots, int behind) {
    int places = depots + behind;
    int rests = Math.min(1 + behind / PROGRAMS_PER_FURTHER_REST, MOST_RESTS);
    // The clock has whole milliseconds, so the first may be next to nothing.
    long cost = Math.max(0, now - began - 1);
    if (isUrgent) {
      urgentAt = now;
      urgentCuts.done(now, rests * Math.min(URGENT_REST * cost, LONGEST_REST_MILLIS));
    }
    routineDue =
        now
            + rests
                * Math.min(
                    places / PLACES_PER_REST_MILLI + ROUTINE_REST * cost, LONGEST_REST_MILLIS);
    madeAt = now;
    isOwed = false;
    isUrgent = false;
  }
}
