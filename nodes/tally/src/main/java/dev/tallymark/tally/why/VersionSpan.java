package dev.tallymark.tally.why;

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

  /** As far as the candidate's key shows it. */
  Place placeOf(Subject subject, Candidates.Fate fate) {
    long stamp = fate.shownStamp(subject);
    if (stamp > until || (hasEnded && fate.mayWaitLonger())) {
      return fate.shownClock(subject) > until ? Place.AFTER : Place.OPEN_AT_END;
    }
    return stamp == Time.NEVER || from < stamp || fate.mayWaitLonger()
        ? Place.WITHIN
        : Place.BEFORE;
  }
}
