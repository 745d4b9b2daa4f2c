package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Shows that the columns of a row alone say when its waits end, whatever rule, facts and tables
 * derive it. If those waits are over for one version, they are over for the other.
 *
 * <p>It is not enough that a wait ignores the tables. If it ends at a column that the row lacks,
 * two tables can choose different facts for one row, and so different times.
 */
final class WaitsOfRow {
  private WaitsOfRow() {}

  /** False if it cannot be shown. */
  static boolean areTheSame(Analysis old, Analysis next, String output) {
    List<Optional<Set<List<Term>>>> times =
        Stream.of(old, next)
            .flatMap(
                one ->
                    one.needs().dependencies().rules(output).stream().map(it -> timesOf(one, it)))
            .distinct()
            .toList();
    return times.size() == 1 && times.getFirst().isPresent();
  }

  /** The times of all the rule's waits, over the columns of its row, if they can be so written. */
  private static Optional<Set<List<Term>>> timesOf(Analysis analysis, Rule rule) {
    var columns = new HashMap<Variable, Term>();
    List<Term> row = rule.head().arguments();
    for (int i = 0; i < row.size(); i++) {
      if (row.get(i) instanceof Variable variable) {
        columns.putIfAbsent(variable, new Variable("column " + i, variable.type()));
      }
    }
    var times = new HashSet<List<Term>>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && hasAPointBeneath(analysis, atom)) {
        return Optional.empty();
      }
      if (literal instanceof Literal.Point point && !analysis.needs().timeless(point)) {
        List<Wait> need = needOf(analysis, rule, point);
        if (need.isEmpty()) {
          return Optional.empty();
        }
        for (Wait wait : need) {
          // A wait that names no depot under one table does not delay the row there.
          if (!AwaitedDepots.bodyOf(wait, point.outer()).isEmpty()
              || !columns.keySet().containsAll(Variables.ofTerms(wait.through()))) {
            return Optional.empty();
          }
          times.add(Substitution.of(columns).terms(wait.through()));
        }
      }
    }
    return Optional.of(times);
  }

  private static boolean hasAPointBeneath(Analysis analysis, Literal.Atom atom) {
    var dependencies = analysis.needs().dependencies();
    return dependencies.beneath(List.of(atom.relation()), _ -> false).stream()
        .flatMap(relation -> dependencies.rules(relation).stream())
        .flatMap(rule -> Literals.points(rule.body()).stream())
        .anyMatch(point -> !dependencies.timeless(point));
  }

  /** It is empty for a threshold. */
  private static List<Wait> needOf(Analysis analysis, Rule rule, Literal.Point point) {
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits waits
          && waits.rule().equals(rule)
          && waits.point().equals(point)) {
        return waits.need();
      }
    }
    return List.of();
  }
}
