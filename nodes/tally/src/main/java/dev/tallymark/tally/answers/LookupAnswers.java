package dev.tallymark.tally.answers;

import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.tally.Tally;
import java.util.Optional;

/**
 * Answers that no log holds. Their question has ended when they are read, so their seals are gone.
 */
public final class LookupAnswers {
  /** Stands in a seal's id where a program's number does. */
  static final long NO_PROGRAM = Long.MAX_VALUE;

  private LookupAnswers() {}

  public static Tally.Answer of(Relation relation, Tuple tuple, long fleetIdentity) {
    Optional<String> seal = SealId.of(NO_PROGRAM, tuple, fleetIdentity);
    return new Tally.Answer(
        relation, tuple.values(), tuple.stamp(), tuple.need(), seal, "", 1, false);
  }
}
