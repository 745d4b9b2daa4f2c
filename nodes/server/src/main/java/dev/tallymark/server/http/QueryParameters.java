package dev.tallymark.server.http;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Refuses a query parameter that a call does not know, if the call changes something. Otherwise a
 * slip such as {@code ?strat=T} would deploy a program with another start than its author meant.
 */
final class QueryParameters {
  private static final Map<String, List<String>> KNOWN =
      Map.of(
          "POST /v1/facts/:stream", List.of("late", "offsets", "confirm"),
          "POST /v1/facts/:stream/snapshots/:id/rows", List.of("first"),
          "POST /v1/facts/:stream/snapshots/:id/end", List.of("rows"),
          "POST /v1/ask",
              List.of(
                  "start",
                  "since",
                  "through",
                  "as_of",
                  "partial",
                  "waiting",
                  "progress",
                  "schema_of",
                  "about",
                  "local_work"),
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
          "PUT /v1/statics/:name", List.of("from", "header", "facts_file", "handover"),
          "PUT /v1/schema", List.of("handover"),
          "POST /v1/programs/:name/resume", List.of("quotas"));

  /** Only a name is repeated in the reply, since anything else may be a fact's value. */
  private static final Pattern NAME = Pattern.compile("[\\w-]{1,32}");

  private QueryParameters() {}

  /** For a log. A filter, a cursor or an unknown parameter may hold a fact's values. */
  static String addressWithoutValues(Exchange exchange) {
    String path = exchange.request().path();
    if (!(exchange.request().query() instanceof String query)) {
      return path;
    }
    return Arrays.stream(query.split("[&;]"))
        .map(
            parameter -> {
              String name = parameter.split("=", 2)[0];
              if (name.equals(Times.UNIT) || knownTo(exchange).contains(name)) {
                return parameter;
              }
              return parameter.contains("=") && NAME.matcher(name).matches()
                  ? name + "=..."
                  : "...";
            })
        .collect(Collectors.joining("&", path + "?", ""));
  }

  private static List<String> knownTo(Exchange exchange) {
    return KNOWN.getOrDefault(
        exchange.request().method().name() + " " + exchange.route(), List.of());
  }

  static void requireKnown(Exchange exchange) {
    String method = exchange.request().method().name();
    if (method.equals("GET") || exchange.route().startsWith("/v1/drafts/")) {
      return;
    }
    List<String> known = knownTo(exchange);
    for (String name : exchange.queryNames()) {
      if (!name.equalsIgnoreCase(Times.UNIT) && known.stream().noneMatch(name::equalsIgnoreCase)) {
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
