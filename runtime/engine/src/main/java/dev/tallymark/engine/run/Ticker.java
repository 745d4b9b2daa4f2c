package dev.tallymark.engine.run;

import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;

/** Adds the multiples of a period to its table, as the horizon passes them. */
final class Ticker {
  private final LiveTable table;
  private final long period;
  private final long[] tuple = new long[1];

  // For ever, which no horizon reaches, once the multiples have run out.
  private long next;

  Ticker(LiveTable table, long period, long since) {
    this.table = table;
    this.period = period;
    long past = Math.floorMod(since, period);
    next = past == 0 ? since : after(since, period - past);
  }

  /** Adds the next tick, if it is due. */
  boolean tick(long horizon) {
    if (!isDue(horizon)) {
      return false;
    }
    tuple[0] = next;
    table.add(tuple, next, Need.NOTHING);
    next = after(next, period);
    return true;
  }

  boolean isDue(long horizon) {
    return next <= horizon && next != Time.FOR_EVER && horizon != Time.NEVER;
  }

  long next() {
    return next;
  }

  void resumeAt(long time) {
    next = time;
  }

  private static long after(long time, long step) {
    return time + step < time ? Time.FOR_EVER : time + step;
  }
}
