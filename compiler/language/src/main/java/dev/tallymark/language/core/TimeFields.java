package dev.tallymark.language.core;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** The parts of a local time that {@code part_of} can name and {@code format_time} can write. */
public final class TimeFields {
  public static final List<String> PARTS =
      List.of("year", "quarter", "month", "week", "day", "weekday", "hour", "minute", "second");

  /** The letters that may follow a percent sign, with the meaning that C's strftime gives them. */
  public static final String LETTERS = "YmdHMSFTjuaAbBz%";

  private TimeFields() {}

  public static OffsetDateTime local(long time, PinnedZone zone) {
    Instant instant = Instant.ofEpochMilli(time);
    return instant.atOffset(zone.rules().getOffset(instant));
  }

  /**
   * The value of a call of {@code start_of}, {@code end_of} or {@code part_of}, for any time. For
   * one thread.
   */
  public static LongUnaryOperator function(Term.Call call) {
    if (CalendarPeriods.areUsedBy(call)) {
      return CalendarPeriods.function(call);
    }
    PinnedZone zone = PinnedZone.of(call);
    TemporalField part = part(((Term.Symbol) call.arguments().get(1)).value());
    return time -> local(time, zone).getLong(part);
  }

  /** Weeks and weekdays are numbered as in ISO 8601, so Monday is 1. */
  public static TemporalField part(String name) {
    return switch (name) {
      case "year" -> ChronoField.YEAR;
      case "quarter" -> IsoFields.QUARTER_OF_YEAR;
      case "month" -> ChronoField.MONTH_OF_YEAR;
      case "week" -> IsoFields.WEEK_OF_WEEK_BASED_YEAR;
      case "day" -> ChronoField.DAY_OF_MONTH;
      case "weekday" -> ChronoField.DAY_OF_WEEK;
      case "hour" -> ChronoField.HOUR_OF_DAY;
      case "minute" -> ChronoField.MINUTE_OF_HOUR;
      default -> ChronoField.SECOND_OF_MINUTE;
    };
  }

  /** Empty if a percent sign is not followed by one of the {@link #LETTERS}. */
  public static Optional<DateTimeFormatter> formatter(String pattern) {
    var builder = new DateTimeFormatterBuilder();
    for (int i = 0; i < pattern.length(); i++) {
      if (pattern.charAt(i) != '%') {
        builder.appendLiteral(pattern.charAt(i));
      } else if (++i < pattern.length() && LETTERS.indexOf(pattern.charAt(i)) >= 0) {
        append(builder, pattern.charAt(i));
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(builder.toFormatter(Locale.US));
  }

  private static void append(DateTimeFormatterBuilder builder, char letter) {
    if (letter == 'u') {
      builder.appendValue(ChronoField.DAY_OF_WEEK);
      return;
    }
    builder.appendPattern(
        switch (letter) {
          case 'Y' -> "uuuu";
          case 'm' -> "MM";
          case 'd' -> "dd";
          case 'H' -> "HH";
          case 'M' -> "mm";
          case 'S' -> "ss";
          case 'F' -> "uuuu-MM-dd";
          case 'T' -> "HH:mm:ss";
          case 'j' -> "DDD";
          case 'a' -> "EEE";
          case 'A' -> "EEEE";
          case 'b' -> "MMM";
          case 'B' -> "MMMM";
          case 'z' -> "xx";
          default -> "'%'";
        });
  }
}
