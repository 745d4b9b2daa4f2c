package dev.tallymark.language.rules;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.declare.Signature;
import dev.tallymark.language.syntax.Expr;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A subgoal on its way from {@link Goal} to {@link Literal}. Its relation is known, and its
 * expressions hold no wildcards, ranges or aggregates: variables stand for those.
 */
sealed interface Item {
  Span span();

  /** An atom, with an argument for each column, and a time if it names a state. */
  record Read(Signature signature, List<Expr> arguments, Optional<Expr> time, Span span)
      implements Item {}

  record Test(Literal.Operator operator, Expr left, Expr right, Span span) implements Item {}

  /** {@code value = range(bounds)} */
  record Each(Expr.Variable value, List<Expr> bounds, Span span) implements Item {}

  /**
   * A negation.
   *
   * @param braced whether it may have local variables other than wildcards
   */
  record Absent(List<Item> body, boolean braced, Span span) implements Item {}

  /**
   * An aggregate.
   *
   * @param wildcardsCount whether bindings that differ only in a wildcard are distinct
   */
  record Fold(
      Expr.Variable result,
      Literal.Fold fold,
      Optional<Expr> target,
      List<Item> body,
      boolean wildcardsCount,
      Span span)
      implements Item {
    boolean hasWitnesses() {
      return fold.witnessTest().isPresent();
    }

    String word() {
      return fold.name().toLowerCase(Locale.ROOT);
    }
  }
}
