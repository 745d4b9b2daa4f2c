package dev.tallymark.engine.query;

import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the terms of an aggregate, one for each of its distinct bindings. */
final class Folding {
  private final Query body;
  private final @Nullable Store seen;
  private final boolean wantsOnlyTheFirst;

  /** The body's results are the variables that tell bindings apart, and then the term. */
  Folding(Machine machine, Query body, boolean ignoresRepeats, boolean wantsOnlyTheFirst) {
    this.body = body;
    this.wantsOnlyTheFirst = wantsOnlyTheFirst;
    seen = body.mayRepeat() && !ignoresRepeats ? machine.scratchSet(body.results().length) : null;
  }

  Query body() {
    return body;
  }

  /** Hands on the terms of the body that was started. False if the fuel ran out. */
  boolean read(LongConsumer taker) {
    Outcome outcome;
    while ((outcome = body.next()) == Outcome.FOUND) {
      long[] binding = body.results();
      if (seen == null || seen.add(binding, Time.NEVER, Need.NOTHING) != Rows.NONE) {
        taker.accept(binding[binding.length - 1]);
      }
      if (wantsOnlyTheFirst) {
        break;
      }
    }
    if (outcome != Outcome.PAUSED) {
      stop();
    }
    return outcome != Outcome.PAUSED;
  }

  void stop() {
    body.stop();
    if (seen != null) {
      seen.clear();
    }
  }
}
