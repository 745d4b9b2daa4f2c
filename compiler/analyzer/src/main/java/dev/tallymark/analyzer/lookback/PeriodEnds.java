package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * If a calendar period has ended by some time, then it lies before the period of the next moment.
 * The analysis of needs has no use for this rule, but without it a change would divide a day.
 */
final class PeriodEnds {
  private PeriodEnds() {}

  /** What follows for the times whose {@code end_of} the literal bounds from above. */
  static List<Literal> impliedBy(Literal literal) {
    if (!(literal instanceof Literal.Comparison(var operator, var left, var right, _))
        || !Linear.isInteger(left.type())
        || !Linear.isInteger(right.type())) {
      return List.of();
    }
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> atMost(left, right);
      case GREATER, GREATER_OR_EQUAL -> atMost(right, left);
      case EQUAL ->
          Stream.concat(atMost(left, right).stream(), atMost(right, left).stream()).toList();
      default -> List.of();
    };
  }

  private static List<Literal> atMost(Term low, Term high) {
    Linear sum = Linear.of(low);
    if (!(new Linear(sum.parts(), 0).toTerm() instanceof Term.Call end)
        || end.functor() != Functor.END_OF) {
      return List.of();
    }
    var arguments = new ArrayList<>(end.arguments());
    var shift = new Term.Numeric(1 - sum.constant(), Type.NUMBER);
    Term time = arguments.set(0, new Term.Call(Functor.ADD, List.of(high, shift), Type.TIME));
    var next = new Term.Call(Functor.START_OF, List.copyOf(arguments), Type.TIME);
    return List.of(new Literal.Comparison(Literal.Operator.LESS, time, next, Span.NOWHERE));
  }
}
