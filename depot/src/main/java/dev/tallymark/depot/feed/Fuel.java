package dev.tallymark.depot.feed;

import org.jspecify.annotations.Nullable;

/**
 * What one turn may still do before the thread goes back to acknowledging facts. A unit is about a
 * step of the engine, a tenth of a microsecond. Ask before and spend after, so that any makes
 * progress.
 */
final class Fuel {
  static final long A_READ = 100;
  static final long A_SEARCH = 1_000;
  private static final int BYTES_A_UNIT = 4;

  private final @Nullable Fuel whole;
  private long left;

  Fuel(long units) {
    this(units, null);
  }

  /** A share, whatever is left of the whole. What it spends, the whole spends too. */
  Fuel(long units, @Nullable Fuel whole) {
    this.whole = whole;
    left = units;
  }

  boolean isLeft() {
    return left > 0;
  }

  void spend(long units) {
    left -= units;
    if (whole != null) {
      whole.spend(units);
    }
  }

  /** For compressing them. */
  void spendOnBytes(long bytes) {
    spend(bytes / BYTES_A_UNIT);
  }
}
