package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and notes which topic each of a depot's sources reads. */
record SourceCalls(Supervisor<Depot> supervisor, Bodies bodies) {
  private static final int MAX_BODY_BYTES = 2 << 10;

  void get(Exchange exchange) {
    note(exchange, Map.of());
  }

  void put(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body -> note(exchange, Map.of(text(body, "source"), text(body, "id"))));
  }

  private static String text(JsonNode body, String field) {
    return body.path(field)
        .stringValueOpt()
        .filter(
            text ->
                text.codePoints()
                    .noneMatch(c -> c < ' ' || Character.getType(c) == Character.SURROGATE))
        .orElseThrow(
            () -> new Problem(400, "`" + field + "` must be a string with no control characters."));
  }

  private void note(Exchange exchange, Map<String, String> news) {
    new Session<>(exchange, supervisor)
        .<Optional<Map<String, String>>>await(
            (machines, done) -> machines.role().noteSources(news, done),
            known -> {
              ObjectNode ids = Json.object();
              known
                  .orElseThrow(() -> Problem.unavailable("its site cannot confirm its log now"))
                  .forEach(ids::put);
              exchange.reply(200, Json.object().set("ids", ids));
            });
  }
}
