package dev.tallymark.input;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The one rule by which files, records and calls give a time, for each unit that the caller may
 * have named. A number counts only if it then lies in the years 2000 to 2099, since no other unit
 * and no date without its hyphens does. Only milliseconds that are named as such may lie anywhere.
 *
 * <p>See journal/a-bare-time-must-lie-in-this-century.md.
 */
public enum TimeRule {
  /** Nobody has named a unit, so a number is taken for milliseconds if it fits. */
  UNKNOWN("unknown", 0),
  SECONDS("s", 3),
  MILLISECONDS("ms", 0),
  MICROSECONDS("us", -3),
  NANOSECONDS("ns", -6);

  /**
   * A time that cannot be trusted. The message begins with "a number" or "a date", and has no
   * value.
   */
  public static final class Doubtful extends Exception {
    Doubtful(String cause) {
      super(cause, null, false, false);
    }

    /** The message, with the column that has this time. */
    public String in(String column) {
      return String.join(
          " in `" + column + "` that ", String.valueOf(getMessage()).split(" that ", 2));
    }
  }

  /** For a command's {@code --time-unit}. */
  public static final String DEFAULT_OF_OPTION = "${env:TALLYMARK_TIME_UNIT:-unknown}";

  public static final String NAMES = "s, ms, us, ns or unknown";

  static final Pattern DECIMAL =
      Pattern.compile("[-+]?\\d{1,40}(?:\\.\\d{0,40})?(?:[eE][-+]?\\d{1,2})?");

  private static final long FIRST = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final long END = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

  // 31 December 9999, in any zone.
  private static final long LAST_DAY = Instant.parse("9999-12-30T10:00:00Z").toEpochMilli();
  private static final long LAST_DAY_END = Instant.parse("+10000-01-01T12:00:00Z").toEpochMilli();

  /** 1753, in any zone. Some databases begin there, and mark "none" by it. */
  private static final long FIRST_DATE = Instant.parse("1752-12-31T00:00:00Z").toEpochMilli();

  /** The empty date of .NET and Go, and that of Windows. */
  private static final List<Instant> EMPTY_DATES =
      List.of(Instant.parse("0001-01-01T00:00:00Z"), Instant.parse("1601-01-01T00:00:00Z"));

  private static final long ZONES_MILLIS = TimeUnit.HOURS.toMillis(18);

  /** What spreadsheets and {@code %g} leave of a long number, as in 1.79906E+12. */
  private static final int ROUNDED_DIGITS = 6;

  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);

  private final String unit;

  /** One of the unit is ten to this power of milliseconds. */
  private final int exponent;

  TimeRule(String unit, int exponent) {
    this.unit = unit;
    this.exponent = exponent;
  }

  /** By a value of {@code --time-unit} or {@code time_unit}. An empty one names none. */
  public static Optional<TimeRule> named(String unit) {
    return unit.isEmpty()
        ? Optional.of(UNKNOWN)
        : Arrays.stream(values()).filter(rule -> rule.unit.equals(unit)).findFirst();
  }

  public String unit() {
    return unit;
  }

  /**
   * The milliseconds since 1970 of a number, a number with {@code ms} after it, or a date.
   *
   * @param isClock whether it is a fact's own time, which cannot be "none"
   * @return nothing if the text is none of these
   */
  public OptionalLong read(String text, boolean isClock) throws Doubtful {
    boolean saysMillis = text.endsWith("ms");
    String number = saysMillis ? text.substring(0, text.length() - "ms".length()) : text;
    if (!isNumber(number)) {
      return date(text, isClock);
    }
    var written = new BigDecimal(number);
    long millis = (saysMillis ? MILLISECONDS : this).millis(written, isClock);
    if (number.indexOf('+') > 0 && written.precision() <= ROUNDED_DIGITS && millis >= FIRST) {
      throw new Doubtful(
          "a number that has an exponent in place of every digit after the first few, so it may have been rounded");
    }
    return OptionalLong.of(millis);
  }

  private static OptionalLong date(String text, boolean isClock) throws Doubtful {
    OptionalLong date = WrittenDates.parse(text);
    long millis = date.orElse(FIRST);
    if (millis < FIRST_DATE
        && (isClock
            || EMPTY_DATES.stream()
                .allMatch(none -> Math.abs(millis - none.toEpochMilli()) > ZONES_MILLIS))) {
      throw new Doubtful("a date that lies before 1753, as one with a damaged year would");
    }
    return date;
  }

  /** Whether {@link #read} would give this very number. */
  public boolean keeps(long number, boolean isClock) {
    return this == MILLISECONDS
        || (exponent == 0 && fits(number, isClock))
        || (!isClock && (number == 0 || number == -1 || number == Long.MAX_VALUE));
  }

  private long millis(BigDecimal number, boolean isClock) throws Doubtful {
    OptionalLong whole = floor(number, 0);
    boolean isWhole = whole.isPresent() && number.compareTo(new BigDecimal(whole.getAsLong())) == 0;
    if (isWhole && keeps(whole.getAsLong(), isClock)) {
      return whole.getAsLong();
    }
    return floor(number, exponent).stream()
        .filter(millis -> fits(millis, isClock))
        .findFirst()
        .orElseThrow(() -> doubt(number));
  }

  private static boolean fits(long millis, boolean isClock) {
    return (FIRST <= millis && millis < END)
        || (!isClock && LAST_DAY <= millis && millis < LAST_DAY_END);
  }

  private static OptionalLong floor(BigDecimal number, int exponent) {
    BigDecimal whole = number.movePointRight(exponent).setScale(0, RoundingMode.FLOOR);
    return whole.compareTo(MIN_LONG) < 0 || whole.compareTo(MAX_LONG) > 0
        ? OptionalLong.empty()
        : OptionalLong.of(whole.longValue());
  }

  private Doubtful doubt(BigDecimal number) {
    if (this == MILLISECONDS) {
      return new Doubtful(
          floor(number, 0).isEmpty()
              ? "a number that is out of range"
              : "a number that has a fraction, as seconds or a spreadsheet's date would have");
    }
    String fitting =
        Arrays.stream(values())
            .filter(other -> other != UNKNOWN)
            .filter(other -> floor(number, other.exponent).stream().anyMatch(at -> fits(at, true)))
            .map(other -> ", and looks like " + other.inWords())
            .findFirst()
            .orElse("");
    return new Doubtful(
        "a number that lies outside the years 2000 to 2099 as " + inWords() + fitting);
  }

  private String inWords() {
    return (this == UNKNOWN ? MILLISECONDS : this).name().toLowerCase(Locale.ROOT);
  }

  /** What to do about a {@link Doubtful} time, where a unit is named by {@code option}. */
  public static String advice(String option) {
    return "Write the time as in 2027-01-04T09:30:00Z, or name its unit with %s (s, ms, us or ns). Only `ms`, there or after the number, allows other years"
        .formatted(option);
  }

  private static boolean isNumber(String text) {
    boolean isDigits = !text.isEmpty() && text.length() <= 40;
    for (int i = 0; i < text.length() && isDigits; i++) {
      isDigits = text.charAt(i) >= '0' && text.charAt(i) <= '9';
    }
    return isDigits || DECIMAL.matcher(text).matches();
  }
}
