package dev.tallymark.depot.feed;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Optional;

/**
 * An order between two whole numbers of one fact, such as {@code due + 1h < at}, which a guard can
 * test where the fact lies.
 */
record Inequality(Operand less, Operand greater, boolean orEqual) {
  /** A column plus a constant, or the constant alone. */
  record Operand(int column, long offset) {
    private static final int NO_COLUMN = -1;

    long baseIn(LocatedFact fact) {
      return column == NO_COLUMN ? 0 : fact.number(column);
    }

    private static Optional<Operand> of(Term term, List<Term> columns) {
      if (term.type() != Type.NUMBER && term.type() != Type.TIME) {
        return Optional.empty();
      }
      return switch (term) {
        case Term.Numeric constant -> Optional.of(new Operand(NO_COLUMN, constant.bits()));
        case Term.Variable _ when columns.contains(term) ->
            Optional.of(new Operand(columns.indexOf(term), 0));
        case Term.Call(Functor functor, List<Term> arguments, _)
            when (functor == Functor.ADD || functor == Functor.SUBTRACT)
                && arguments.getFirst() instanceof Term.Variable variable
                && arguments.getLast() instanceof Term.Numeric(long amount, _)
                && amount != Long.MIN_VALUE ->
            of(variable, columns)
                .map(base -> new Operand(base.column, functor == Functor.ADD ? amount : -amount));
        default -> Optional.empty();
      };
    }
  }

  /** Empty unless the literal is such an order between the arguments of a stream's atom. */
  static Optional<Inequality> of(Literal literal, List<Term> columns) {
    if (!(literal instanceof Literal.Comparison(var operator, Term left, Term right, _))
        || !(Operand.of(left, columns).orElse(null) instanceof Operand a)
        || !(Operand.of(right, columns).orElse(null) instanceof Operand b)) {
      return Optional.empty();
    }
    return switch (operator) {
      case LESS -> Optional.of(new Inequality(a, b, false));
      case LESS_OR_EQUAL -> Optional.of(new Inequality(a, b, true));
      case GREATER -> Optional.of(new Inequality(b, a, false));
      case GREATER_OR_EQUAL -> Optional.of(new Inequality(b, a, true));
      default -> Optional.empty();
    };
  }

  /** True also if a sum overflows, since the engine must say what that means. */
  boolean mayHold(LocatedFact fact) {
    long lessBase = less.baseIn(fact);
    long greaterBase = greater.baseIn(fact);
    long a = lessBase + less.offset;
    long b = greaterBase + greater.offset;
    return a < b
        || (orEqual && a == b)
        || (a < lessBase) != (less.offset < 0)
        || (b < greaterBase) != (greater.offset < 0);
  }
}
