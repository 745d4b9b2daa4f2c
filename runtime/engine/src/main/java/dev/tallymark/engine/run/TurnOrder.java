package dev.tallymark.engine.run;

import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.query.Outcome;
import dev.tallymark.engine.query.Query;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes {@link Step.Decide#order}: when a candidate on a cycle through a point has its turn. */
final class TurnOrder {
  private final Query level;

  /** The time that the level is a multiple or a shift of. Null if they are the same. */
  private final @Nullable Query time;

  /** {@code compile} gives the query that computes a term from a candidate's row. */
  TurnOrder(Term level, Function<Term, Query> compile) {
    this.level = compile.apply(level);
    Term inner = level;
    while (inner instanceof Term.Call call
        && (call.functor() == Functor.ADD || call.functor() == Functor.MULTIPLY)) {
      inner = call.arguments().getFirst();
    }
    time =
        inner instanceof Term.Call call && call.functor() == Functor.WRAPPING
            ? compile.apply(inner)
            : null;
  }

  /** A candidate whose time has no value derives nothing, and may go first. */
  long of(int row) {
    if (hasValue(level, row)) {
      return level.results()[0];
    }
    if (time != null && hasValue(time, row)) {
      throw new Runaway(
          "a time on a cycle through a negation or an aggregate is too far from 1970 to be put in order");
    }
    return Time.NEVER;
  }

  private static boolean hasValue(Query query, int row) {
    query.start(row);
    return query.next() == Outcome.FOUND;
  }
}
