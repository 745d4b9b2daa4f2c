package dev.tallymark.engine.query;

import org.jspecify.annotations.Nullable;

/** One loop of a query. All its state is in fields, so that it can stop when the fuel runs out. */
abstract class Level {
  /** What each binding must pass before the next level is opened. */
  Check[] checks = {};

  /** Whether nothing later can tell its bindings apart, so that one is enough. */
  boolean once;

  /** Whether the query may stop at an early binding of this level. */
  boolean stopsEarly;

  boolean finished;

  /**
   * Notes a search that is to come, and returns the level that can {@link #fetchExpected} for it,
   * if any. Only a hint. Of the registers, only those that {@code known} binds are valid.
   */
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    return null;
  }

  void fetchExpected() {}

  abstract void open(long[] registers);

  abstract Outcome next(long[] registers);
}
