package dev.tallymark.tally.twin;

/**
 * Divides the time of a twin's thread between taking in history and all else. One step of that may
 * take a second, so it is paid for afterwards, by as long a wait as the programs' claim demands.
 */
final class HistoryShare {
  /** Who else needs the thread, in rising order of their claim. */
  enum Rival {
    /** Programs that are catching up. They also work {@linkplain SpareCores beside the thread}. */
    BEHIND(4),

    /** Live programs that have been busy for longer than a close takes. */
    BUSY(1),

    /** Other live programs, or a live depot whose messages wait. */
    LIVE(0.25);

    /** History gets so many times the time that all else has had. */
    private final double ratio;

    Rival(double ratio) {
      this.ratio = ratio;
    }
  }

  /** A flooded twin has few turns, which must then do more. */
  private static final long MOST_SAVED_MILLIS = 256;

  /** A step that took longer was held up by a pause or by the disk. */
  private static final long MOST_OWED_MILLIS = 1_000;

  private double leftMillis;
  private long countedUntil;

  HistoryShare(long now) {
    countedUntil = now;
  }

  /** A turn begins. The clock has whole milliseconds, so it counts as some time in any case. */
  void beginTurn(Rival rival, long now) {
    double earned = Math.max(rival.ratio * (now - countedUntil), Math.min(rival.ratio, 1));
    leftMillis = Math.min(leftMillis + earned, MOST_SAVED_MILLIS);
    countedUntil = now;
  }

  /** Nobody else needs the thread, so nothing is owed. */
  void beginFreeTurn(long now) {
    beginTurn(Rival.BUSY, now);
    leftMillis = Math.max(leftMillis, 1);
  }

  boolean hasTimeLeft() {
    return leftMillis >= 1;
  }

  /** All the time since the last call was a step's. */
  void stepped(long now) {
    leftMillis = Math.max(leftMillis - Math.max(1, now - countedUntil), -MOST_OWED_MILLIS);
    countedUntil = now;
  }

  /** There was no history to take in. Time is not saved up meanwhile. */
  void lapse() {
    leftMillis = Math.min(leftMillis, 0);
  }
}
