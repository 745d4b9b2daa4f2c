package dev.tallymark.node;

/**
 * How long some step takes, such as a sync or a round trip. It tells lasting slowness from a pause:
 * steps that overlap count as one, and it takes two slow ones in a row to make slowness usual.
 */
public final class Pace {
  private long lastEnded = Long.MIN_VALUE;
  private long last;
  private long beforeLast;

  /** A step has ended. Both times are steady ones. */
  public void note(long began, long ended) {
    if (began >= lastEnded) {
      lastEnded = ended;
      beforeLast = last;
      last = ended - began;
    }
  }

  public long lastMillis() {
    return last;
  }

  public long usualMillis() {
    return Math.min(last, beforeLast);
  }
}
