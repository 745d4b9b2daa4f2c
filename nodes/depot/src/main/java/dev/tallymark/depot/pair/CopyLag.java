package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

/**
 * Whether a peer's copy keeps up with this node's log. A count of entries cannot tell that, since a
 * few of them may take a minute to copy. So it sets the peer one goal after another.
 */
final class CopyLag {
  /** What this node had committed when the peer reached its last goal, or -1 before any. */
  private long goal = -1;

  private long goalSetAt;

  /** The last goal that the peer reached in time, or -1. */
  private long reached = -1;

  /** The peer has told of its length. Times are steady ones. */
  void heard(long length, long committed, long now) {
    if (length >= committed) {
      reached = committed;
    } else if (goal < 0 || length < reached) {
      reached = -1;
    } else if (length >= goal) {
      reached = isInTime(now) ? goal : -1;
    } else {
      return;
    }
    goal = committed;
    goalSetAt = now;
  }

  boolean keepsUp(long now) {
    return reached >= 0 && isInTime(now);
  }

  private boolean isInTime(long now) {
    return now - goalSetAt < TIMES.inStepMillis();
  }
}
