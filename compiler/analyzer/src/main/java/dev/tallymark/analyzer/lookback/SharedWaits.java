package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A relation that a change leaves alone has the same rows at the same times in both versions. If
 * every row of an output rests on one of those, it is enough to ask whether the old version still
 * waited on that very row. The facts beneath it would only say how long any row can take.
 */
final class SharedWaits {
  private SharedWaits() {}

  /**
   * The highest such relation that waits for anything, and whose rows all rest on facts. The new
   * rules must pick none of its rows that the old ones passed over, since one of those could stand
   * in for another that is still open.
   */
  static Optional<String> beneath(
      String output, CatchUpRules.Earlier version, Derivations old, CatchUpDraft catchUp) {
    Derivations next = catchUp.next();
    Set<String> shared = version.shared();
    Dependencies dependencies = next.needs().dependencies();
    Set<String> read = dependencies.beneath(List.of(output), next.needs()::timeless);
    return dependencies.components().reversed().stream()
        .flatMap(List::stream)
        .filter(name -> read.contains(name) && shared.contains(name) && !name.equals(output))
        .filter(name -> old.program().relations().containsKey(name))
        .filter(name -> isBeneathEachWay(name, output, old) && isBeneathEachWay(name, output, next))
        .findFirst()
        .filter(name -> !next.mayLackFacts(List.of(atomOf(name, next))) && waits(name, next))
        .filter(name -> boundsEachWait(name, output, version.analysis()))
        .filter(
            name ->
                conditionsOn(name, output, version.analysis()).orElse(null)
                        instanceof List<Set<Literal>> before
                    && conditionsOn(name, output, catchUp.analysis()).orElse(null)
                        instanceof List<Set<Literal>> after
                    && after.stream().allMatch(own -> before.stream().anyMatch(own::containsAll)));
  }

  /** Otherwise each of its rows, of any age, would seem to be awaited. */
  private static boolean boundsEachWait(String relation, String output, Analysis analysis) {
    var version = new Derivations(analysis, Optional.of(relation));
    return !version.hasTooManyWays(output)
        && version.waysOf(output).stream()
            .flatMap(ways -> new OpenWaits(version, ways).onRowsOf(relation).stream())
            .noneMatch(test -> test.ends().isEmpty());
  }

  /** What each way asks of the relation's rows. Empty if even those above it are too many. */
  private static Optional<List<Set<Literal>>> conditionsOn(
      String relation, String output, Analysis analysis) {
    var version = new Derivations(analysis, Optional.of(relation));
    return version.hasTooManyWays(output)
        ? Optional.empty()
        : version
            .waysOf(output)
            .map(ways -> new OpenWaits(version, ways).conditionsOnRowsOf(relation));
  }

  private static boolean isBeneathEachWay(String relation, String output, Derivations version) {
    Dependencies dependencies = version.needs().dependencies();
    var above = new HashSet<>(Set.of(relation));
    for (List<String> component : dependencies.components()) {
      for (String name : component) {
        List<Rule> rules = dependencies.rules(name);
        if (!rules.isEmpty()
            && rules.stream()
                .allMatch(
                    rule ->
                        rule.body().stream()
                            .anyMatch(
                                one ->
                                    one instanceof Literal.Atom atom
                                        && above.contains(atom.relation())))) {
          above.add(name);
        }
      }
    }
    return above.contains(output);
  }

  private static boolean waits(String relation, Derivations version) {
    Dependencies dependencies = version.needs().dependencies();
    return dependencies.beneath(List.of(relation), version.needs()::timeless).stream()
        .flatMap(name -> dependencies.rules(name).stream())
        .flatMap(rule -> rule.body().stream())
        .anyMatch(one -> one instanceof Literal.Point && !version.needs().timeless(one));
  }

  private static Literal.Atom atomOf(String relation, Derivations version) {
    return new Literal.Atom(
        relation, RowTest.rowOf(version.program().relation(relation)), Span.NOWHERE);
  }
}
