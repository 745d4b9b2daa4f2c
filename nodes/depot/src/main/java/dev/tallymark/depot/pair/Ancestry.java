package dev.tallymark.depot.pair;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The random ids of the terms that a copy of the log comes after, ending with its own. The numbers
 * of terms recur after a rollback, and digests expire with their entries. These ids do neither.
 */
record Ancestry(List<Long> termIds) {
  static final Ancestry NONE = new Ancestry(List.of());

  /** The id of no term. */
  static final long NO_TERM = 0;

  /** A copy from before so many terms is not known for an ancestor, so the twins must refute it. */
  static final int MAX_TERMS = 1024;

  /**
   * Stores of formats 1 to 3 have only the term's number. Its id is even, and drawn ones are odd.
   */
  static Ancestry ofNumberedTerm(long term) {
    return term == 0 ? NONE : new Ancestry(List.of(term << 1));
  }

  long lastTermId() {
    return termIds.isEmpty() ? NO_TERM : termIds.getLast();
  }

  boolean endsInSameTermAs(Ancestry other) {
    return !termIds.isEmpty() && lastTermId() == other.lastTermId();
  }

  /** Whether a pair that knew of the other's last term has gone on to this one's. */
  boolean descendsFrom(Ancestry other) {
    return !endsInSameTermAs(other) && termIds.contains(other.lastTermId());
  }

  /** A new term also comes after the copy that gave way, which may return on an old disk. */
  Ancestry followedBy(long termId, Ancestry givenUp) {
    var known = new LinkedHashSet<>(givenUp.termIds);
    termIds.forEach(known::addLast);
    if (!givenUp.termIds.isEmpty()) {
      known.addLast(givenUp.lastTermId());
    }
    known.addLast(termId);
    var all = new ArrayList<>(known);
    return new Ancestry(List.copyOf(all.subList(Math.max(0, all.size() - MAX_TERMS), all.size())));
  }

  void write(Out out) {
    out.list(termIds, (id, o) -> o.fixed(id));
  }

  static Ancestry read(In in) {
    return new Ancestry(in.list(In::fixed));
  }
}
