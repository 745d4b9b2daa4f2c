package dev.tallymark.bench.chaos;

import java.util.Locale;

/** One way to break a promise. The view of the same name, in lower case, lists the cases of it. */
public enum Check {
  LOST_FACT(
      1,
      Scope.RUN,
      "every acknowledged fact is in the audit, at each member, for as long as the retention"),
  REFUSED_PROGRAM(
      1, Scope.RUN, "a program is refused only if its facts are older than the retention"),
  STRAY_FACT(1, Scope.RUN, "no other fact is, not even a refused one"),
  UNAUDITED_DEPOT(1, Scope.RUN, "two nodes of each depot gave their audit"),
  WRONG_ANSWER(2, Scope.PROGRAM, "every answer is one that a single machine gives"),
  ABSENT_ANSWER(2, Scope.PROGRAM, "every tally node has every answer that a single machine gives"),
  WITHDRAWN_ANSWER(3, Scope.PROGRAM, "a later subscription has all that an earlier one had"),
  REPEATED_ANSWER(3, Scope.PROGRAM, "no answer comes twice on a connection"),
  FALSE_PROGRESS(3, Scope.PROGRAM, "progress comes after every answer that it covers"),
  EARLY_ANSWER(4, Scope.PROGRAM, "no answer comes before the closes that it needs were sent"),
  BAD_LABEL(5, Scope.PROGRAM, "each answer is final, with a seal just if it needs one"),
  WEAK_SEAL(5, Scope.PROGRAM, "a seal's needs cover the answer's"),
  THIN_EVIDENCE(5, Scope.PROGRAM, "a seal's evidence covers its needs"),
  FALSE_MARK(5, Scope.RUN, "each mark is a close that was sent, with the exact count"),
  LOST_SEAL(5, Scope.RUN, "each seal can be looked up at every tally node"),
  STUCK(0, Scope.RUN, "after the faults, every program catches up"),
  COMPLAINED(0, Scope.RUN, "every call gets, in the end, a reply that the interface allows");

  /** Whether its view speaks of the whole run, or of the program at hand. */
  enum Scope {
    RUN,
    PROGRAM
  }

  final int promise;
  final Scope scope;
  final String claim;

  Check(int promise, Scope scope, String claim) {
    this.promise = promise;
    this.scope = scope;
    this.claim = claim;
  }

  String query() {
    return "FROM " + name().toLowerCase(Locale.ROOT);
  }
}
