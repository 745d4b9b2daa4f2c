package dev.tallymark.server.http;

import dev.tallymark.input.TimeRule;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/** The times in a call's parameters, which {@link TimeRule} reads. */
final class Times {
  /** Clocks within this of 1970 survive a JavaScript client, and leave room for arithmetic. */
  static final long MAX_CLOCK = 1L << 53;

  static final String UNIT = "time_unit";
  static final String ADVICE = TimeRule.advice("`" + UNIT + "` in the query");
  static final String FORMS =
      "integer milliseconds, or an ISO 8601 time with its offset, such as 2026-01-31T08:00:00Z";

  private Times() {}

  static boolean isClock(long time) {
    return -MAX_CLOCK <= time && time <= MAX_CLOCK;
  }

  /** Nothing if it is no time at all. {@code name} is for the refusal of a doubtful number. */
  static OptionalLong of(JsonNode json, String name, TimeRule rule) {
    return json.isString() || json.isNumber()
        ? read(json.asString(), name, rule)
        : OptionalLong.empty();
  }

  /** Nothing if the query lacks it. */
  static OptionalLong parameter(Exchange exchange, String name) {
    if (!(exchange.query(name).orElse(null) instanceof String text)) {
      return OptionalLong.empty();
    }
    OptionalLong time = read(withPlusSign(text), name, exchange.timeRule());
    if (time.isEmpty()) {
      throw new Problem(400, "`" + name + "` must be " + FORMS + ".");
    }
    return time;
  }

  /** In a query, an offset's plus sign has often been read as a space. */
  static String withPlusSign(String time) {
    return time.replaceFirst("(:\\d\\d(?:[.,]\\d*)? ?) (?=\\d\\d(?::?\\d\\d)?$)", "$1+");
  }

  private static OptionalLong read(String text, String name, TimeRule rule) {
    try {
      return rule.read(text, false);
    } catch (TimeRule.Doubtful e) {
      throw new Problem(400, "`%s` has %s. %s.".formatted(name, e.getMessage(), ADVICE));
    }
  }
}
