package dev.tallymark.flink.job;

import java.util.Arrays;

/**
 * One parcel's state, as a flat array: the time of its timer, then a time and a depot for each scan
 * that still matters. A scan that can no longer be an alert is a witness, and is kept only while an
 * earlier scan, which it would cancel, can still come.
 */
final class Trail {
  interface Alerts {
    void raise(int depot, long at);
  }

  static final int WITNESS = -1;
  static final long NEVER = Long.MAX_VALUE;
  static final long DAY = 86_400_000;

  private Trail() {}

  static long[] empty() {
    return new long[] {NEVER};
  }

  static long timer(long[] trail) {
    return trail[0];
  }

  static void setTimer(long[] trail, long time) {
    trail[0] = time;
  }

  /** The trail with one more scan. The given one may be written over. */
  static long[] add(long[] trail, long at, int depot, long watermark) {
    int size = 1;
    long own = depot;
    for (int i = 1; i < trail.length; i += 2) {
      long otherAt = trail[i];
      long other = cancels(at, otherAt) ? WITNESS : trail[i + 1];
      if (cancels(otherAt, at) || (otherAt == at && other == depot)) {
        own = WITNESS;
      }
      if (other != WITNESS || otherAt > watermark) {
        trail[size++] = otherAt;
        trail[size++] = other;
      }
    }
    long[] result = size + 2 == trail.length ? trail : Arrays.copyOf(trail, size + 2);
    result[size] = at;
    result[size + 1] = own;
    return result;
  }

  /** Raises the alerts that are final at this time, and gives what is left. */
  static long[] settle(long[] trail, long time, Alerts alerts) {
    int size = 1;
    for (int i = 1; i < trail.length; i += 2) {
      boolean witness = trail[i + 1] == WITNESS;
      if (trail[i] + (witness ? 0 : DAY) > time) {
        trail[size++] = trail[i];
        trail[size++] = trail[i + 1];
      } else if (!witness) {
        alerts.raise((int) trail[i + 1], trail[i]);
      }
    }
    return size == trail.length ? trail : Arrays.copyOf(trail, size);
  }

  /** When the first alert is due; without one, when all can be forgotten. */
  static long due(long[] trail) {
    long alert = NEVER;
    long last = Long.MIN_VALUE;
    for (int i = 1; i < trail.length; i += 2) {
      alert = trail[i + 1] == WITNESS ? alert : Math.min(alert, trail[i] + DAY);
      last = Math.max(last, trail[i]);
    }
    return alert != NEVER || trail.length == 1 ? alert : last;
  }

  private static boolean cancels(long later, long earlier) {
    return earlier < later && later <= earlier + DAY;
  }
}
