package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.text.Findings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Warns of a variable that is used once where a symbol could stand, as in {@code status: arrive}.
 * It matches every value, so forgotten quotes or a misspelling would widen the rule in silence. See
 * journal/bugs/w55-the-console-misled.md for the names that are exempt.
 *
 * @param uses how often the clause has each name
 */
record LoneVariables(Map<String, Integer> uses, Findings findings) {

  static void check(Statement.Clause clause, List<Draft> drafts, Findings findings) {
    var uses = new HashMap<String, Integer>();
    clause.heads().forEach(head -> count(head.atom(), uses));
    count(clause.body(), uses);
    var pass = new LoneVariables(uses, findings);
    drafts.forEach(draft -> draft.body().forEach(pass::check));
  }

  private void check(Item item) {
    switch (item) {
      case Item.Read read -> {
        List<Column> columns = read.signature().relation().columns();
        for (int i = 0; i < columns.size(); i++) {
          if (columns.get(i).type() == Type.SYMBOL) {
            check(read.arguments().get(i), columns.get(i).name());
          }
        }
      }
      case Item.Test test -> {
        if (test.operator() == Literal.Operator.EQUAL
            && test.left() instanceof Expr.Variable left
            && test.right() instanceof Expr.Variable right
            && uses.containsKey(left.name())
            && uses.containsKey(right.name())) {
          check(left, right.name());
          check(right, left.name());
        }
      }
      case Item.Absent absent -> absent.body().forEach(this::check);
      case Item.Fold fold -> fold.body().forEach(this::check);
      case Item.Each _ -> {}
    }
  }

  private void check(Expr value, String matched) {
    if (value instanceof Expr.Variable(String name, var span)
        && uses.getOrDefault(name, 0) == 1
        && !isPlaceholder(name, matched)) {
      findings.add(
          Diagnostic.warning(
                  "lone-variable",
                  "the variable `%s` is used only once, so it matches every value".formatted(name),
                  span,
                  "a variable, not a symbol")
              .help(
                  "for the symbol, write `\"%s\"`; for any value, write `_%s`"
                      .formatted(name, name)));
    }
  }

  /** As in {@code depot: d}, {@code depot: depot} or {@code depot: x}, which nobody misreads. */
  private static boolean isPlaceholder(String name, String matched) {
    return name.startsWith("_")
        || (name.length() == 1 && Character.isLowerCase(name.charAt(0)))
        || matched.regionMatches(true, 0, name, 0, name.length());
  }

  private static void count(Goal goal, Map<String, Integer> uses) {
    switch (goal) {
      case Goal.Atom atom -> {
        atom.arguments().forEach(argument -> count(argument, uses));
        atom.time().ifPresent(time -> count(time, uses));
      }
      case Goal.Comparison comparison -> {
        count(comparison.left(), uses);
        count(comparison.right(), uses);
      }
      case Goal.All all -> all.goals().forEach(part -> count(part, uses));
      case Goal.Any any -> {
        // One use in each alternative joins nothing.
        var most = new HashMap<String, Integer>();
        for (Goal alternative : any.goals()) {
          var own = new HashMap<String, Integer>();
          count(alternative, own);
          own.forEach((name, times) -> most.merge(name, times, Math::max));
        }
        most.forEach((name, times) -> uses.merge(name, times, Integer::sum));
      }
      case Goal.Not not -> count(not.goal(), uses);
      case Goal.NoneOf none -> count(none.body(), uses);
    }
  }

  private static void count(Expr expr, Map<String, Integer> uses) {
    switch (expr) {
      case Expr.Variable variable -> uses.merge(variable.name(), 1, Integer::sum);
      case Expr.Cast cast -> count(cast.value(), uses);
      case Expr.Call call -> call.arguments().forEach(argument -> count(argument, uses));
      case Expr.Range range -> {
        count(range.from(), uses);
        count(range.to(), uses);
        range.step().ifPresent(step -> count(step, uses));
      }
      case Expr.Aggregate aggregate -> {
        aggregate.target().ifPresent(target -> count(target, uses));
        count(aggregate.body(), uses);
      }
      default -> {}
    }
  }
}
