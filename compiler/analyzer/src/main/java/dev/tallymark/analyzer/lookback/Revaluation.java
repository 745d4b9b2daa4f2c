package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.lookback.SharedFacts.Way;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The ways of two versions that compute a column differently, and so may give one row from two
 * different facts: a deadline of two days from Tuesday is one of three days from Monday.
 */
final class Revaluation {
  /**
   * @param columns those that may be equal for different facts
   */
  private record Pair(Way from, Way to, Set<Integer> columns) {}

  private final SharedFacts facts;
  private final List<Pair> pairs = new ArrayList<>();

  Revaluation(SharedFacts facts) {
    this.facts = facts;
    for (Way from : facts.old().ways()) {
      for (Way to : facts.next().ways()) {
        Set<Integer> columns = revalued(from, to);
        columns.addAll(from.shape().mixedColumns(_ -> true));
        if (!columns.isEmpty() && mayGiveOneRow(from, to) && !isProved(from, to, columns)) {
          columns.removeAll(from.shape().foldColumns());
          columns.removeAll(to.shape().foldColumns());
          pairs.add(new Pair(from, to, columns));
        }
      }
    }
  }

  boolean mayLoseARow() {
    return !pairs.isEmpty();
  }

  /** Whether such a column is computed from some time of a fact, and is no aggregate. */
  boolean movesATime() {
    return pairs.stream().anyMatch(Revaluation::movesATime);
  }

  /** Whether it is so in a row that stands for many things, such as all parcels of a depot. */
  boolean movesATimeOfMany() {
    return pairs.stream().anyMatch(one -> movesATime(one) && !one.to.shape().showsItsSubject());
  }

  /** Whether each such row would take two facts for one step, such as two pickups of a parcel. */
  boolean takesARepeatedStep() {
    return pairs.stream()
        .allMatch(
            one -> one.to.shape().standsForOneStep() && facts.mayShareAFact(one.from, one.to));
  }

  private static boolean movesATime(Pair pair) {
    return pair.columns.stream()
        .anyMatch(i -> pair.from.shape().showsATime(i) && pair.to.shape().showsATime(i));
  }

  /** The totals of windows that begin at other times are other rows. */
  private boolean mayGiveOneRow(Way from, Way to) {
    return from.hasFacts()
        && to.hasFacts()
        && !SharedFacts.nameOtherThings(from, to)
        && SharedFacts.differingColumns(from, to)
            .noneMatch(
                i ->
                    SharedFacts.areOtherConstants(
                        from.selection().row().get(i), to.selection().row().get(i)))
        && facts.groupAlike(from, to);
  }

  private boolean isProved(Way from, Way to, Set<Integer> leftOut) {
    return facts.tellTheirSide(from, to, leftOut)
        || facts.next().ways().stream()
            .anyMatch(
                way -> revalued(from, way).isEmpty() && facts.picks(facts.next(), way, from, false))
        || facts.old().ways().stream()
            .anyMatch(
                way -> revalued(way, to).isEmpty() && facts.picks(facts.old(), way, to, false));
  }

  private Set<Integer> revalued(Way from, Way to) {
    List<String> had = facts.formulasBefore(from);
    List<String> has = facts.formulasAfter(to);
    var columns = new HashSet<>(from.shape().mixedColumns(facts::isChanged));
    IntStream.range(0, had.size())
        .filter(i -> !had.get(i).equals(has.get(i)))
        .forEach(columns::add);
    return columns;
  }
}
