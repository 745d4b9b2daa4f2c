package dev.tallymark.tally.why;

import dev.tallymark.analyzer.lookback.StartPoint;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Why a row is an answer, or is not.
 *
 * @param version of the program, whose rules it goes by
 * @param tree the answers that match the row, or else the candidates that the verdict rests on
 * @param more whether there are more of those than the tree shows
 * @param awaits the depots that have to close before the row can be decided
 * @param unreachable depots that did not reply, so that their facts were not looked at
 * @param covered the part of history that was looked at
 * @param tooLate facts that bear on the row, but came too late to count
 */
public record Explanation(
    Verdict verdict,
    int version,
    List<Reason> tree,
    boolean more,
    List<String> awaits,
    List<String> unreachable,
    StartPoint covered,
    List<Reason> tooLate) {

  /** For a partial row, the first of these that is true of any row that matches it. */
  public enum Verdict {
    DERIVED,
    /** A candidate has been neither derived nor refuted. */
    WAITING,
    /** There are candidates, and none of them can ever be derived. */
    REFUTED,
    /** No rule's positive subgoals give the row. A later fact may change that. */
    NO_CANDIDATE
  }

  /** These depots have yet to close a stream through a time. */
  public record Awaited(String stream, long through, List<String> depots) {}

  Explanation with(Verdict other, List<Reason> roots) {
    return new Explanation(other, version, roots, more, awaits, unreachable, covered, tooLate);
  }

  /** The leaves that decide the verdict. They are static rows only if no fact is among them. */
  public List<Reason> facts() {
    List<Reason> facts = leaves(Reason.Kind.FACT);
    return facts.isEmpty() ? leaves(Reason.Kind.STATIC) : facts;
  }

  public boolean isIncomplete() {
    return tree.stream().flatMap(Reason::all).anyMatch(Reason::isIncomplete);
  }

  private List<Reason> leaves(Reason.Kind kind) {
    Stream<Reason> deciding =
        verdict == Verdict.REFUTED
            ? tree.stream()
                .flatMap(candidate -> candidate.because().stream())
                .filter(reason -> reason.kind() == Reason.Kind.REFUTATION)
            : tree.stream();
    var seen = new HashSet<List<Object>>();
    return deciding
        .flatMap(Reason::all)
        .filter(reason -> reason.kind() == kind)
        .filter(reason -> seen.add(List.of(reason.relation(), reason.row())))
        .toList();
  }
}
