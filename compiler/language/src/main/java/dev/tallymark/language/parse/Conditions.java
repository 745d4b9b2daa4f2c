package dev.tallymark.language.parse;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.text.Refusal;
import java.util.List;

/** Turns the condition of an {@code if} into an expression that is 1 where it holds, and else 0. */
final class Conditions {
  private Conditions() {}

  static Expr asNumber(Goal goal) {
    return switch (goal) {
      case Goal.Comparison(var operator, var left, var right, var span) ->
          switch (operator) {
            case EQUAL -> call(Functor.IS_EQUAL, span, left, right);
            case NOT_EQUAL ->
                call(Functor.LOGICAL_NOT, span, call(Functor.IS_EQUAL, span, left, right));
            case LESS -> call(Functor.IS_LESS, span, left, right);
            case GREATER -> call(Functor.IS_LESS, span, right, left);
            case LESS_OR_EQUAL -> call(Functor.IS_AT_MOST, span, left, right);
            case GREATER_OR_EQUAL -> call(Functor.IS_AT_MOST, span, right, left);
            case MATCH -> call(Functor.IS_MATCH, span, left, right);
            case CONTAINS -> call(Functor.IS_CONTAINED, span, left, right);
            case NOT_MATCH, NOT_CONTAINS -> throw new IllegalArgumentException("never parsed");
          };
      case Goal.Not(var inner, var span) -> call(Functor.LOGICAL_NOT, span, asNumber(inner));
      case Goal.All(var goals, var span) -> joined(Functor.LOGICAL_AND, goals, span);
      case Goal.Any(var goals, var span) -> joined(Functor.LOGICAL_OR, goals, span);
      case Goal.Atom _, Goal.NoneOf _ ->
          throw new Refusal(
              SyntaxErrors.error(
                      "the condition of `if` cannot read a relation", goal.span(), "here")
                  .help("write one rule with this subgoal, and another with its negation"));
    };
  }

  /** A balanced tree, so that a long condition is not deep. */
  private static Expr joined(Functor functor, List<Goal> goals, Span span) {
    if (goals.isEmpty()) {
      return new Expr.Duration(functor == Functor.LOGICAL_AND ? 1 : 0, span);
    }
    int half = goals.size() / 2;
    return half == 0
        ? asNumber(goals.getFirst())
        : call(
            functor,
            span,
            joined(functor, goals.subList(0, half), span),
            joined(functor, goals.subList(half, goals.size()), span));
  }

  private static Expr call(Functor functor, Span span, Expr... arguments) {
    return new Expr.Call(functor, List.of(arguments), span);
  }
}
