package dev.tallymark.server.http;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/** Times as clients write them. */
final class Times {
  /** Clocks within this of 1970 survive a JavaScript client, and leave room for arithmetic. */
  static final long MAX_CLOCK = 1L << 53;

  static final String FORMS =
      "integer milliseconds, or an ISO 8601 time with its offset, such as 2026-01-31T08:00:00Z";

  // A time with no offset is refused: to guess its zone is to raise an alert hours early.
  private static final DateTimeFormatter ISO =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .optionalStart()
          .appendOffset("+HH:MM", "Z")
          .optionalEnd()
          .optionalStart()
          .appendOffset("+HHmm", "Z")
          .optionalEnd()
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Times() {}

  static boolean isClock(long time) {
    return -MAX_CLOCK <= time && time <= MAX_CLOCK;
  }

  /** Rounded down to a millisecond. */
  static OptionalLong iso(String text) {
    try {
      return OptionalLong.of(OffsetDateTime.parse(text, ISO).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      return OptionalLong.empty();
    }
  }

  static OptionalLong of(JsonNode json) {
    if (json.isString()) {
      return iso(json.stringValue());
    }
    return json.isIntegralNumber() && json.canConvertToLong()
        ? OptionalLong.of(json.longValue())
        : OptionalLong.empty();
  }

  /** In a query, where an offset's plus sign has often been read as a space. */
  static OptionalLong ofQuery(String text) {
    try {
      return OptionalLong.of(Long.parseLong(text));
    } catch (NumberFormatException _) {
      return iso(text.replace(' ', '+'));
    }
  }
}
