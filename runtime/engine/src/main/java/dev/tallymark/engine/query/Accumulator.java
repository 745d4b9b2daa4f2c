package dev.tallymark.engine.query;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Type;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;

/** One aggregate's fold. Floats are summed exactly and rounded once, so order does not show. */
public final class Accumulator {
  /** The state of a fold over some of the terms. */
  record Partial(long count, long value, BigDecimal finiteSum, double infiniteSum) {
    static final Partial NONE = new Partial(0, 0, BigDecimal.ZERO, 0);
  }

  private final Machine machine;
  private final Literal.Fold fold;
  private final Type type;
  private final boolean exact;
  private final LongBinaryOperator combine;
  private long count;
  private long value;
  private BigDecimal finiteSum = BigDecimal.ZERO;
  private double infiniteSum;

  Accumulator(Machine machine, Literal.Fold fold, Type type) {
    this.machine = machine;
    this.fold = fold;
    this.type = type;
    exact =
        fold == Literal.Fold.MEAN
            || (fold == Literal.Fold.SUM && (type == Type.FLOAT || type == Type.SYMBOL));
    combine = combiner(machine, fold, type);
  }

  /**
   * Folds two values into one, rounding a float sum. A minimum or maximum passes over NaN, as
   * Soufflé's do: if NaN won, it could undo a threshold.
   */
  public static LongBinaryOperator combiner(Machine machine, Literal.Fold fold, Type type) {
    if (fold != Literal.Fold.MIN && fold != Literal.Fold.MAX) {
      return type == Type.FLOAT ? (a, b) -> Values.bits(real(a) + real(b)) : Long::sum;
    }
    LongBinaryOperator extreme = Comparisons.extreme(machine, type, fold == Literal.Fold.MAX);
    return type != Type.FLOAT
        ? extreme
        : (a, b) ->
            Double.isNaN(real(a)) ? b : Double.isNaN(real(b)) ? a : extreme.applyAsLong(a, b);
  }

  boolean ignoresRepeats() {
    return fold.witnessTest().isPresent();
  }

  void reset() {
    reset(Partial.NONE);
  }

  void reset(Partial to) {
    count = to.count;
    value = to.value;
    finiteSum = to.finiteSum;
    infiniteSum = to.infiniteSum;
  }

  long count() {
    return count;
  }

  Partial partial() {
    return count == 0 ? Partial.NONE : new Partial(count, value, finiteSum, infiniteSum);
  }

  Partial combine(Partial one, Partial other) {
    if (one.count == 0 || other.count == 0) {
      return one.count == 0 ? other : one;
    }
    return new Partial(
        one.count + other.count,
        exact ? 0 : combine.applyAsLong(one.value, other.value),
        exact ? one.finiteSum.add(other.finiteSum) : BigDecimal.ZERO,
        one.infiniteSum + other.infiniteSum);
  }

  void add(long term) {
    if (type == Type.SYMBOL) {
      addPartialSum(machine.symbols().text(term));
    } else if (exact) {
      double real = Numbers.toDouble(term, type);
      if (Double.isFinite(real)) {
        finiteSum = finiteSum.add(new BigDecimal(real));
      } else {
        infiniteSum += real;
      }
    } else {
      value = count == 0 ? term : combine.applyAsLong(value, term);
    }
    count++;
  }

  OptionalLong result(Type resultType) {
    return switch (fold) {
      case COUNT -> OptionalLong.of(resultType == Type.FLOAT ? Values.bits((double) count) : count);
      case SUM ->
          OptionalLong.of(
              resultType == Type.SYMBOL ? partialSum() : exact ? Values.bits(sum()) : value);
      case MIN, MAX -> count == 0 ? OptionalLong.empty() : OptionalLong.of(value);
      case PERCENTILE, TOP, BOTTOM ->
          throw new IllegalStateException("a rank is searched for, not folded");
      case MEAN ->
          count == 0
              ? OptionalLong.empty()
              : OptionalLong.of(Numbers.fromDouble(sum() / count, resultType));
    };
  }

  private double sum() {
    return infiniteSum == 0 ? finiteSum.doubleValue() : infiniteSum;
  }

  /** Adds what {@link #partialSum} wrote. */
  private void addPartialSum(String text) {
    if (Character.isDigit(text.charAt(text.length() - 1))) {
      finiteSum = finiteSum.add(new BigDecimal(text));
    } else {
      infiniteSum += Double.parseDouble(text);
    }
  }

  /** The sum so far, unrounded, in the one spelling that every order of its terms gives. */
  private long partialSum() {
    String text =
        infiniteSum == 0 ? finiteSum.stripTrailingZeros().toString() : Double.toString(infiniteSum);
    return machine.symbols().intern(text.getBytes(StandardCharsets.US_ASCII));
  }

  private static double real(long bits) {
    return Double.longBitsToDouble(bits);
  }
}
