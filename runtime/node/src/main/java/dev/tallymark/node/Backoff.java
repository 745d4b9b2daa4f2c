package dev.tallymark.node;

/**
 * Says when a request that has had no reply may be repeated: after half of the time that it has
 * waited already. The request may still be in a line's queue, and repeats at a fixed rate can fill
 * a thin line so that no reply ever comes in time.
 */
public final class Backoff {
  private final long longestMillis;
  private boolean hasAsked;
  private long firstAskedAt;
  private long dueAt;

  public Backoff(long longestMillis) {
    this.longestMillis = longestMillis;
  }

  /** If it says yes, the request counts as sent. The time is a steady one. */
  public boolean mayAsk(long now) {
    if (hasAsked && now < dueAt) {
      return false;
    }
    firstAskedAt = hasAsked ? firstAskedAt : now;
    hasAsked = true;
    dueAt = now + Math.min((now - firstAskedAt) / 2, longestMillis);
    return true;
  }

  /** A reply has come, or the request is another. */
  public void reset() {
    hasAsked = false;
  }
}
