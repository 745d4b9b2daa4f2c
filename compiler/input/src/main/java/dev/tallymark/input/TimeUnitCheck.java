package dev.tallymark.input;

import java.time.LocalDate;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * Finds times that were read in one unit, but were probably written in another, or as dates: as
 * they were read they are in 1970 or far ahead, and in that other way they are of our own time.
 *
 * <p>A manual clock may truly stand in 1970. So such a time passes if the other clocks of its file
 * lead up to it. See journal/a-time-in-another-unit-is-refused.md.
 */
public final class TimeUnitCheck {
  /** Another way to read a number. {@code day} counts from 1970. */
  private record Reading(String name, String advice, LongUnaryOperator day) {}

  /** The values of {@code --time-unit}. */
  public static final Map<String, TimeUnit> UNITS_BY_NAME =
      Map.of(
          "s", TimeUnit.SECONDS,
          "ms", TimeUnit.MILLISECONDS,
          "us", TimeUnit.MICROSECONDS,
          "ns", TimeUnit.NANOSECONDS);

  /** March 1973. */
  static final long SMALL_BELOW = 100_000_000_000L;

  private static final long SECOND = 1000;
  private static final long HOUR = 3600 * SECOND;
  private static final long DAY_SECONDS = 86_400;

  /** Clocks that are reset begin in 2000 by local time, or with GPS in August 1999. */
  private static final long FIRST_DAY = LocalDate.of(1999, 8, 1).toEpochDay();

  private static final long LAST_DAY = LocalDate.of(2049, 12, 31).toEpochDay();
  private static final long SPREADSHEET_DAY_ZERO = LocalDate.of(1899, 12, 30).toEpochDay();
  private static final String SPELL_IT = "Write it as in 2027-01-04T09:30:00Z";
  private static final Reading SPREADSHEET =
      new Reading("a spreadsheet's date", SPELL_IT, n -> n + SPREADSHEET_DAY_ZERO);
  private static final Reading DIGITS =
      new Reading("a date without its hyphens", SPELL_IT, TimeUnitCheck::dayOfDigits);
  private static final List<Reading> DATES = List.of(SPREADSHEET, DIGITS);
  private static final List<Reading> READINGS =
      List.of(
          new Reading("seconds", "Give --time-unit s", n -> n / DAY_SECONDS),
          new Reading("microseconds", "Give --time-unit us", n -> n / 1_000_000 / DAY_SECONDS),
          new Reading("nanoseconds", "Give --time-unit ns", n -> n / 1_000_000_000 / DAY_SECONDS),
          SPREADSHEET,
          DIGITS);

  private static final List<TimeUnit> UNITS =
      List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

  /** Why a date in another unit might be milliseconds all the same. */
  private enum Excuse {
    NONE,
    /** It is a whole number of hours, or of seconds below an hour. */
    ROUND,
    /** It lies in the first years of a manual clock. */
    SMALL
  }

  private final Map<Excuse, BadInput> firstDoubts = new LinkedHashMap<>();

  /** Times that have only the excuse of being small. */
  private long doubtful;

  private long greatestDoubtful;

  /** Rows whose clock is small, and a date in no other unit. A 0 may only stand for no time. */
  private long plainlySmall;

  private long greatestPlainlySmall;

  /** The units in which the round times are dates. Dates would all have the same one. */
  private final Set<Reading> readingsOfRound = new HashSet<>();

  private final TimeUnit unit;
  private final List<Reading> readings;
  private final Function<Reading, String> advice;
  private final LongPredicate vouches;
  private final boolean excusesSmall;

  /**
   * For the rows of streams. In real time, a clock in 1970 is broken and vouches for nothing.
   *
   * @param given milliseconds are then taken as they are. For the other units, {@link
   *     #requireNoOtherUnit} has refused all that needs no other row to judge it.
   */
  public static TimeUnitCheck ofStream(boolean realTime, Optional<TimeUnit> given) {
    if (given.isPresent()) {
      List<Reading> open = given.get() == TimeUnit.SECONDS ? DATES : List.of();
      return new TimeUnitCheck(given.get(), open, Reading::advice, _ -> !realTime, true);
    }
    return new TimeUnitCheck(
        TimeUnit.MILLISECONDS,
        READINGS,
        reading -> reading.advice + ", or give --time-unit ms if it is right",
        _ -> !realTime,
        true);
  }

  /**
   * For one column of a table, which may hold round lengths of time. Any other number may be a date
   * in the same unit as the doubtful ones, or that unit's "never".
   */
  static TimeUnitCheck ofTableColumn() {
    return new TimeUnitCheck(
        TimeUnit.MILLISECONDS,
        READINGS,
        _ -> SPELL_IT + ", or put `ms` after it if it is right",
        time -> excuseFor(time) == Excuse.ROUND,
        false);
  }

  private TimeUnitCheck(
      TimeUnit unit,
      List<Reading> readings,
      Function<Reading, String> advice,
      LongPredicate vouches,
      boolean excusesSmall) {
    this.unit = unit;
    this.readings = readings;
    this.advice = advice;
    this.vouches = vouches;
    this.excusesSmall = excusesSmall;
  }

  /** One unit is given for all files and columns, and some of them may be in another. */
  static void requireNoOtherUnit(long count, TimeUnit given, Field field, long line)
      throws BadInput {
    for (TimeUnit unit : UNITS) {
      if (unit != given && isOfOurTime(unit.toDays(count))) {
        throw looksLike(nameOf(unit), given, field, line)
            .withAdvice(SPELL_IT + ", or use one unit in all files and columns");
      }
    }
    // A row keeps the digits of seconds, so those are judged later, with the other rows.
    if (given != TimeUnit.SECONDS && !isOfOurTime(given.toDays(count))) {
      for (Reading date : DATES) {
        if (isOfOurTime(date.day.applyAsLong(count))) {
          throw looksLike(date.name, given, field, line).withAdvice(date.advice);
        }
      }
    }
  }

  private static BadInput looksLike(String other, TimeUnit read, Field field, long line) {
    return new BadInput(
        line,
        "has a time in `%s` that looks like %s, and not like %s"
            .formatted(field.name(), other, nameOf(read)));
  }

  private static String nameOf(TimeUnit unit) {
    return unit.name().toLowerCase(Locale.ROOT);
  }

  /** {@code clock} is the position of the stream's clock column. */
  public void see(Row row, Fields fields, int clock) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).type() == Field.Type.TIME && row.value(i) instanceof Long time) {
        see(time, fields.get(i), row.line(), i == clock);
      }
    }
  }

  void see(long time, Field field, long line, boolean canVouch) {
    if (!isOfOurTime(time / 1000 / DAY_SECONDS)
        && !noteDoubt(time, field, line)
        && canVouch
        && time > 0
        && time < SMALL_BELOW
        && vouches.test(time)) {
      vouchBy(time);
    }
  }

  /** Counts a small time that is known to be milliseconds. */
  void vouchBy(long time) {
    plainlySmall++;
    greatestPlainlySmall = Math.max(greatestPlainlySmall, time);
  }

  /** Once a file has passed. Its small times still vouch for those of the next. */
  public void forgetDoubts() {
    firstDoubts.clear();
  }

  /** Refuses the first doubtful time of the rows so far. */
  public void require() throws BadInput {
    for (var doubt : firstDoubts.entrySet()) {
      if (!holds(doubt.getKey())) {
        throw doubt.getValue();
      }
    }
  }

  /** Stray rows, as from a scanner that has lost its clock, are few or far from the rest. */
  private boolean holds(Excuse excuse) {
    return switch (excuse) {
      case NONE -> false;
      case ROUND -> plainlySmall > 0 || readingsOfRound.size() > 1;
      case SMALL ->
          excusesSmall
              && 10 * plainlySmall >= doubtful
              && 3 * greatestPlainlySmall >= greatestDoubtful;
    };
  }

  static boolean isDateInAnotherUnit(long time) {
    return READINGS.stream().anyMatch(reading -> isOfOurTime(reading.day.applyAsLong(time)));
  }

  private boolean noteDoubt(long time, Field field, long line) {
    for (Reading reading : readings) {
      long day = reading.day.applyAsLong(unit.convert(time, TimeUnit.MILLISECONDS));
      if (!isOfOurTime(day)) {
        continue;
      }
      Excuse excuse = excuseFor(time);
      if (!firstDoubts.containsKey(excuse)) {
        firstDoubts.put(
            excuse, looksLike(reading.name, unit, field, line).withAdvice(advice.apply(reading)));
      }
      if (excuse == Excuse.ROUND) {
        readingsOfRound.add(reading);
      } else if (excuse == Excuse.SMALL) {
        doubtful++;
        greatestDoubtful = Math.max(greatestDoubtful, time);
      }
      return true;
    }
    return false;
  }

  private static Excuse excuseFor(long time) {
    if (time >= SMALL_BELOW) {
      return Excuse.NONE;
    }
    return time % (time < HOUR ? SECOND : HOUR) == 0 ? Excuse.ROUND : Excuse.SMALL;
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
