package dev.tallymark.engine.query;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Type;
import java.math.BigDecimal;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;

/** One aggregate's fold. Floats are summed exactly and rounded once, so order does not show. */
final class Accumulator {
  private final Literal.Fold fold;
  private final Type type;
  private final boolean exact;
  private final LongBinaryOperator combine;
  private long count;
  private long value;
  private BigDecimal finiteSum = BigDecimal.ZERO;
  private double infiniteSum;

  Accumulator(Machine machine, Literal.Fold fold, Type type) {
    this.fold = fold;
    this.type = type;
    exact = fold == Literal.Fold.MEAN || (fold == Literal.Fold.SUM && type == Type.FLOAT);
    combine =
        ignoresRepeats() ? Comparisons.extreme(machine, type, fold == Literal.Fold.MAX) : Long::sum;
  }

  boolean ignoresRepeats() {
    return fold == Literal.Fold.MIN || fold == Literal.Fold.MAX;
  }

  void reset() {
    count = 0;
    value = 0;
    finiteSum = BigDecimal.ZERO;
    infiniteSum = 0;
  }

  void add(long term) {
    if (exact) {
      double real = Numbers.toDouble(term, type);
      if (Double.isFinite(real)) {
        finiteSum = finiteSum.add(new BigDecimal(real));
      } else {
        infiniteSum += real;
      }
    } else if (count == 0 || isNaN(value)) {
      value = term;
    } else if (!isNaN(term)) {
      value = combine.applyAsLong(value, term);
    }
    count++;
  }

  OptionalLong result(Type resultType) {
    return switch (fold) {
      case COUNT -> OptionalLong.of(resultType == Type.FLOAT ? Values.bits((double) count) : count);
      case SUM -> OptionalLong.of(exact ? Values.bits(sum()) : value);
      case MIN, MAX -> count == 0 ? OptionalLong.empty() : OptionalLong.of(value);
      case MEAN ->
          count == 0
              ? OptionalLong.empty()
              : OptionalLong.of(Numbers.fromDouble(sum() / count, resultType));
    };
  }

  private double sum() {
    return infiniteSum == 0 ? finiteSum.doubleValue() : infiniteSum;
  }

  /**
   * A minimum or maximum passes over NaN, as Soufflé's do. If NaN won, it could undo a threshold.
   */
  private boolean isNaN(long word) {
    return type == Type.FLOAT && Double.isNaN(Double.longBitsToDouble(word));
  }
}
