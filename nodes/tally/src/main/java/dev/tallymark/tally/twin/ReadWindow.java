package dev.tallymark.tally.twin;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;

/**
 * How far in event time one program may read the store beyond the closes that it has worked
 * through. A row costs nothing while it waits in the store, but an engine keeps it until those
 * closes pass it. This affects time and memory, never an answer.
 *
 * <p>A program reads freely until it has grown by its allowance. It then gets a <i>lead</i> over
 * its <i>base</i>, which is the close that it is waiting to get past. As with a congestion window,
 * the lead shrinks whenever the allowance is used up, and doubles when the base has crossed it
 * cheaply.
 */
final class ReadWindow {
  private static final long FIRST_LEAD_MILLIS = 6 * 3_600_000;
  private static final int SHRINK_FACTOR = 4;

  /** What a later stage is taken to keep for a tuple. It may be on another node. */
  private static final int BYTES_PER_SENT_TUPLE = 64;

  /** A shard that has passed nothing on for so long is away, and is no longer waited for (I5). */
  private static final long SHARD_PATIENCE_MILLIS = 60_000;

  private static final long UNLIMITED = Long.MAX_VALUE;

  private long leadMillis = UNLIMITED;
  private long ceiling = Time.FOR_EVER;
  private boolean isPaused;

  /** A round lasts until the allowance is used up, or the base has come this far. */
  private long roundEnd;

  private long leastBytesInRound;
  private long sentBytesInRound;
  private boolean isRoundCheap = true;

  private long lastLag = Time.FOR_EVER;
  private long lagMovedAt;

  /** Rows that only a later close would ask for stay in the store. */
  long ceiling() {
    return ceiling;
  }

  boolean isLimited() {
    return leadMillis != UNLIMITED;
  }

  void sentToLaterStage() {
    sentBytesInRound += BYTES_PER_SENT_TUPLE;
  }

  /** If the program has used up its allowance, it reads nothing until the next {@link #follow}. */
  void weigh(long stateBytes, long allowanceBytes) {
    leastBytesInRound = Math.min(leastBytesInRound, stateBytes);
    long growth = stateBytes - leastBytesInRound + sentBytesInRound;
    isRoundCheap &= growth <= allowanceBytes / 2;
    if (growth > allowanceBytes && !isPaused) {
      isPaused = true;
      ceiling = Time.NEVER;
      leadMillis =
          Math.max(
              OldestFirst.LEAD_MILLIS, Math.min(leadMillis / SHRINK_FACTOR, FIRST_LEAD_MILLIS));
    }
  }

  /** {@code base} is {@link Time#FOR_EVER} if the program has nothing to wait for. */
  void follow(long base, long stateBytes) {
    if (isPaused || base >= roundEnd) {
      if (base == Time.FOR_EVER) {
        leadMillis = UNLIMITED;
      } else if (isRoundCheap) {
        leadMillis = Math.min(leadMillis, UNLIMITED / 4) * 2;
      }
      isPaused = false;
      roundEnd = Saturating.add(base, leadMillis);
      leastBytesInRound = stateBytes;
      sentBytesInRound = 0;
      isRoundCheap = true;
    }
    // Each step scans the segments again that hold rows from both sides of the ceiling.
    if (Saturating.add(base, leadMillis / 2) >= ceiling) {
      ceiling = Saturating.add(base, leadMillis);
    }
  }

  /**
   * Takes the close at which the hindmost stage lags, and says whether that is worth waiting for.
   *
   * @param isAtWork whether that stage is working towards a later one, and so waits for no shard
   */
  boolean isWorthWaitingFor(long lag, boolean isAtWork, long nowMillis) {
    if (lag != lastLag || isAtWork) {
      lastLag = lag;
      lagMovedAt = nowMillis;
    }
    return nowMillis - lagMovedAt < SHARD_PATIENCE_MILLIS;
  }
}
