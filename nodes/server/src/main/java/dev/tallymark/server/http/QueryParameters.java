package dev.tallymark.server.http;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Refuses a query parameter that a call does not know, if the call changes something. Otherwise a
 * slip such as {@code ?strat=T} would deploy a program with another start than its author meant.
 */
final class QueryParameters {
  private static final Map<String, List<String>> KNOWN =
      Map.of(
          "POST /v1/facts/:stream", List.of("late", "offsets", "confirm"),
          "POST /v1/ask",
              List.of("start", "since", "through", "progress", "schema_of", "about", "local_work"),
          "PUT /v1/programs/:name",
              List.of(
                  "start",
                  "since",
                  "priority",
                  "force",
                  "local_work",
                  "replace",
                  "handover",
                  "readers"),
          "POST /v1/programs/:name/versions/:number/restore",
              List.of("start", "force", "local_work", "handover"),
          "PUT /v1/statics/:name", List.of("from", "header", "handover"),
          "POST /v1/programs/:name/resume", List.of("quotas"));

  /** Only a name is repeated in the reply, since anything else may be a fact's value. */
  private static final Pattern NAME = Pattern.compile("[\\w-]{1,32}");

  private QueryParameters() {}

  static void requireKnown(Exchange exchange) {
    String method = exchange.request().method().name();
    if (method.equals("GET") || exchange.route().startsWith("/v1/drafts/")) {
      return;
    }
    List<String> known = KNOWN.getOrDefault(method + " " + exchange.route(), List.of());
    for (String name : exchange.queryNames()) {
      if (known.stream().noneMatch(name::equalsIgnoreCase)) {
        throw new Problem(
            400,
            "This call does not know %s, so nothing was done. It takes %s."
                .formatted(
                    NAME.matcher(name).matches()
                        ? "the query parameter `" + name + "`"
                        : "one of the query parameters",
                    known.isEmpty() ? "none" : "`" + String.join("`, `", known) + "`"));
      }
    }
  }
}
