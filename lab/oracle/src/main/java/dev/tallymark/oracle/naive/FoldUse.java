package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.util.List;

/** Whether an aggregate waits for its input, or is a threshold that more input cannot undo. */
enum FoldUse {
  WAITS,
  STREAMS,
  EITHER;

  static FoldUse of(Subgoal.Fold fold, Clause rule) {
    if (isExposed(fold.result(), rule)) {
      return WAITS;
    }
    for (Subgoal subgoal : rule.body()) {
      if (subgoal instanceof Subgoal.Compare(var operator, var holds, var left, var right)
          && holds) {
        if (left instanceof Expr.Variable(String name, _) && name.equals(fold.result())) {
          return compared(fold, operator, right, rule);
        }
        if (right instanceof Expr.Variable(String name, _) && name.equals(fold.result())) {
          return compared(fold, operator.turned(), left, rule);
        }
      }
    }
    return EITHER;
  }

  private static FoldUse compared(
      Subgoal.Fold fold, Literal.Operator operator, Expr other, Clause rule) {
    boolean counts = fold.fold() == Literal.Fold.COUNT;
    return switch (operator) {
      case EQUAL ->
          other instanceof Expr.Variable(String name, _) && isExposed(name, rule) ? WAITS : EITHER;
      case LESS, LESS_OR_EQUAL -> counts ? WAITS : EITHER;
      case GREATER, GREATER_OR_EQUAL ->
          counts && other instanceof Expr.Whole && fold.body().size() == 1 ? STREAMS : EITHER;
      default -> EITHER;
    };
  }

  /** Whether its very value is output, or looked up. */
  private static boolean isExposed(String variable, Clause rule) {
    List<Subgoal> body = rule.body();
    return rule.head().contains(variable)
        || body.stream()
            .anyMatch(one -> one instanceof Subgoal.Match && one.variables().contains(variable));
  }
}
