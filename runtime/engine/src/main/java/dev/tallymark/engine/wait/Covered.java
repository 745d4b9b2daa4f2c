package dev.tallymark.engine.wait;

import dev.tallymark.seal.Need;

/**
 * Proof that one cut covers all of a row's need. Only {@link Waiting} makes one, and a point that
 * reads changing relations cannot be decided without it.
 */
public final class Covered {
  private final int row;
  private final long stamp;
  private final Need need;

  Covered(int row, long stamp, Need need) {
    this.row = row;
    this.stamp = stamp;
    this.need = need;
  }

  public int row() {
    return row;
  }

  /** The latest time that was waited for. */
  public long stamp() {
    return stamp;
  }

  public Need need() {
    return need;
  }
}
