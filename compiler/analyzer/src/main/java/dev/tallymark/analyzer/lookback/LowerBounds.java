package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.Time;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * A least value for each of some columns or variables. It stands for all the tuples that are at or
 * above it in every position. {@link Time#NEVER} is no bound.
 */
record LowerBounds(List<Long> values) {
  static LowerBounds none(int size) {
    return new LowerBounds(IntStream.range(0, size).mapToObj(_ -> Time.NEVER).toList());
  }

  int size() {
    return values.size();
  }

  long get(int position) {
    return values.get(position);
  }

  /** Whether every tuple of the other is one of these. */
  boolean includes(LowerBounds other) {
    return IntStream.range(0, size()).allMatch(i -> get(i) <= other.get(i));
  }

  /** The tightest bounds that include both. */
  LowerBounds hull(LowerBounds other) {
    return combine(other, Math::min);
  }

  /** Like {@link #hull}, but a bound that would fall is dropped, so that repeating it must end. */
  LowerBounds widen(LowerBounds other) {
    return combine(other, (own, next) -> next < own ? Time.NEVER : own);
  }

  LowerBounds with(int position, long bound) {
    return new LowerBounds(
        IntStream.range(0, size()).mapToObj(i -> i == position ? bound : get(i)).toList());
  }

  private LowerBounds combine(LowerBounds other, LongBinaryOperator each) {
    return new LowerBounds(
        IntStream.range(0, size()).mapToObj(i -> each.applyAsLong(get(i), other.get(i))).toList());
  }
}
