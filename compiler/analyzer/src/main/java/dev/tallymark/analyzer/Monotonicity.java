package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Interval;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Which way the values of one rule move as one of its aggregates is given more input.
 *
 * <p>An integer <em>rises</em> if, once it has a value, it keeps one that never gets less. So a sum
 * that could wrap around, or could overflow into having no value, does not rise. A float rises if
 * it never gets less, and never becomes NaN, once it is above minus infinity.
 */
final class Monotonicity {
  private enum Trend {
    STAYS,
    RISES,
    FALLS,
    UNKNOWN;

    Trend plus(Trend other) {
      return this == STAYS ? other : other == STAYS || other == this ? this : UNKNOWN;
    }

    Trend reversed() {
      return this == RISES ? FALLS : this == FALLS ? RISES : this;
    }

    Trend scaledBy(Term factor) {
      if (!(factor instanceof Term.Numeric(long bits, Type type))) {
        return UNKNOWN;
      }
      double value = type == Type.FLOAT ? Double.longBitsToDouble(bits) : (double) bits;
      return value == 0 || !Double.isFinite(value) ? UNKNOWN : value > 0 ? this : reversed();
    }
  }

  private final Variable result;
  private final Optional<ValueRanges> ranges;
  private final Map<Variable, Trend> moving = new HashMap<>();

  /** Without {@code ranges}, this supposes that nothing overflows, which serves only for advice. */
  Monotonicity(Aggregate aggregate, Optional<ValueRanges> ranges) {
    this.ranges = ranges;
    result = aggregate.result();
    moving.put(result, aggregate.fold() == Literal.Fold.MIN ? Trend.FALLS : Trend.RISES);
  }

  /** The result, and the names that have been defined from it. */
  Set<Variable> moving() {
    return moving.keySet();
  }

  /** Whether the literal names a value that moves one way, which is then noted. */
  boolean define(Literal literal) {
    return literal instanceof Comparison(var operator, var left, var right, _)
        && operator == Operator.EQUAL
        && (define(left, right) || define(right, left));
  }

  /** Whether the comparison, once it holds, holds for good. */
  boolean lasts(Comparison test) {
    Trend lead = of(test.left(), false).plus(of(test.right(), false).reversed());
    return switch (test.operator()) {
      case GREATER -> lead == Trend.RISES;
      case LESS -> lead == Trend.FALLS;
      case GREATER_OR_EQUAL -> lead == Trend.RISES && survivesInfinity(test);
      case LESS_OR_EQUAL -> lead == Trend.FALLS && survivesInfinity(test);
      default -> false;
    };
  }

  /** {@code m - x >= y} can hold with both sides minus infinity, and then fail as NaN. */
  private boolean survivesInfinity(Comparison test) {
    List<Term> sides = List.of(test.left(), test.right());
    return ranges.isEmpty()
        || sides.stream().anyMatch(Monotonicity::isFinite)
        || sides.stream().allMatch(side -> side.equals(result) || of(side, false) == Trend.STAYS);
  }

  private static boolean isFinite(Term term) {
    return term.type() != Type.FLOAT
        || (term instanceof Term.Numeric(long bits, _)
            && Double.isFinite(Double.longBitsToDouble(bits)))
        || (term instanceof Term.Call call
            && call.functor() == Functor.TO_FLOAT
            && Linear.isInteger(call.arguments().getFirst().type()));
  }

  private boolean define(Term name, Term value) {
    Trend trend = of(value, false);
    return name instanceof Variable variable
        && !Variables.of(value).contains(variable)
        && (trend == Trend.RISES || trend == Trend.FALLS)
        && moving.putIfAbsent(variable, trend) == null;
  }

  private Trend of(Term term, boolean withinTimes) {
    return switch (term) {
      case Variable variable -> moving.getOrDefault(variable, Trend.STAYS);
      case Term.Symbol _, Term.Numeric _ -> Trend.STAYS;
      case Term.Call call -> {
        boolean inTimes = withinTimes || call.sumsTimes();
        Trend trend = ideal(call, call.arguments().stream().map(a -> of(a, inTimes)).toList());
        yield trend == Trend.STAYS || keepsTo(trend, call, inTimes) ? trend : Trend.UNKNOWN;
      }
    };
  }

  /** Whether the call's real arithmetic follows the trend that it has over unbounded numbers. */
  private boolean keepsTo(Trend trend, Term.Call call, boolean inTimes) {
    if (ranges.isEmpty()) {
      return true;
    }
    Term first = call.arguments().getFirst();
    if (first.type() == Type.FLOAT) {
      // These three turn minus infinity, which may yet become NaN, into a greater value.
      return switch (call.functor()) {
        case MIN, MAX, TO_NUMBER -> call.arguments().stream().allMatch(Monotonicity::isFinite);
        default -> true;
      };
    }
    Interval values = ranges.get().unwrapped(call, inTimes);
    if (!inTimes || call.functor() == Functor.DIVIDE) {
      return values.fits();
    }
    return trend == Trend.RISES ? !values.mayOverflow() : !values.mayUnderflow();
  }

  private static Trend ideal(Term.Call call, List<Trend> arguments) {
    if (arguments.stream().allMatch(Trend.STAYS::equals)) {
      return Trend.STAYS;
    }
    Trend first = arguments.getFirst();
    Trend last = arguments.getLast();
    Term left = call.arguments().getFirst();
    Term right = call.arguments().getLast();
    // Unsigned arithmetic wraps round at zero, and text is in no numeric order.
    if (!Linear.isInteger(left.type()) && left.type() != Type.FLOAT) {
      return Trend.UNKNOWN;
    }
    return switch (call.functor()) {
      case ADD, MIN, MAX -> arguments.stream().reduce(Trend.STAYS, Trend::plus);
      case SUBTRACT -> first.plus(last.reversed());
      case NEGATE -> first.reversed();
      case TO_FLOAT, TO_NUMBER -> first;
      case MULTIPLY -> last == Trend.STAYS ? first.scaledBy(right) : last.scaledBy(left);
      case DIVIDE, BUCKET -> first.scaledBy(right);
      default -> Trend.UNKNOWN;
    };
  }
}
