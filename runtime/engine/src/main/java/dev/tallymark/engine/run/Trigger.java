package dev.tallymark.engine.run;

import dev.tallymark.engine.query.Outcome;
import dev.tallymark.engine.query.Query;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query, and what to do with each of its bindings. */
final class Trigger {
  private final Query query;
  private final Consumer<Query> action;
  private @Nullable RepeatedJoins repeats;
  private boolean running;

  Trigger(Query query, Consumer<Query> action) {
    this.query = query;
    this.action = action;
  }

  Trigger skipping(RepeatedJoins these) {
    repeats = these;
    return this;
  }

  void fetch(int[] rows, int from, int to) {
    query.fetch(rows, from, to);
  }

  /** False if the fuel ran out; the next call then goes on with the same row. */
  boolean fire(int row) {
    if (!running) {
      if (repeats != null && repeats.isRepeat(row)) {
        return true;
      }
      query.start(row);
    }
    Outcome outcome;
    while ((outcome = query.next()) == Outcome.FOUND) {
      action.accept(query);
    }
    running = outcome == Outcome.PAUSED;
    if (!running && repeats != null) {
      repeats.noteJoined(row);
    }
    return !running;
  }
}
