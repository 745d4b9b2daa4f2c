package dev.tallymark.tally.twin;

/**
 * Spaces out some bookkeeping that grows with the programs that are behind. What live answers wait
 * for may put a few rests off until later. So a backfill does not delay those answers, and the
 * bookkeeping still gets no more time in all.
 */
final class Spacing {
  /** It is made up for before the next close. */
  private static final long MOST_PUT_OFF_MILLIS = 600;

  private long restedAt = Long.MIN_VALUE / 2;

  /** When it may next be done, by the steady clock. */
  long due(boolean isUrgent) {
    return isUrgent ? restedAt - MOST_PUT_OFF_MILLIS : restedAt;
  }

  void done(long now, long restMillis) {
    restedAt = Math.max(restedAt, now) + restMillis;
  }
}
