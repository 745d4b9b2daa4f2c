package dev.tallymark.language.syntax;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** An untyped expression. */
public sealed interface Expr {
  Span span();

  record Variable(String name, Span span) implements Expr {}

  record Wildcard(Span span) implements Expr {}

  /** A string, with its escapes resolved. */
  record Text(String value, Span span) implements Expr {}

  /** Takes whichever numeric type its place asks for. Includes a minus sign just before it. */
  record Whole(BigInteger value, Span span) implements Expr {}

  /** {@code 7u} */
  record Unsigned(long bits, Span span) implements Expr {}

  /** {@code 1.5} */
  record Decimal(double value, Span span) implements Expr {}

  /** {@code 24h} */
  record Duration(long millis, Span span) implements Expr {}

  /** An operator or a built-in function, with a number of arguments that it takes. */
  record Call(Functor functor, List<Expr> arguments, Span span) implements Expr {}

  /** Has each value of the range in turn. */
  record Range(Expr from, Expr to, Optional<Expr> step, Span span) implements Expr {}

  /** {@code as(value, type)} */
  record Cast(Expr value, Name type, Span span) implements Expr {}

  /** Only a plain {@code count} has no target. A count with one is of its distinct values. */
  record Aggregate(Literal.Fold fold, Optional<Expr> target, Goal body, Span span)
      implements Expr {}
}
