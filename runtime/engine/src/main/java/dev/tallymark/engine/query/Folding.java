package dev.tallymark.engine.query;

import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the terms of an aggregate, one for each of its distinct bindings. */
final class Folding {
  private final Query body;
  private final @Nullable Store seen;

  /** The body's results are the variables that tell bindings apart, and then the term. */
  Folding(Machine machine, Query body, boolean ignoresRepeats) {
    this.body = body;
    seen = body.mayRepeat() && !ignoresRepeats ? machine.scratchSet(body.results().length) : null;
  }

  Query body() {
    return body;
  }

  /**
   * Hands on the terms of the body that was started, while they are wanted. False if the fuel ran
   * out.
   */
  boolean read(LongPredicate taker) {
    Outcome outcome;
    while ((outcome = body.next()) == Outcome.FOUND) {
      long[] binding = body.results();
      boolean isNew = seen == null || seen.add(binding, Time.NEVER, Need.NOTHING) != Rows.NONE;
      if (isNew && !taker.test(binding[binding.length - 1])) {
        break;
      }
    }
    if (outcome != Outcome.PAUSED && seen != null) {
      seen.clear();
    }
    return outcome != Outcome.PAUSED;
  }
}
