package dev.tallymark.cli.remote;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What {@code status} says of the allowances, from the reply of {@code /v1/fleet/lateness}. */
record LatenessReport(JsonNode reply) {
  private static final int ROWS = 10;

  /** Empty if no depot that closes by the clock has taken facts lately. */
  Optional<String> summary() {
    return worstFirst()
        .findFirst()
        .map(
            worst ->
                "an allowance of %s would keep %s of the facts at every depot; %s needs the most, and has %s"
                    .formatted(
                        Times.exactly(needed(worst)),
                        percent(reply.path("keep").asDouble()),
                        worst.path("depot").asString(),
                        Times.exactly(worst.path("allowance_ms").asLong())));
  }

  /** Lists the depots whose allowance is too small, or all. */
  void print(PrintWriter out, boolean all) {
    List<JsonNode> shown =
        worstFirst()
            .filter(depot -> all || needed(depot) > depot.path("allowance_ms").asLong())
            .limit(all ? Long.MAX_VALUE : ROWS)
            .toList();
    if (shown.isEmpty()) {
      return;
    }
    var table =
        new Table(
            "DEPOT", "ALLOWANCE", "KEEPS", "NEEDED FOR " + percent(reply.path("keep").asDouble()));
    for (JsonNode depot : shown) {
      table.row(
          depot.path("depot").asString(),
          Times.exactly(depot.path("allowance_ms").asLong()),
          percent(depot.path("within_allowance").asDouble() / depot.path("facts").asDouble()),
          Times.exactly(needed(depot)));
    }
    out.println();
    table.print(out);
  }

  private Stream<JsonNode> worstFirst() {
    return reply
        .path("depots")
        .valueStream()
        .filter(depot -> depot.has("allowance_needed_ms"))
        .sorted(Comparator.comparingLong(LatenessReport::needed).reversed());
  }

  private static long needed(JsonNode depot) {
    return depot.path("allowance_needed_ms").asLong();
  }

  private static String percent(double share) {
    return BigDecimal.valueOf(share)
            .movePointRight(2)
            .setScale(4, RoundingMode.DOWN)
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }
}
