package dev.tallymark.depot.feed;

import dev.tallymark.node.link.Pace;

/**
 * Holds one flow's backfills to the rate that the twin has named. A window is not enough: the
 * windows of hundreds of depots together are seconds of work, and a live seal would wait behind it.
 */
final class Ration {
  /** Until the twin has answered the first seal. It would do for a fleet of 500. */
  private static final long FIRST_BYTES_A_MILLI = 64;

  private static final long SAVED_MILLIS = 5;
  private static final int MESSAGE_BYTES = 32 << 10;

  /** What a seal costs the twin, as bytes of tuples, with much to spare. */
  private static final int SEAL_BYTES = 4 << 10;

  private long bytesAMilli = FIRST_BYTES_A_MILLI;
  private long owed;
  private long paidAt;

  /** Depots hear of a program together, and must not all send their first messages together. */
  Ration(long random, long now) {
    owed = Math.floorMod(random, MESSAGE_BYTES);
    paidAt = now;
  }

  void follow(Pace pace, long now) {
    bytesAMilli = pace.bytesAMilli() > 0 ? pace.bytesAMilli() : FIRST_BYTES_A_MILLI;
    owed = Math.max(owed - (now - paidAt) * bytesAMilli, -SAVED_MILLIS * bytesAMilli);
    paidAt = now;
  }

  void spend(long bytes) {
    owed += bytes;
  }

  /** Zero if a backfill may go on. */
  long waitMillis() {
    return Math.ceilDiv(Math.max(0, owed), bytesAMilli);
  }

  /** How far apart the seals must be that speak of backfills alone. */
  long sealMillis() {
    return SEAL_BYTES / bytesAMilli;
  }
}
