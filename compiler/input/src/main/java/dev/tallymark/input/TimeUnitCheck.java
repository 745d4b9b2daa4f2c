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
  private static final long DAY_OF_NEVER = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final long SPREADSHEET_DAY_ZERO = LocalDate.of(1899, 12, 30).toEpochDay();
  private static final String SPELL_IT = "Write it as in 2027-01-04T09:30:00Z";
  private static final Reading SPREADSHEET =
      new Reading("a spreadsheet's date", SPELL_IT, n -> n + SPREADSHEET_DAY_ZERO);
  private static final Reading DIGITS =
      new Reading("a date without its hyphens", SPELL_IT, DateDigits::dayOfFull);
  private static final Reading SHORT_DIGITS =
      new Reading("a year, or a date without its separators", SPELL_IT, DateDigits::dayOfShort);
  private static final Reading SECONDS =
      new Reading("seconds", "Give --time-unit s", n -> n / DAY_SECONDS);
  private static final List<Reading> DATES = List.of(SPREADSHEET, DIGITS, SHORT_DIGITS);
  private static final List<Reading> READINGS =
      List.of(
          SECONDS,
          new Reading("microseconds", "Give --time-unit us", n -> n / 1_000_000 / DAY_SECONDS),
          new Reading("nanoseconds", "Give --time-unit ns", n -> n / 1_000_000_000 / DAY_SECONDS),
          SPREADSHEET,
          DIGITS,
          SHORT_DIGITS);

  private static final List<TimeUnit> UNITS =
      List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

  /** Why a date in another unit might be milliseconds all the same. */
  private enum Excuse {
    NONE,
    /** It is a whole number of hours, or of seconds below an hour. */
    ROUND,
    /** It lies in the first years of a manual clock. */
    SMALL,
    /** It lies in that clock's days 11 to 29, where it looks like seconds. */
    FIRST_MONTH
  }

  private final Map<Excuse, BadInput> firstDoubts = new LinkedHashMap<>();

  /** Times that have only the excuse of being small. */
  private long doubtful;

  private long greatestDoubtful;

  /** Rows whose clock is small, and a date in no other unit. A 0 may only stand for no time. */
  private long plainlySmall;

  private long greatestPlainlySmall;

  /** Whether a clock lies in the first two days of 1970, which as seconds end in 1975. */
  private boolean beginsIn1970;

  /** The greatest plainly small clock before those that look like seconds. */
  private long ledUpTo;

  private long greatestLikeSeconds;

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
        if (!row.isSpelled(i)) {
          see(time, fields.get(i), row.line(), i == clock);
        } else if (i == clock) {
          seeUndoubted(time);
        }
      }
    }
  }

  void see(long time, Field field, long line, boolean canVouch) {
    if (!isDateInMilliseconds(time) && !noteDoubt(time, field, line) && canVouch) {
      seeUndoubted(time);
    }
  }

  private void seeUndoubted(long time) {
    if (time < 0 || time >= SMALL_BELOW || !vouches.test(time) || meansNever(time)) {
      return;
    }
    beginsIn1970 |= time <= 48 * HOUR;
    if (time < FIRST_DAY * DAY_SECONDS) {
      ledUpTo = Math.max(ledUpTo, time);
    }
    if (time > 0) {
      count(time);
    }
  }

  private boolean meansNever(long time) {
    long written = unit.convert(time, TimeUnit.MILLISECONDS);
    return SPREADSHEET.day.applyAsLong(written) == DAY_OF_NEVER
        || DIGITS.day.applyAsLong(written) == DAY_OF_NEVER;
  }

  /** Whether it would be a date after our own time as seconds, such as their "never". */
  static boolean mayBeLateSeconds(long time) {
    return isSmall(time) && time / DAY_SECONDS > LAST_DAY;
  }

  /** A clock that began in 1970 is known to have come this far. */
  void vouchBy(long time) {
    beginsIn1970 = true;
    ledUpTo = Math.max(ledUpTo, time);
    count(time);
  }

  private void count(long time) {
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
      // The times just before and after those days may be seconds too, of other years.
      case FIRST_MONTH -> holds(Excuse.SMALL) && beginsIn1970 && 3 * ledUpTo >= greatestLikeSeconds;
    };
  }

  static boolean isDateInAnotherUnit(long time) {
    return otherReading(time).isPresent();
  }

  /** What a number by itself looks like, if not like milliseconds or a round length of time. */
  public static Optional<String> likelyMeaningOf(long time) {
    return isDateInMilliseconds(time)
            || excuseFor(time) == Excuse.ROUND
            || TableTimeCheck.standsForNoTime(time)
        ? Optional.empty()
        : otherReading(time).map(Reading::name);
  }

  static boolean isDateInMilliseconds(long time) {
    return isOfOurTime(time / 1000 / DAY_SECONDS);
  }

  /** Whether a clock at this time may have been started from 0. */
  public static boolean isSmall(long time) {
    return time < SMALL_BELOW;
  }

  private static Optional<Reading> otherReading(long time) {
    return READINGS.stream().filter(one -> isOfOurTime(one.day.applyAsLong(time))).findFirst();
  }

  private boolean noteDoubt(long time, Field field, long line) {
    for (Reading reading : readings) {
      long day = reading.day.applyAsLong(unit.convert(time, TimeUnit.MILLISECONDS));
      if (!isOfOurTime(day)) {
        continue;
      }
      Excuse excuse = excuseFor(time);
      if (excuse == Excuse.SMALL && reading.equals(SECONDS)) {
        excuse = Excuse.FIRST_MONTH;
        greatestLikeSeconds = Math.max(greatestLikeSeconds, time);
      }
      if (!firstDoubts.containsKey(excuse)) {
        firstDoubts.put(
            excuse, looksLike(reading.name, unit, field, line).withAdvice(advice.apply(reading)));
      }
      if (excuse == Excuse.ROUND) {
        readingsOfRound.add(reading);
      } else if (excuse != Excuse.NONE) {
        doubtful++;
        // Such dates lie all over the small numbers, so a sparse clock may leap onto one.
        if (!reading.equals(SHORT_DIGITS)) {
          greatestDoubtful = Math.max(greatestDoubtful, time);
        }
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
}
