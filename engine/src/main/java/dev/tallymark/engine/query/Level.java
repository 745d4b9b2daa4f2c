package dev.tallymark.engine.query;

/** One loop of a query. All its state is in fields, so that it can stop when the fuel runs out. */
abstract class Level {
  /** What each binding must pass before the next level is opened. */
  Check[] checks = {};

  /** Whether nothing later can tell its bindings apart, so that one is enough. */
  boolean once;

  boolean finished;

  abstract void open(long[] registers);

  abstract Outcome next(long[] registers);
}
