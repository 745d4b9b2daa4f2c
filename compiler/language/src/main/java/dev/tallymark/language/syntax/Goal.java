package dev.tallymark.language.syntax;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import java.util.List;
import java.util.Optional;

/** A body, or a part of one. */
public sealed interface Goal {
  Span span();

  /**
   * {@code r(a, b)}, {@code r{x: a}}, or either {@code @ time}. {@code tick(1h, w)} is one too.
   *
   * @param columns present for the form with braces: the column of each argument
   */
  record Atom(
      Name relation,
      Optional<List<Name>> columns,
      List<Expr> arguments,
      Optional<Expr> time,
      Span span)
      implements Goal {}

  /** Also {@code match} and {@code contains}, but never their negations. */
  record Comparison(Literal.Operator operator, Expr left, Expr right, Span span) implements Goal {}

  /** {@code a, b}. With no goals, {@code true}. */
  record All(List<Goal> goals, Span span) implements Goal {}

  /** {@code a; b}. With no goals, {@code false}. */
  record Any(List<Goal> goals, Span span) implements Goal {}

  /** {@code !goal} and {@code !( ... )}, which De Morgan's laws push inward; only _ is local. */
  record Not(Goal goal, Span span) implements Goal {}

  /** <code>!{ ... }</code>: variables that are not bound outside are local. */
  record NoneOf(Goal body, Span span) implements Goal {}
}
