package dev.tallymark.language.core;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Times in ISO 8601, as programs and fact files write them. */
public final class IsoTime {
  private static final Pattern DATE = Pattern.compile("[-+]?\\d{4,9}-\\d\\d-\\d\\d");
  private static final DateTimeFormatter WITH_OFFSET =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX][XX]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private IsoTime() {}

  /**
   * The milliseconds since 1970, rounded down. A date alone is its midnight in UTC. A time of day
   * needs its offset, because a guess at the zone would move an alert by hours.
   */
  public static OptionalLong parse(String text) {
    if (!startsWithDate(text)) {
      return OptionalLong.empty();
    }
    try {
      OffsetDateTime time =
          DATE.matcher(text).matches()
              ? LocalDate.parse(text).atStartOfDay().atOffset(ZoneOffset.UTC)
              : OffsetDateTime.parse(text, WITH_OFFSET);
      return OptionalLong.of(time.toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      return OptionalLong.empty();
    }
  }

  /** Whether the text was probably meant as a time, even if it is not a valid one. */
  public static boolean startsWithDate(String text) {
    return DATE.matcher(text).lookingAt();
  }
}
