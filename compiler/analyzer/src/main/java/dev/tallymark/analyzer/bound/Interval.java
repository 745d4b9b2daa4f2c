package dev.tallymark.analyzer.bound;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;

/** The integers from {@code low} to {@code high}, both included. Its arithmetic never overflows. */
public record Interval(BigInteger low, BigInteger high) {
  /** Every signed value of 64 bits. */
  public static final Interval ALL = of(Long.MIN_VALUE, Long.MAX_VALUE);

  static Interval of(long low, long high) {
    return new Interval(BigInteger.valueOf(low), BigInteger.valueOf(high));
  }

  public boolean mayOverflow() {
    return high.compareTo(ALL.high) > 0;
  }

  public boolean mayUnderflow() {
    return low.compareTo(ALL.low) < 0;
  }

  public boolean fits() {
    return !mayOverflow() && !mayUnderflow();
  }

  /** The values in both. If there are none, no binding exists, and this interval will do. */
  Interval intersect(Interval other) {
    var common = new Interval(low.max(other.low), high.min(other.high));
    return common.low.compareTo(common.high) <= 0 ? common : this;
  }

  Interval union(Interval other) {
    return new Interval(low.min(other.low), high.max(other.high));
  }

  /** The values of 64 bits that are at most some value of this interval. */
  Interval andBelow() {
    return new Interval(ALL.low, high);
  }

  /** The values of 64 bits that are at least some value of this interval. */
  Interval andAbove() {
    return new Interval(low, ALL.high);
  }

  Interval negate() {
    return new Interval(high.negate(), low.negate());
  }

  /** The results of an operation that takes its extremes at the ends of both intervals. */
  Interval combine(Interval other, BinaryOperator<BigInteger> operation) {
    List<BigInteger> corners =
        List.of(
            operation.apply(low, other.low),
            operation.apply(low, other.high),
            operation.apply(high, other.low),
            operation.apply(high, other.high));
    return new Interval(Collections.min(corners), Collections.max(corners));
  }
}
