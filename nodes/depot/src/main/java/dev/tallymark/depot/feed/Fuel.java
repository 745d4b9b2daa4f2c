package dev.tallymark.depot.feed;

import dev.tallymark.node.Clock;
import org.jspecify.annotations.Nullable;

/**
 * What one turn may still do before the lane's thread turns to its other work. Ask before and spend
 * after, so that any makes progress.
 *
 * <p>A unit is about a step of the engine, a tenth of a microsecond. On cold code or a crowded
 * machine it is ten times that, so the clock has a say too. The units make the simulator, whose
 * clock stands still during a turn, pause in the same places.
 */
final class Fuel {
  static final long A_READ = 100;
  static final long A_SEARCH = 1_000;
  private static final int BYTES_A_UNIT = 4;
  private static final long UNITS_A_MILLI = 10_000;
  private static final long UNITS_A_GLANCE = 500;

  private final @Nullable Fuel whole;
  private final @Nullable Clock clock;
  private final long deadline;
  private long left;
  private long glanceAt;

  Fuel(long units, Clock clock) {
    whole = null;
    this.clock = clock;
    deadline = clock.steadyMillis() + 1 + units / UNITS_A_MILLI;
    left = units;
    glanceAt = units - UNITS_A_GLANCE;
  }

  /** A share, whatever is left of the whole. What it spends, the whole spends too. */
  Fuel(long units, Fuel whole) {
    this.whole = whole;
    clock = null;
    deadline = Long.MAX_VALUE;
    left = units;
  }

  boolean isLeft() {
    if (clock != null && left <= glanceAt) {
      glanceAt = left - UNITS_A_GLANCE;
      left = clock.steadyMillis() < deadline ? left : 0;
    }
    return left > 0;
  }

  long left() {
    return left;
  }

  void spend(long units) {
    left -= units;
    if (whole != null) {
      whole.spend(units);
    }
  }

  /** For compressing or saving them. */
  void spendOnBytes(long bytes) {
    spend(bytes / BYTES_A_UNIT);
  }
}
