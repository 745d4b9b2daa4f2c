package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.input.TimeRule;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Issuing, listing and revoking tokens. The catalog gets only a token's hash. */
final class TokenCalls {
  private static final int MAX_BYTES = 8 << 10;
  private static final int ID_LENGTH = 16;
  private static final long USUAL_LIFE_MILLIS = TimeUnit.DAYS.toMillis(90);
  private static final Pattern NAME = Pattern.compile("\\w[\\w.@+-]{0,127}");

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;

  TokenCalls(Supervisor<Tally> supervisor, Bodies bodies) {
    this.supervisor = supervisor;
    this.bodies = bodies;
  }

  static void me(Exchange exchange) {
    exchange.reply(200, json(exchange.bearer()));
  }

  void list(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    ProgramCalls.current(
        session,
        () -> {
          Map<String, Bearer> tokens = session.ask(it -> it.catalog().current().tokens());
          ObjectNode body = Json.object();
          ArrayNode list = body.putArray("tokens");
          tokens.forEach((hash, bearer) -> list.add(json(hash, bearer)));
          exchange.reply(200, body);
        });
  }

  void issue(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BYTES,
        body -> {
          long now = System.currentTimeMillis();
          Groups groups =
              body.hasNonNull("groups") ? GroupsJson.of(body.get("groups")) : Groups.NONE;
          var bearer =
              new Bearer(
                  name(body),
                  grant(body),
                  expiry(body.path("expires"), now, exchange.timeRule()),
                  groups);
          if (bearer.name().equals(Bearer.ADMIN) && !bearer.isAdmin()) {
            throw new Problem(400, "The name `admin` is for an admin's token. Choose another.");
          }
          if (bearer.equals(Bearer.forEver(bearer.name(), new Grant.Depot(bearer.name())))) {
            throw new Problem(
                400,
                "A token with its depot's name that never expires would pass for the one that the depot was founded with. Choose another name.");
          }
          String token = Tokens.fresh();
          String hash = Tokens.hash(token);
          exchange.remarks().set("token", json(hash, bearer));
          propose(
              new Session<>(exchange, supervisor),
              new Change.IssueToken(hash, bearer, now),
              "There is no such depot, or the fleet has all the tokens that it can hold.",
              () -> {
                exchange.response().putHeader("Cache-Control", "no-store");
                exchange.reply(201, json(hash, bearer).put("token", token));
              });
        });
  }

  void revoke(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    withTokens(
        session,
        (tokens, fresh) -> {
          Runnable revoked =
              () -> {
                exchange.response().setStatusCode(204);
                exchange.end();
              };
          Optional<String> named =
              tokens.keySet().stream()
                  .filter(one -> idOf(one).equals(exchange.path("id")))
                  .findFirst();
          if (named.orElse(null) instanceof String hash) {
            exchange.remarks().set("token", json(hash, requireNonNull(tokens.get(hash))));
            propose(
                session,
                new Change.RevokeToken(hash),
                "First issue another admin's token that never expires, or nobody could get in.",
                revoked);
          } else if (!fresh) {
            throw Problem.noQuorum();
          } else if (exchange.conditional().meansAnEarlierState()) {
            revoked.run();
          } else {
            throw new Problem(404, "No token has that id. GET /v1/tokens lists them.");
          }
        });
  }

  private static void withTokens(
      Session<Tally> session, BiConsumer<Map<String, Bearer>, Boolean> then) {
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        fresh -> then.accept(session.ask(it -> it.catalog().current().tokens()), fresh));
  }

  private static void propose(Session<Tally> session, Change change, String refusal, Runnable so) {
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> so.run();
            case REFUSED -> throw new Problem(409, refusal);
            case UNKNOWN -> throw Problem.noQuorum();
          }
        });
  }

  private static String name(JsonNode body) {
    String name = body.path("name").stringValue("");
    if (name == null || !NAME.matcher(name).matches()) {
      throw new Problem(
          400, "`name` says whose token it is: up to 128 letters, digits and `_.@+-`.");
    }
    return name;
  }

  private static Grant grant(JsonNode body) {
    return switch (body.path("role").asString("")) {
      case "admin" -> new Grant.Admin();
      case "analyst" -> new Grant.Analyst();
      case "reader" -> new Grant.Reader();
      case "monitor" -> new Grant.Monitor();
      case String role when role.equals("depot") && body.path("depot").isString() ->
          new Grant.Depot(body.path("depot").stringValue());
      case String role when role.equals("scanner") && body.path("depot").isString() ->
          new Grant.Scanner(body.path("depot").stringValue());
      default ->
          throw new Problem(
              400,
              "`role` is `analyst`, `reader`, `admin` or `monitor`, or else `scanner` or `depot` with a `depot`.");
    };
  }

  private static long expiry(JsonNode given, long now, TimeRule times) {
    if (given.isMissingNode() || given.isNull()) {
      return given.isNull() ? Time.FOR_EVER : now + USUAL_LIFE_MILLIS;
    }
    return Times.of(given, "expires", times).stream()
        .filter(time -> time > now && Times.isClock(time))
        .findFirst()
        .orElseThrow(
            () ->
                new Problem(
                    400, "`expires` is null for never, or a time to come: " + Times.FORMS + "."));
  }

  private static String idOf(String hash) {
    return hash.substring(0, ID_LENGTH);
  }

  private static ObjectNode json(String hash, Bearer bearer) {
    return Json.object().put("id", idOf(hash)).setAll(json(bearer));
  }

  private static ObjectNode json(Bearer bearer) {
    ObjectNode json = Json.object().put("name", bearer.name());
    switch (bearer.grant()) {
      case Grant.Admin _ -> json.put("role", "admin");
      case Grant.Analyst _ -> json.put("role", "analyst");
      case Grant.Reader _ -> json.put("role", "reader");
      case Grant.Monitor _ -> json.put("role", "monitor");
      case Grant.Depot(String depot) -> json.put("role", "depot").put("depot", depot);
      case Grant.Scanner(String depot) -> json.put("role", "scanner").put("depot", depot);
    }
    json.set("groups", Json.tree(bearer.groups().names()));
    return bearer.isForEver() ? json.putNull("expires") : json.put("expires", bearer.expires());
  }
}
