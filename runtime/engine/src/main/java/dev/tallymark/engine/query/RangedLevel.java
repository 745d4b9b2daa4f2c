package dev.tallymark.engine.query;

/** A loop over the rows that have a value from some interval in one column. */
abstract class RangedLevel extends Level {
  /** Once it is open: no row that it will give has a lesser value. */
  abstract long least();

  abstract long greatest();

  /** Once it is open: starts again, on this part of its interval alone. */
  abstract void reopen(long[] registers, long from, long through);
}
