package dev.tallymark.server.http;

import dev.tallymark.input.IsoTime;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/** Times as clients write them. */
final class Times {
  /** Clocks within this of 1970 survive a JavaScript client, and leave room for arithmetic. */
  static final long MAX_CLOCK = 1L << 53;

  static final String FORMS =
      "integer milliseconds, or an ISO 8601 time with its offset, such as 2026-01-31T08:00:00Z";

  private Times() {}

  static boolean isClock(long time) {
    return -MAX_CLOCK <= time && time <= MAX_CLOCK;
  }

  static OptionalLong of(JsonNode json) {
    if (json.isString()) {
      return IsoTime.parse(json.stringValue());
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
      return IsoTime.parse(text.replaceFirst(" (?=\\d\\d(?::?\\d\\d)?$)", "+"));
    }
  }
}
