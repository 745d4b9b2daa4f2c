package dev.tallymark.engine.query;

import dev.tallymark.engine.store.Index;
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

  /** The large index that this is about to search, which has been told so. Only a hint. */
  @Nullable Index expect(long[] registers) {
    return null;
  }

  abstract void open(long[] registers);

  abstract Outcome next(long[] registers);
}
