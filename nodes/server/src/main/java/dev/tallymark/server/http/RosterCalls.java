package dev.tallymark.server.http;

import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The fleet's depots. One joins through the catalog; one leaves by closing for ever. */
final class RosterCalls {
  private static final int MAX_BYTES = 4 << 10;
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;

  RosterCalls(Supervisor<Tally> supervisor, Bodies bodies) {
    this.supervisor = supervisor;
    this.bodies = bodies;
  }

  void list(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        _ -> {
          ObjectNode body = Json.object();
          ArrayNode depots = body.putArray("depots");
          session
              .ask(machines -> machines.catalog().current())
              .sites()
              .values()
              .forEach(site -> depots.add(json(site)));
          exchange.reply(200, body);
        });
  }

  void add(Exchange exchange) {
    bodies.object(exchange, MAX_BYTES, body -> add(exchange, change(exchange.path("name"), body)));
  }

  private void add(Exchange exchange, Change.AddSite change) {
    var session = new Session<>(exchange, supervisor);
    var listed = session.ask(machines -> machines.catalog().current().sites());
    if (change.depot().equals(Reference.OFFICE)
        && !change.isOffice()
        && !listed.containsKey(change.depot())) {
      throw new Problem(
          409,
          "The name `office` is kept for the site that holds the references. Give --office, or choose another name.");
    }
    if (!change.isOffice()
        && !listed.containsKey(change.depot())
        && listed.values().stream().noneMatch(site -> site.isOpen() || site.awaitsSuccessor())) {
      throw new Problem(
          409,
          "No depot can join, since the last one has closed for ever. Answers are final for all time, and a new fact could refute them. Found a new fleet.");
    }
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          var sites = session.ask(machines -> machines.catalog().current().sites());
          if (sites.get(change.depot()) instanceof Site site
              && site.status().writeOff().isPresent()) {
            throw new Problem(
                409,
                change.depot()
                    + " is written off, and its name cannot be used again. Choose another.");
          }
          int status =
              switch (outcome) {
                case CHANGED -> 201;
                case ALREADY_SO -> 200;
                case REFUSED ->
                    throw new Problem(
                        409, "The depot's name, one of its nodes' or its token is taken.");
                case UNKNOWN -> throw Problem.noQuorum();
              };
          exchange.reply(status, Json.object().put("depot", change.depot()));
        });
  }

  private static Change.AddSite change(String depot, JsonNode body) {
    List<String> nodes = body.path("nodes").valueStream().map(node -> node.asString("")).toList();
    String hash = body.path("token_hash").asString("");
    boolean named =
        Stream.concat(Stream.of(depot), nodes.stream()).allMatch(Endpoint.NAME.asMatchPredicate());
    if (!named || nodes.size() < 2 || !HASH.matcher(hash).matches()) {
      throw new Problem(
          400,
          "A depot needs `nodes`, two names or more, and `token_hash`. `tallymark add-depot` makes this call for you.");
    }
    boolean isOffice = body.path("office").asBoolean(false);
    if (isOffice && !depot.equals(Reference.OFFICE)) {
      throw new Problem(400, "The office's name is `office`.");
    }
    return new Change.AddSite(depot, nodes, hash, isOffice);
  }

  static ObjectNode json(Site site) {
    ObjectNode json =
        Json.object()
            .put("depot", site.depot())
            .put("epoch", site.epoch())
            .put("owner", site.owner())
            .put("replica", site.replica());
    site.spares().forEach(json.putArray("spares")::add);
    if (site.isOffice()) {
      json.put("office", true);
    }
    json.put("admitted", site.joinedAt().isPresent());
    site.joinedAt().stream()
        .filter(time -> time != Time.NEVER)
        .forEach(time -> json.put("joined_at", time));
    site.status()
        .writeOff()
        .ifPresent(
            one ->
                json.putObject("write_off")
                    .put("reason", one.reason())
                    .put("by", one.by())
                    .put("holds", one.holds()));
    return json;
  }
}
