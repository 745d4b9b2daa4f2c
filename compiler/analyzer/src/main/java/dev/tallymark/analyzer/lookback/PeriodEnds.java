package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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

  /**
   * The body's equations that have a remainder, with a quotient in its place. Only so does {@code t
   * - t % 1d} show as the start of a day.
   */
  static List<Literal> quotientsIn(List<Literal> body) {
    var remainders = new LinkedHashMap<Variable, Term>();
    for (int known = -1; known < remainders.size(); ) {
      known = remainders.size();
      for (Literal literal : body) {
        if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
            && operator == Literal.Operator.EQUAL
            && (left instanceof Variable ? left : right) instanceof Variable defined) {
          Term written = left instanceof Variable ? right : left;
          Term plain = Substitution.of(remainders).apply(withQuotients(written));
          if (!plain.equals(written) && Linear.isInteger(plain.type())) {
            remainders.putIfAbsent(defined, Linear.of(plain).toTerm());
          }
        }
      }
    }
    return remainders.entrySet().stream()
        .<Literal>map(one -> Literals.equal(one.getKey(), one.getValue()))
        .toList();
  }

  private static Term withQuotients(Term term) {
    if (!(term instanceof Term.Call call)) {
      return term;
    }
    List<Term> operands = call.arguments().stream().map(PeriodEnds::withQuotients).toList();
    if (call.functor() != Functor.MODULO || !Linear.isInteger(call.type())) {
      return new Term.Call(call.functor(), operands, call.type());
    }
    Type type = operands.getFirst().type();
    var quotient = new Term.Call(Functor.DIVIDE, operands, type);
    var multiple = new Term.Call(Functor.MULTIPLY, List.of(quotient, operands.getLast()), type);
    return new Term.Call(Functor.SUBTRACT, List.of(operands.getFirst(), multiple), type);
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
