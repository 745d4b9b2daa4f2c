package dev.tallymark.tally.why;

import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;

/**
 * The candidates that are one version's to decide: those that would be final after {@code from},
 * and by {@code until}. A probe runs its rules over all of history, so it finds the others too.
 *
 * @param hasEnded whether the program's progress has passed its end
 */
record VersionSpan(long from, long until, boolean hasEnded) {
  enum Place {
    BEFORE,
    WITHIN,

    /** The version was stopped while it waited, so the next has caught up on that. */
    OPEN_AT_END,
    AFTER
  }

  boolean includes(long stamp) {
    return stamp == Time.NEVER || (from < stamp && stamp <= until);
  }

  Place placeOf(Subject subject, Rule rule, Candidates.Fate fate) {
    long clock =
        rule.body().stream()
            .flatMap(literal -> subject.clockOf(literal).stream())
            .map(term -> fate.key().getOrDefault(term, term))
            .mapToLong(term -> term instanceof Term.Numeric time ? time.bits() : Time.NEVER)
            .reduce(Time.NEVER, Math::max);
    long stamp = Math.max(clock, fate.waitsThrough());
    if (stamp > until || (hasEnded && fate.mayWaitLonger())) {
      return clock > until ? Place.AFTER : Place.OPEN_AT_END;
    }
    return stamp == Time.NEVER || from < stamp || fate.mayWaitLonger()
        ? Place.WITHIN
        : Place.BEFORE;
  }
}
