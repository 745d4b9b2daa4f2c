package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Map;

/** Which way a value can move as an aggregate is given more input. */
enum Trend {
  STAYS,
  RISES,
  FALLS,
  UNKNOWN;

  /** A variable that the map lacks stays. */
  static Trend of(Term term, Map<Term.Variable, Trend> variables) {
    return switch (term) {
      case Term.Variable variable -> variables.getOrDefault(variable, STAYS);
      case Term.Symbol _, Term.Numeric _ -> STAYS;
      case Term.Call call ->
          of(call, call.arguments().stream().map(a -> of(a, variables)).toList());
    };
  }

  /** Whether the comparison, once it holds, holds for good. */
  static boolean lasts(Literal.Comparison test, Map<Term.Variable, Trend> variables) {
    Trend lead = of(test.left(), variables).plus(of(test.right(), variables).reversed());
    return switch (test.operator()) {
      case GREATER, GREATER_OR_EQUAL -> lead == RISES;
      case LESS, LESS_OR_EQUAL -> lead == FALLS;
      default -> false;
    };
  }

  private static Trend of(Term.Call call, List<Trend> arguments) {
    if (arguments.stream().allMatch(STAYS::equals)) {
      return STAYS;
    }
    Trend first = arguments.getFirst();
    Trend last = arguments.getLast();
    Term left = call.arguments().getFirst();
    Term right = call.arguments().getLast();
    // Unsigned arithmetic wraps round at zero, and text is in no numeric order.
    if (!Linear.isInteger(left.type()) && left.type() != Type.FLOAT) {
      return UNKNOWN;
    }
    return switch (call.functor()) {
      case ADD, MIN, MAX -> arguments.stream().reduce(STAYS, Trend::plus);
      case SUBTRACT -> first.plus(last.reversed());
      case NEGATE -> first.reversed();
      case TO_FLOAT, TO_NUMBER -> first;
      case MULTIPLY -> last == STAYS ? first.scaledBy(right) : last.scaledBy(left);
      case DIVIDE, BUCKET -> first.scaledBy(right);
      default -> UNKNOWN;
    };
  }

  private Trend scaledBy(Term factor) {
    if (!(factor instanceof Term.Numeric(long bits, Type type))) {
      return UNKNOWN;
    }
    double value = type == Type.FLOAT ? Double.longBitsToDouble(bits) : (double) bits;
    return value == 0 || !Double.isFinite(value) ? UNKNOWN : value > 0 ? this : reversed();
  }

  private Trend plus(Trend other) {
    return this == STAYS ? other : other == STAYS || other == this ? this : UNKNOWN;
  }

  private Trend reversed() {
    return this == RISES ? FALLS : this == FALLS ? RISES : this;
  }
}
