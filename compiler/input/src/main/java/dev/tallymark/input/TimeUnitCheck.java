package dev.tallymark.input;

import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Finds times that were read as milliseconds, but were probably written in another unit: as
 * milliseconds they are in 1970 or far ahead, and in that unit they are a date of our own time.
 */
public final class TimeUnitCheck {
  /** Another way to read a number. {@code day} counts from 1970. */
  record Reading(String name, String advice, LongUnaryOperator day) {
    BadInput refusal(Field field, long line, String wayOut) {
      return new BadInput(
          line,
          "has a time in `%s` that looks like %s, and not like milliseconds. %s"
              .formatted(field.name(), name, wayOut));
    }
  }

  /** The values of {@code --time-unit}. */
  public static final Map<String, TimeUnit> UNITS_BY_NAME =
      Map.of(
          "s", TimeUnit.SECONDS,
          "ms", TimeUnit.MILLISECONDS,
          "us", TimeUnit.MICROSECONDS,
          "ns", TimeUnit.NANOSECONDS);

  private static final long DAY_SECONDS = 86_400;

  /** Clocks that are reset begin in 2000 by local time, or with GPS in August 1999. */
  private static final long FIRST_DAY = LocalDate.of(1999, 8, 1).toEpochDay();

  private static final long LAST_DAY = LocalDate.of(2049, 12, 31).toEpochDay();
  private static final long SPREADSHEET_DAY_ZERO = LocalDate.of(1899, 12, 30).toEpochDay();
  static final String SPELL_IT = "Write it as in 2027-01-04T09:30:00Z";
  private static final List<Reading> READINGS =
      List.of(
          new Reading("seconds", "Give --time-unit s", n -> n / DAY_SECONDS),
          new Reading("microseconds", "Give --time-unit us", n -> n / 1_000_000 / DAY_SECONDS),
          new Reading("nanoseconds", "Give --time-unit ns", n -> n / 1_000_000_000 / DAY_SECONDS),
          new Reading("a spreadsheet's date", SPELL_IT, n -> n + SPREADSHEET_DAY_ZERO),
          new Reading("a date without its hyphens", SPELL_IT, TimeUnitCheck::dayOfDigits));

  private static final List<TimeUnit> UNITS =
      List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

  private TimeUnitCheck() {}

  /** One unit is given for all files and columns, and some of them may be in another. */
  static void requireNoOtherUnit(long count, TimeUnit given, Field field, long line)
      throws BadInput {
    for (TimeUnit unit : UNITS) {
      if (unit != given && isOfOurTime(unit.toDays(count))) {
        throw new BadInput(
            line,
            "has a time in `%s` that looks like %s, and not like %s. %s, or use one unit in all files and columns"
                .formatted(
                    field.name(),
                    unit.name().toLowerCase(Locale.ROOT),
                    given.name().toLowerCase(Locale.ROOT),
                    SPELL_IT));
      }
    }
  }

  /** For a fact. No other fact can vouch for it, since that may be from a broken clock. */
  public static void requireMilliseconds(Row row, Fields fields) throws BadInput {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).type() == Field.Type.TIME
          && row.value(i) instanceof Long time
          && otherReading(time).orElse(null) instanceof Reading other) {
        throw other.refusal(
            fields.get(i), row.line(), other.advice + ", or give --time-unit ms if it is right");
      }
    }
  }

  public static boolean isDateInAnotherUnit(long time) {
    return otherReading(time).isPresent();
  }

  static Optional<Reading> otherReading(long time) {
    return isOfOurTime(time / 1000 / DAY_SECONDS)
        ? Optional.empty()
        : READINGS.stream().filter(one -> isOfOurTime(one.day.applyAsLong(time))).findFirst();
  }

  private static boolean isOfOurTime(long day) {
    return FIRST_DAY <= day && day <= LAST_DAY;
  }

  /** Of 20270104, 202701040930 or 20270104093000. It is 0 for what is no such date. */
  private static long dayOfDigits(long digits) {
    long date = digits;
    while (date >= 100_000_000) {
      date /= 100;
    }
    int month = (int) (date / 100 % 100);
    int day = (int) (date % 100);
    return date < 10_000_000 || month < 1 || month > 12 || day < 1 || day > 31
        ? 0
        : LocalDate.of((int) (date / 10_000), month, 1).toEpochDay() + day - 1;
  }
}
