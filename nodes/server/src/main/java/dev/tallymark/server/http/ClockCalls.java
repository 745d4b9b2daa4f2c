package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.SourceClaim;
import dev.tallymark.depot.SourceState;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and changes how a depot closes: by the wall clock, or only when it is told to. */
record ClockCalls(
    String depot,
    Genesis genesis,
    Supervisor<Depot> supervisor,
    Bodies bodies,
    boolean listedAsManual) {
  /** Ends the name of a note by which a source says that it closes the depot. */
  private static final String CLOSES = "//closes";

  private static final String LIVE = "live";
  private static final int MAX_BODY_BYTES = 1 << 10;
  private static final long DEFAULT_ALLOWANCE_MILLIS = 5000;
  private static final long MAX_ALLOWANCE_MILLIS = Duration.ofDays(3650).toMillis();

  /** The allowance that this node knows of, without asking its partner. Empty means manual. */
  static OptionalLong knownAllowance(Genesis genesis, Object role) {
    return role instanceof DepotNode node
        ? node.closeAllowanceMillis()
        : genesis.closeAllowanceMillis();
  }

  /** Gives the schema with the clock of this depot, which may differ from the fleet's. */
  void schema(Exchange exchange) {
    // With `confirm`, the schema is known to be the newest. It is off because the call then fails
    // while the depot cannot reach the catalog. Turn it on before leaving out a column that the
    // schema seems to lack. The gain was not measured. See
    // journal/bugs/d4-ingest-dropped-a-new-column.md.
    if (exchange.query("confirm").filter("true"::equals).isEmpty()) {
      exchange.reply(200, knownSchema(exchange));
      return;
    }
    exchange.<Boolean>hold(
        supervisor.catalog()::refresh,
        fresh -> {
          if (!fresh) {
            throw Problem.unavailable(
                "it cannot reach the catalog to ask whether the schema has grown");
          }
          exchange.reply(200, knownSchema(exchange).put("confirmed", true));
        });
  }

  private ObjectNode knownSchema(Exchange exchange) {
    OptionalLong allowance =
        supervisor.running().isEmpty()
            ? genesis.closeAllowanceMillis()
            : new Session<>(exchange, supervisor).ask(it -> knownAllowance(genesis, it.role()));
    long closed =
        supervisor.running().isEmpty()
            ? Time.NEVER
            : new Session<>(exchange, supervisor)
                .ask(it -> it.role() instanceof DepotNode node ? node.greatestClose() : Time.NEVER);
    Fleet fleet = supervisor.catalog().fleet().orElse(genesis.fleet());
    boolean byWall = ClosingClock.allowanceOf(fleet, genesis.asFounded()).isPresent();
    return SchemaJson.of(
            genesis,
            knownFleet(exchange, genesis, supervisor).revisions(),
            allowance,
            exchange.reads().rights()::mayRead)
        .put("greatest_close", StartJson.orNull(closed))
        .put("depot", depot)
        .put("fleet_clock", byWall ? "wall" : "manual")
        .put(LIVE, genesis.followsTimeOfDay(fleet));
  }

  /** Gives the schema with the clock of most depots, as far as this tally node knows. */
  static void fleetSchema(Exchange exchange, Genesis genesis, Supervisor<?> supervisor) {
    exchange.reply(200, fleetSchemaJson(exchange, genesis, supervisor));
  }

  static ObjectNode fleetSchemaJson(Exchange exchange, Genesis genesis, Supervisor<?> supervisor) {
    Fleet fleet = knownFleet(exchange, genesis, supervisor);
    return SchemaJson.of(
            genesis,
            fleet.revisions(),
            ClosingClock.allowanceOf(fleet, genesis),
            exchange.reads().rights()::mayRead)
        .put(LIVE, genesis.followsTimeOfDay(fleet));
  }

  private static Fleet knownFleet(Exchange exchange, Genesis genesis, Supervisor<?> supervisor) {
    return supervisor.running().isEmpty()
        ? genesis.fleet()
        : new Session<>(exchange, supervisor).ask(it -> it.catalog().current());
  }

  void get(Exchange exchange) {
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> machines.role().readClock(done), reply -> reply(exchange, reply));
  }

  void put(Exchange exchange) {
    bodies.object(exchange, MAX_BODY_BYTES, body -> set(exchange, allowance(body)));
  }

  private void set(Exchange exchange, OptionalLong allowance) {
    if (listedAsManual && allowance.isPresent()) {
      throw new Problem(
          409,
          "This depot is listed in config/manual-depots.txt, so its clients close it, and its clock would overtake them. Nothing was changed. To change that, take it off the list, restart its nodes, and ask again.");
    }
    var session = new Session<>(exchange, supervisor);
    Optional<IfMatch> ifMatch = IfMatch.of(exchange).filter(header -> !header.matchesAny());
    session.<Depot.Reply>await(
        (machines, done) -> machines.role().readClock(done),
        reply -> {
          if (!(reply instanceof Depot.ClockState(var setting, _))) {
            throw DepotCalls.problem(reply);
          }
          var next = new Entry.ClockSetting(setting.revision() + 1, allowance);
          Runnable change = () -> change(session, next, ifMatch.isPresent());
          if (ifMatch.isPresent() && !ifMatch.get().tags().contains(tagOf(setting))) {
            replyIfInForce(exchange, allowance, reply);
          } else if (allowance.isEmpty() || setting.allowanceMillis().isPresent()) {
            change.run();
          } else {
            unlessASourceCloses(session, change);
          }
        });
  }

  private void change(Session<Depot> session, Entry.ClockSetting next, boolean conditional) {
    Exchange exchange = session.exchange();
    if (conditional) {
      session.<Depot.Reply>await(
          (machines, done) -> machines.role().compareAndSetClock(next, done),
          reply -> replyIfInForce(exchange, next.allowanceMillis(), reply));
    } else {
      session.<Depot.Reply>await(
          (machines, done) -> machines.role().setClock(next.allowanceMillis(), done),
          reply -> reply(exchange, reply));
    }
  }

  private void replyIfInForce(Exchange exchange, OptionalLong wanted, Depot.Reply reply) {
    if (reply instanceof Depot.ClockState(var setting, _)
        && !setting.allowanceMillis().equals(wanted)) {
      throw IfMatch.failed(tagOf(setting));
    }
    reply(exchange, reply);
  }

  private String tagOf(Entry.ClockSetting setting) {
    return setting.revision() + "-" + depot;
  }

  private static void unlessASourceCloses(Session<Depot> session, Runnable then) {
    session.<Depot.Reply>await(
        (machines, done) -> machines.role().changeSources(SourceState.NONE, done),
        reply -> {
          if (!(reply instanceof Depot.Sources(SourceState sources))) {
            throw Problem.unavailable("its site cannot confirm its log now");
          }
          if (sources.claims().containsKey(SourceClaim.HISTORY)) {
            throw new Problem(
                409,
                "This depot awaits its history, and its clock would close over that. Nothing was changed. Finish `tallymark ingest --history`, or run `tallymark depot end-history` if no more is to come.");
          }
          if (!sources.claims().isEmpty()) {
            ObjectNode removal = Json.object();
            sources.claims().keySet().forEach(removal.putObject("claims")::putNull);
            throw closedBySource(removal);
          }
          // Up to formats 7, a source's claim was such a note.
          sources
              .notes()
              .forEach(
                  (source, id) -> {
                    if (source.endsWith(CLOSES) && !id.isEmpty()) {
                      throw closedBySource(Json.object().put("source", source).put("id", ""));
                    }
                  });
          then.run();
        });
  }

  private static Problem closedBySource(ObjectNode removal) {
    return new Problem(
        409,
        "A Kafka source closes this depot, and its clock would overtake unread records. Nothing was changed. To change that, start the source with `--closes none`. If it is gone for good, PUT %s to /v1/sources here."
            .formatted(removal));
  }

  private OptionalLong allowance(JsonNode body) {
    // A close cannot be taken back, so a misspelt allowance must not become the default.
    if (!List.of("mode", "allowance_ms").containsAll(body.propertyNames())) {
      throw new Problem(400, "A clock has `mode` and perhaps `allowance_ms`, and nothing else.");
    }
    long millis =
        genesis
            .foundingAllowanceMillis()
            .orElse(genesis.liveAllowanceMillis().orElse(DEFAULT_ALLOWANCE_MILLIS));
    if (body.hasNonNull("allowance_ms")) {
      JsonNode given = body.get("allowance_ms");
      millis = given.isIntegralNumber() && given.canConvertToLong() ? given.longValue() : -1;
      if (millis < 0 || millis > MAX_ALLOWANCE_MILLIS) {
        throw new Problem(400, "`allowance_ms` must be a whole number, from 0 to ten years.");
      }
    }
    return switch (body.path("mode").stringValueOpt().orElse("")) {
      case "wall" -> OptionalLong.of(millis);
      case "manual" -> OptionalLong.empty();
      default -> throw new Problem(400, "`mode` must be \"wall\" or \"manual\".");
    };
  }

  private void reply(Exchange exchange, Depot.Reply reply) {
    if (!(reply instanceof Depot.ClockState(var setting, long now))) {
      throw DepotCalls.problem(reply);
    }
    OptionalLong allowance = setting.allowanceMillis();
    ObjectNode json = Json.object().put("mode", allowance.isPresent() ? "wall" : "manual");
    allowance.ifPresent(millis -> json.put("allowance_ms", millis));
    exchange.response().putHeader(IfMatch.ETAG, IfMatch.quoted(tagOf(setting)));
    exchange.reply(200, json.put("now", now));
  }
}
