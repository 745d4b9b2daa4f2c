package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SourceState;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and sets the offsets and notes that a depot keeps for its sources. */
record SourceCalls(Supervisor<Depot> supervisor, Bodies bodies) {
  void get(Exchange exchange) {
    change(exchange, SourceState.NONE);
  }

  void put(Exchange exchange) {
    bodies.object(exchange, OffsetsJson.MAX_BYTES, body -> change(exchange, changeIn(body)));
  }

  private static SourceState changeIn(JsonNode body) {
    boolean hasNote = !body.has("offsets") || body.size() > 1;
    return new SourceState(
        hasNote ? Map.of(text(body, "source"), text(body, "id")) : Map.of(),
        OffsetsJson.readChange(body.path("offsets")));
  }

  private static String text(JsonNode body, String field) {
    return body.path(field)
        .stringValueOpt()
        .filter(OffsetsJson::isName)
        .orElseThrow(
            () -> new Problem(400, "`" + field + "` must be a string with no control characters."));
  }

  private void change(Exchange exchange, SourceState change) {
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> machines.role().changeSources(change, done),
            reply -> {
              if (!(reply instanceof Depot.Sources(SourceState state))) {
                throw DepotCalls.problem(reply);
              }
              ObjectNode body = Json.object();
              state.notes().forEach(body.putObject("ids")::put);
              exchange.reply(200, body.set("offsets", OffsetsJson.write(state.offsets())));
            });
  }
}
