package dev.tallymark.engine.arrange;

import dev.tallymark.language.core.PinnedZone;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.TimeFields;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code start_of}, {@code end_of} or {@code part_of}, as a function of its time. It
 * remembers its value for some quarters of an hour. Any threads may use it at once.
 */
final class CalendarFunction {
  private static final long QUARTER_MILLIS = 900_000;
  private static final int QUARTERS_KEPT = 128;

  /** {@code value} is empty unless the whole quarter has one. */
  private record Quarter(long number, OptionalLong value) {}

  /** The functor and its constants. */
  private final List<Object> name;

  private final PinnedZone zone;
  private final LongUnaryOperator exact;
  private final @Nullable Quarter[] quarters = new Quarter[QUARTERS_KEPT];

  CalendarFunction(Term.Call call) {
    name = List.of(call.functor(), call.arguments().subList(1, call.arguments().size()));
    zone = PinnedZone.of(call);
    exact = TimeFields.function(call);
  }

  synchronized void applyTo(long[] times, int count) {
    for (int i = 0; i < count; i++) {
      times[i] = valueAt(times[i]);
    }
  }

  synchronized long apply(long time) {
    return valueAt(time);
  }

  private long valueAt(long time) {
    long number = Math.floorDiv(time, QUARTER_MILLIS);
    int slot = Math.floorMod(number, QUARTERS_KEPT);
    Quarter quarter = quarters[slot];
    if (quarter == null || quarter.number != number) {
      quarter = new Quarter(number, valueThroughout(Math.multiplyExact(number, QUARTER_MILLIS)));
      quarters[slot] = quarter;
    }
    return quarter.value.isPresent() ? quarter.value.getAsLong() : exact.applyAsLong(time);
  }

  /** What is equal at both ends has not changed between them, unless the clocks were put back. */
  private OptionalLong valueThroughout(long first) {
    long last = Math.addExact(first, QUARTER_MILLIS - 1);
    long value = exact.applyAsLong(first);
    return value == exact.applyAsLong(last)
            && TimeFields.local(first, zone)
                .getOffset()
                .equals(TimeFields.local(last, zone).getOffset())
        ? OptionalLong.of(value)
        : OptionalLong.empty();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CalendarFunction function && name.equals(function.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
