package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SourceState;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and sets the offsets, claims and notes that a depot keeps for its sources. */
record SourceCalls(Supervisor<Depot> supervisor, Bodies bodies) {
  void get(Exchange exchange) {
    call(new Session<>(exchange, supervisor), SourceState.NONE, state -> reply(exchange, state));
  }

  void put(Exchange exchange) {
    bodies.object(exchange, OffsetsJson.MAX_BYTES, body -> change(exchange, changeIn(body)));
  }

  private static SourceState changeIn(JsonNode body) {
    boolean hasNote =
        body.isEmpty() || !List.of("offsets", "claims").containsAll(body.propertyNames());
    return new SourceState(
        hasNote ? Map.of(text(body, "source"), text(body, "id")) : Map.of(),
        OffsetsJson.readChange(body.path("offsets")),
        ClaimsJson.readChange(body.path("claims")),
        0);
  }

  private static String text(JsonNode body, String field) {
    return body.path(field)
        .stringValueOpt()
        .filter(OffsetsJson::isName)
        .orElseThrow(
            () -> new Problem(400, "`" + field + "` must be a string with no control characters."));
  }

  private void change(Exchange exchange, SourceState change) {
    if (change.releasesHistory() && !exchange.bearer().isAdmin()) {
      throw new Problem(403, "Withdrawing the history's claim takes the admin's token.");
    }
    var session = new Session<>(exchange, supervisor);
    if (!(IfMatch.of(exchange).orElse(null) instanceof IfMatch ifMatch) || ifMatch.matchesAny()) {
      call(session, change, state -> reply(exchange, state));
      return;
    }
    call(
        session,
        SourceState.NONE,
        held -> {
          if (ifMatch.tags().contains(tagOf(held))) {
            call(
                session,
                change.atRevision(held.revision() + 1),
                state -> replyIfInForce(exchange, change, state));
          } else {
            replyIfInForce(exchange, change, held);
          }
        });
  }

  private static void call(Session<Depot> session, SourceState change, Consumer<SourceState> then) {
    session.<Depot.Reply>await(
        (machines, done) -> machines.role().changeSources(change, done),
        reply -> {
          if (!(reply instanceof Depot.Sources(SourceState state))) {
            throw DepotCalls.problem(reply);
          }
          then.accept(state);
        });
  }

  private static void replyIfInForce(Exchange exchange, SourceState change, SourceState state) {
    if (!state.has(change)) {
      throw IfMatch.failed(tagOf(state));
    }
    reply(exchange, state);
  }

  private static void reply(Exchange exchange, SourceState state) {
    ObjectNode body = Json.object();
    state.notes().forEach(body.putObject("ids")::put);
    ObjectNode claims = body.putObject("claims");
    state.claims().forEach((name, claim) -> claims.put(name, claim.stream()));
    exchange.response().putHeader(IfMatch.ETAG, IfMatch.quoted(tagOf(state)));
    exchange.reply(200, body.set("offsets", OffsetsJson.write(state.offsets())));
  }

  private static String tagOf(SourceState state) {
    return state.revision() + "-sources";
  }
}
