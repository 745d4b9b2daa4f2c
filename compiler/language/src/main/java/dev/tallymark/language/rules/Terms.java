package dev.tallymark.language.rules;

import dev.tallymark.language.core.FunctionType;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns typed expressions into terms. */
record Terms(Typing typing, Findings findings) {

  Term.Variable of(Expr.Variable variable) {
    return new Term.Variable(variable.name(), typing.of(variable));
  }

  Term of(Expr expr) {
    return switch (expr) {
      case Expr.Variable v -> of(v);
      case Expr.Text t when typing.timeOf(t).isPresent() ->
          new Term.Numeric(typing.timeOf(t).getAsLong(), Type.TIME);
      case Expr.Text t -> new Term.Symbol(t.value());
      case Expr.Whole w when typing.of(w) == Type.FLOAT -> decimal(w.value().doubleValue());
      case Expr.Whole w -> new Term.Numeric(w.value().longValue(), typing.of(w));
      case Expr.Unsigned u -> new Term.Numeric(u.bits(), Type.UNSIGNED);
      case Expr.Decimal d -> decimal(d.value());
      case Expr.Duration d -> new Term.Numeric(d.millis(), Type.NUMBER);
      case Expr.Cast c -> of(c.value());
      case Expr.Call c -> call(c);
      case Expr.Wildcard _, Expr.Range _, Expr.Aggregate _ ->
          throw new IllegalStateException("not expanded: " + expr.span());
    };
  }

  /** A constant takes the column's type, since a time is also a number. */
  Term inColumn(Expr expr, Type type) {
    Term term = of(expr);
    return term instanceof Term.Numeric constant ? new Term.Numeric(constant.bits(), type) : term;
  }

  /** Enough constant folding that {@code 2 * 12h} bounds a time as well as {@code 24h} does. */
  static Optional<Long> fold(Functor functor, long a, long b) {
    return switch (functor) {
      case ADD -> Optional.of(a + b);
      case SUBTRACT -> Optional.of(a - b);
      case MULTIPLY -> Optional.of(a * b);
      case DIVIDE -> b > 0 ? Optional.of(a / b) : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static Term decimal(double value) {
    return new Term.Numeric(Double.doubleToLongBits(value), Type.FLOAT);
  }

  private Term call(Expr.Call call) {
    var arguments = new ArrayList<Term>();
    for (Expr argument : call.arguments()) {
      arguments.add(of(argument));
    }
    Type type = result(call.functor(), arguments);
    Functor functor =
        call.functor() == Functor.ADD && type == Type.SYMBOL ? Functor.CAT : call.functor();
    if (functor.readsCalendar()) {
      return CalendarCalls.pinned(call, arguments, type, findings);
    }
    var term = new Term.Call(functor, List.copyOf(arguments), type);
    UndefinedConstants.check(term, call.span()).ifPresent(findings::add);
    if ((type == Type.NUMBER || type == Type.TIME)
        && arguments.getFirst() instanceof Term.Numeric a
        && arguments.getLast() instanceof Term.Numeric b) {
      return fold(functor, a.bits(), b.bits())
          .<Term>map(value -> new Term.Numeric(value, type))
          .orElse(term);
    }
    return term;
  }

  private static Type result(Functor functor, List<Term> arguments) {
    Type first = arguments.getFirst().type();
    Type plain = first == Type.TIME ? Type.NUMBER : first;
    return switch (functor) {
      case TO_NUMBER, IS_EQUAL, IS_LESS, IS_AT_MOST, IS_MATCH, IS_CONTAINED -> Type.NUMBER;
      case IF -> arguments.getLast().type() == Type.TIME ? Type.TIME : arguments.get(1).type();
      case TO_UNSIGNED -> Type.UNSIGNED;
      case TO_FLOAT -> Type.FLOAT;
      case TO_STRING -> Type.SYMBOL;
      case BUCKET, AT_PERCENTILE -> first;
      case SUBTRACT -> arguments.getLast().type() == Type.TIME ? Type.NUMBER : first;
      case ADD, MIN, MAX ->
          arguments.stream().anyMatch(a -> a.type() == Type.TIME) ? Type.TIME : first;
      default -> FunctionType.of(functor).map(FunctionType::result).orElse(plain);
    };
  }
}
