package dev.tallymark.input;

import java.time.LocalDate;

/** Reads a number as a date whose separators were left out. Each gives its day from 1970, or 0. */
final class DateDigits {
  /** Earlier years would make dates of round numbers, such as 2000, 120100 and 1012000. */
  private static final int FIRST_SHORT_YEAR = 2011;

  private static final int LAST_SHORT_YEAR = 2049;

  private static final long HOUR_MILLIS = 3_600_000;

  private DateDigits() {}

  /** Of 20270104, 202701040930 or 20270104093000. */
  static long dayOfFull(long digits) {
    long date = digits;
    while (date >= 100_000_000) {
      date /= 100;
    }
    return date < 10_000_000 ? 0 : day(date / 10_000, date / 100 % 100, date % 100);
  }

  /** Of 2027, 202701, 270104 or 2701040930, and of 140127 or 14012027 with either part first. */
  static long dayOfShort(long digits) {
    if (digits < 100_000) {
      return recentDay(digits, 1, 1);
    }
    if (digits < 1_000_000) {
      return Math.max(
          Math.max(recentDay(digits / 100, digits % 100, 1), yearFirst(digits)),
          yearLast(digits / 100, 2000 + digits % 100));
    }
    if (digits < 100_000_000) {
      return yearLast(digits / 10_000, digits % 10_000);
    }
    boolean endsInATimeOfDay = digits / 100 % 100 < 24 && digits % 100 < 60;
    return endsInATimeOfDay && digits % HOUR_MILLIS != 0 ? yearFirst(digits / 10_000) : 0;
  }

  /** Whether it is as 040127. As a number that has five digits, which are too few to tell. */
  static boolean isPaddedDate(String digits) {
    return digits.length() == 6
        && digits.startsWith("0")
        && yearLast(Long.parseLong(digits) / 100, 2000 + Long.parseLong(digits) % 100) > 0;
  }

  private static long yearFirst(long digits) {
    return recentDay(2000 + digits / 10_000, digits / 100 % 100, digits % 100);
  }

  private static long yearLast(long dayAndMonth, long year) {
    long first = dayAndMonth / 100;
    long second = dayAndMonth % 100;
    return Math.max(recentDay(year, first, second), recentDay(year, second, first));
  }

  private static long recentDay(long year, long month, long day) {
    return year < FIRST_SHORT_YEAR || year > LAST_SHORT_YEAR ? 0 : day(year, month, day);
  }

  private static long day(long year, long month, long day) {
    return month < 1 || month > 12 || day < 1 || day > 31
        ? 0
        : LocalDate.of((int) year, (int) month, 1).toEpochDay() + day - 1;
  }
}
