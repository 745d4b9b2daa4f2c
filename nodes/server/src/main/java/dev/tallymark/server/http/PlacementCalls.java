package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The fleet's tally nodes, and which of them run each shard. */
final class PlacementCalls {
  private static final int MAX_BYTES = 1 << 10;

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;

  PlacementCalls(Supervisor<Tally> supervisor, Bodies bodies) {
    this.supervisor = supervisor;
    this.bodies = bodies;
  }

  void list(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done), _ -> reply(session, 200));
  }

  void addTally(Exchange exchange) {
    String node = exchange.path("name");
    if (!Endpoint.NAME.matcher(node).matches()) {
      throw new Problem(400, "A node's name is up to 62 letters, digits, `_` and `-`.");
    }
    propose(exchange, new Change.AddTally(node), 201, "A depot's node has this name.");
  }

  void place(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BYTES,
        body ->
            ProgramCalls.confirmed(
                new Session<>(exchange, supervisor),
                () ->
                    propose(
                        exchange,
                        placing(
                            new Session<>(exchange, supervisor)
                                .ask(machines -> machines.catalog().current().generation()),
                            exchange.path("number"),
                            body),
                        202,
                        "That needs a shard of this fleet and two different tally nodes of it (see GET /v1/tallies), and no more than four nodes may run a shard at once.")));
  }

  private void propose(Exchange exchange, Change change, int ifChanged, String ifRefused) {
    var session = new Session<>(exchange, supervisor);
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED -> reply(session, ifChanged);
            case ALREADY_SO -> reply(session, 200);
            case REFUSED -> throw new Problem(409, ifRefused);
            case UNKNOWN -> throw Problem.noQuorum();
          }
        });
  }

  private static Change placing(Generation generation, String shard, JsonNode body) {
    List<String> twins = body.path("twins").valueStream().map(node -> node.asString("")).toList();
    if (!shard.matches("[0-9]{1,6}") || twins.size() != 2) {
      throw new Problem(
          400,
          "Name the shard by its number, and give `twins`: the two tally nodes that are to run it.");
    }
    return new Change.PlaceShard(generation, Integer.parseInt(shard), twins);
  }

  private static void reply(Session<Tally> session, int status) {
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    ObjectNode body = Json.object();
    fleet.tallies().forEach(body.putArray("tallies")::add);
    ArrayNode shards = body.putArray("shards");
    for (List<String> twins : fleet.shards()) {
      ObjectNode shard = Json.object().put("shard", shards.size());
      twins.stream().limit(2).forEach(shard.putArray("twins")::add);
      twins.stream().skip(2).forEach(shard.putArray("leaving")::add);
      shards.add(shard);
    }
    session.exchange().reply(status, body);
  }
}
