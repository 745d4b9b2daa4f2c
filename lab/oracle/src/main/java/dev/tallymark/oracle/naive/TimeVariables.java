package dev.tallymark.oracle.naive;

import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Finds the variables of a rule that are times: those that stand alone in a column of that type, or
 * after an {@code @}. It goes by name, and so takes each name to mean one variable.
 */
final class TimeVariables {
  private final Function<String, List<String>> columns;
  private final BiPredicate<String, String> isTime;
  private final Set<String> found = new HashSet<>();

  private TimeVariables(
      Function<String, List<String>> columns, BiPredicate<String, String> isTime) {
    this.columns = columns;
    this.isTime = isTime;
  }

  static Set<String> of(
      Goal.Atom head,
      Goal body,
      Function<String, List<String>> columns,
      BiPredicate<String, String> isTime) {
    var search = new TimeVariables(columns, isTime);
    search.visit(head);
    search.visit(body);
    return search.found;
  }

  private void visit(Goal goal) {
    switch (goal) {
      case Goal.Not not -> visit(not.goal());
      case Goal.NoneOf none -> visit(none.body());
      case Goal.All all -> all.goals().forEach(this::visit);
      case Goal.Any any -> any.goals().forEach(this::visit);
      case Goal.Comparison test -> List.of(test.left(), test.right()).forEach(e -> visit(e, false));
      case Goal.Atom atom -> {
        String relation = atom.relation().text();
        List<String> declared = columns.apply(relation);
        List<String> given =
            atom.columns().map(names -> names.stream().map(Name::text).toList()).orElse(declared);
        for (int i = 0; i < atom.arguments().size(); i++) {
          // Only a tick has arguments but no declared columns.
          visit(atom.arguments().get(i), declared.isEmpty() || isTime.test(relation, given.get(i)));
        }
        atom.time().ifPresent(time -> visit(time, true));
      }
    }
  }

  private void visit(Expr expr, boolean inTimeColumn) {
    switch (expr) {
      case Expr.Variable variable when inTimeColumn -> found.add(variable.name());
      case Expr.Call call -> call.arguments().forEach(argument -> visit(argument, false));
      case Expr.Range range -> List.of(range.from(), range.to()).forEach(e -> visit(e, false));
      case Expr.Aggregate aggregate -> {
        aggregate.target().ifPresent(target -> visit(target, false));
        visit(aggregate.body());
      }
      default -> {}
    }
  }
}
