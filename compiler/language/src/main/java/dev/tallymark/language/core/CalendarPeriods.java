package dev.tallymark.language.core;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The days, weeks, months, quarters or years of one time zone.
 *
 * <p>They divide all 64-bit times into intervals, and the analysis of needs relies on these laws:
 * {@code start(t) <= t <= end(t)}; both rise with {@code t}; {@code end(start(t)) = end(t)}; and
 * {@code end(t) - start(t) < longest()}. To keep them at the ends of the range, each millisecond
 * that is further than 2^54 from 1970 is a period of its own. No clock is that far.
 *
 * <p>It remembers the last period that it found, so only one thread may use it.
 */
public final class CalendarPeriods {
  public static final List<String> UNITS = List.of("day", "week", "month", "quarter", "year");

  private static final long FURTHEST = 1L << 54;
  private static final long DAY = 86_400_000;

  private final String unit;
  private final PinnedZone zone;
  private long first = 1;
  private long last = 0;

  public CalendarPeriods(String unit, PinnedZone zone) {
    this.unit = unit;
    this.zone = zone;
  }

  public static boolean areUsedBy(Term term) {
    return term instanceof Term.Call call
        && (call.functor() == Functor.START_OF || call.functor() == Functor.END_OF);
  }

  /** The periods of a call of {@code start_of} or {@code end_of}. */
  public static CalendarPeriods of(Term.Call call) {
    return new CalendarPeriods(
        ((Term.Symbol) call.arguments().get(1)).value(), PinnedZone.of(call));
  }

  /** The value of such a call, for any value of its time. */
  public static LongUnaryOperator function(Term.Call call) {
    CalendarPeriods periods = of(call);
    return call.functor() == Functor.START_OF ? periods::start : periods::end;
  }

  /** The first millisecond of the period that holds the time. */
  public long start(long time) {
    find(time);
    return first;
  }

  /** The last millisecond of the period that holds the time. */
  public long end(long time) {
    find(time);
    return last;
  }

  /** No period has more milliseconds than this. */
  public long longest() {
    Period length = length();
    long days = length.getYears() * 366L + length.getDays() + (length.getMonths() * 61L + 1) / 2;
    return days * DAY + zone.offsetSpread();
  }

  private void find(long time) {
    if (first <= time && time <= last) {
      return;
    }
    if (time < -FURTHEST || time > FURTHEST) {
      first = time;
      last = time;
      return;
    }
    Instant instant = Instant.ofEpochMilli(time);
    LocalDate date = firstDay(instant.atOffset(zone.rules().getOffset(instant)).toLocalDate());
    // Where clocks go back across midnight, a day that has begun does not end again.
    while (beginningOf(date.plus(length())) <= time) {
      date = date.plus(length());
    }
    first = Math.max(beginningOf(date), -FURTHEST);
    last = Math.min(beginningOf(date.plus(length())) - 1, FURTHEST);
  }

  /** The first instant at which the zone's clocks show this date or a later one. */
  private long beginningOf(LocalDate date) {
    LocalDateTime midnight = date.atStartOfDay();
    ZoneOffsetTransition change = zone.rules().getTransition(midnight);
    return 1000
        * (change != null && change.isGap()
            ? change.toEpochSecond()
            : midnight.toEpochSecond(zone.rules().getOffset(midnight)));
  }

  private LocalDate firstDay(LocalDate date) {
    return switch (unit) {
      case "day" -> date;
      case "week" -> date.with(DayOfWeek.MONDAY);
      case "month" -> date.withDayOfMonth(1);
      case "quarter" -> LocalDate.of(date.getYear(), date.getMonth().firstMonthOfQuarter(), 1);
      default -> date.withDayOfYear(1);
    };
  }

  private Period length() {
    return switch (unit) {
      case "day" -> Period.ofDays(1);
      case "week" -> Period.ofDays(7);
      case "month" -> Period.ofMonths(1);
      case "quarter" -> Period.ofMonths(3);
      default -> Period.ofYears(1);
    };
  }
}
