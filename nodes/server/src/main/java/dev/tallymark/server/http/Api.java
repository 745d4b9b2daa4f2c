package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.Budget;
import dev.tallymark.server.Json;
import dev.tallymark.server.access.Access;
import dev.tallymark.server.host.CatalogWatch;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.SiteTrouble;
import io.vertx.core.Future;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls of each role, and who may make them. docs/api.md describes them. */
public final class Api {
  private static final String FACTS = "/v1/facts/:stream";
  private static final String REFERENCE_SNAPSHOT = FACTS + "/snapshots/:id";
  private static final String CLOSE = "/v1/close";
  private static final String CLOCK = "/v1/clock";
  private static final String SOURCES = "/v1/sources";
  private static final String PROGRAMS = "/v1/programs";
  private static final String PROGRAM = PROGRAMS + "/:name";
  private static final String ANSWERS = PROGRAM + "/answers";
  private static final String WAITING = PROGRAM + "/waiting";
  private static final String HELD = PROGRAM + "/held";
  private static final String RESUME = PROGRAM + "/resume";
  private static final String PRIORITY = PROGRAM + "/priority";
  private static final String VERSIONS = PROGRAM + "/versions";
  private static final String READERS = PROGRAM + "/readers";
  private static final String GRANTS = "/v1/grants";
  private static final String GRANT = GRANTS + "/:name";
  private static final String STATIC = "/v1/statics/:name";
  private static final String MODULES = "/v1/modules";
  private static final String MODULE = MODULES + "/:name";
  private static final String ASK = "/v1/ask";
  private static final String ROWS = PROGRAM + "/rows";
  private static final String WHY = PROGRAM + "/why";
  private static final String SNAPSHOT = "/v1/snapshot";
  private static final String SPARE = "/v1/depots/:name/spares/:node";
  private static final String ME = "/v1/me";
  private static final String SEAL = "/v1/seals/:id";

  // Three of the largest bodies at once, and small ones beside them.
  private static final long BODY_BUDGET_BYTES = 3L * DepotCalls.MAX_FACTS_BYTES + (4 << 20);

  // With a heap of 64 MiB that is one of the largest bodies at a time.
  private static final double BODY_SHARE_OF_HEAP = 0.28;

  private Api() {}

  public static Routes depot(
      Loop loop,
      String name,
      String depot,
      Genesis genesis,
      Supervisor<Depot> supervisor,
      Access access,
      boolean listedAsManual) {
    var routes = new Routes(loop);
    var gate = new Gate(supervisor, access);
    routes.readTimesBy(new UsualTimeRule(genesis, supervisor::catalog, Optional.of(depot)));
    var site = new SiteGuard(depot, supervisor);
    Consumer<Exchange> whole = health(name, supervisor, Depot::health, Api::depotHealth);
    Consumer<Exchange> ingest = health(name, supervisor, Depot::readiness, Api::depotHealth);
    routes.add(
        "GET",
        "/v1/health",
        site.health(exchange -> (isForIngest(exchange) ? ingest : whole).accept(exchange)));
    Bodies bodies = bodies();
    var clock = new ClockCalls(depot, genesis, supervisor, bodies, listedAsManual);
    var calls = new DepotCalls(depot, genesis::schema, supervisor, bodies, routes.traffic());
    routes.add("POST", FACTS, gate.forScanners(depot, site.unlessWrittenOff(calls::append)));
    routes.add("GET", FACTS, gate.forDepot(depot, site.unlessWrittenOff(calls::audit)));
    var snapshots = new ReferenceSnapshotCalls(calls, genesis::schema, supervisor);
    routes.add("POST", REFERENCE_SNAPSHOT, gate.forDepot(depot, snapshots::begin));
    routes.add("POST", REFERENCE_SNAPSHOT + "/rows", gate.forDepot(depot, snapshots::rows));
    routes.add("POST", REFERENCE_SNAPSHOT + "/end", gate.forDepot(depot, snapshots::end));
    routes.add(
        "POST",
        CLOSE,
        gate.forDepot(depot, site.unlessWrittenOff(exchange -> calls.close(exchange, gate))));
    routes.add(
        "GET",
        "/v1/counts/:stream",
        gate.forAnalysts(site.unlessWrittenOff(new CountCalls(calls, supervisor)::count)));
    routes.add("GET", ME, gate.forAnyone(TokenCalls::me));
    routes.add(
        "POST",
        SNAPSHOT,
        gate.forDepot(depot, new SnapshotCall<>(supervisor, Depot::readiness)::take));
    routes.add(
        "GET", "/v1/disclosures", gate.forAdmin(new DisclosureCalls(depot, supervisor)::get));
    routes.add("GET", CLOCK, gate.forDepot(depot, site.unlessWrittenOff(clock::get)));
    routes.add("PUT", CLOCK, gate.forAdmin(site.unlessWrittenOff(clock::put)));
    var sources = new SourceCalls(supervisor, bodies);
    routes.add("GET", SOURCES, gate.forDepot(depot, site.unlessWrittenOff(sources::get)));
    routes.add("PUT", SOURCES, gate.forDepot(depot, site.unlessWrittenOff(sources::put)));
    routes.add("GET", "/v1/schema", gate.forAnyone(clock::schema));

    Consumer<Exchange> elsewhere = gate.forAnalysts(misdirected("a depot", "a tally node"));
    Stream.of(PROGRAMS, PROGRAM, ANSWERS, WAITING, HELD, SEAL, ROWS, VERSIONS)
        .forEach(
            path ->
                routes.add("GET", path, gate.forReaders(misdirected("a depot", "a tally node"))));
    routes.add("PUT", PROGRAM, elsewhere);
    routes.add("DELETE", PROGRAM, elsewhere);
    routes.add("POST", RESUME, elsewhere);
    routes.add("POST", ASK, elsewhere);
    routes.add("POST", WHY, elsewhere);
    routes.add("PUT", PRIORITY, elsewhere);
    routes.add("PUT", STATIC, gate.forAdmin(misdirected("a depot", "a tally node")));
    routes.add("PUT", "/v1/schema", gate.forAdmin(misdirected("a depot", "a tally node")));
    return routes;
  }

  public static Routes tally(
      Loop loop,
      String name,
      Genesis genesis,
      Supervisor<Tally> supervisor,
      Examiner examiner,
      Access access) {
    var routes = new Routes(loop);
    var gate = new Gate(supervisor, access);

    Bodies bodies = bodies();
    routes.readTimesBy(new UsualTimeRule(genesis, supervisor::catalog, Optional.empty()));
    routes.serveResourcesOf(() -> supervisor.catalog().fleet().orElse(genesis.fleet()));
    var programs = new ProgramCalls(genesis, supervisor, bodies, examiner);
    var roster = new RosterCalls(supervisor, bodies);
    var answers = new AnswerCalls(genesis, supervisor);
    Consumer<Exchange> health =
        health(name, supervisor, Tally::health, tally -> tallyHealth(tally, supervisor.catalog()));
    routes.add(
        "GET",
        "/v1/health",
        exchange -> {
          if (isForIngest(exchange)) {
            throw Problem.unavailable("a tally node takes no facts");
          }
          health.accept(exchange);
        });
    routes.add("GET", PROGRAMS, gate.forReaders(programs::list));
    var versions = new VersionCalls(supervisor, bodies, programs);
    Consumer<Exchange> put =
        call -> {
          if (VersionCalls.asksToReplace(call)) {
            versions.replace(call);
          } else {
            programs.put(call);
          }
        };
    routes.add("PUT", PROGRAM, gate.forAnalysts(put));
    routes.add("GET", VERSIONS, gate.forReaders(versions::list));
    routes.add("POST", VERSIONS + "/:number/restore", gate.forAnalysts(versions::restore));
    var statics = new StaticCalls(genesis, supervisor, bodies);
    routes.add("GET", STATIC, gate.forAnalysts(statics::get));
    routes.add("PUT", STATIC, gate.forAdmin(statics::put));
    routes.add("GET", PROGRAM, gate.forReaders(programs::get));
    routes.add("DELETE", PROGRAM, gate.forAnalysts(programs::delete));
    var restarts = new RestartCalls(supervisor, programs);
    Consumer<Exchange> resume = gate.forAnalysts(restarts::resume);
    Consumer<Exchange> raise = gate.forAdmin(restarts::resume);
    routes.add(
        "POST", RESUME, call -> (call.query("quotas").isPresent() ? raise : resume).accept(call));
    routes.add(
        "PUT", PRIORITY, gate.forAnalysts(new PriorityCalls(supervisor, bodies, restarts)::put));
    routes.add("GET", ANSWERS, gate.forReaders(answers::answers));
    routes.add("GET", ROWS, gate.forReaders(answers::page));
    routes.add("GET", WAITING, gate.forReaders(answers::waiting));
    routes.add("GET", HELD, gate.forReaders(answers::held));
    routes.add("GET", SEAL, gate.forReaders(answers::seal));
    var restrictions = new RestrictionCalls(genesis, supervisor, bodies);
    routes.add("GET", READERS, gate.forReaders(restrictions::getReaders));
    routes.add("PUT", READERS, gate.forAnalysts(restrictions::putReaders));
    routes.add("GET", GRANTS, gate.forAnalysts(restrictions::listGrants));
    routes.add("GET", GRANT, gate.forAnalysts(restrictions::getGrant));
    routes.add("PUT", GRANT, gate.forAdmin(restrictions::putGrant));
    var retention = new RetentionCalls(supervisor, bodies);
    routes.add("GET", "/v1/retention", gate.forAnalysts(retention::get));
    routes.add("PUT", "/v1/retention", gate.forAdmin(retention::put));
    routes.add(
        "POST", SNAPSHOT, gate.forAdmin(new SnapshotCall<>(supervisor, Tally::readiness)::take));
    var blinding = new BlindingCalls(supervisor, bodies);
    routes.add("GET", "/v1/blinding", gate.forAnalysts(blinding::get));
    routes.add("PUT", "/v1/blinding/caps", gate.forAdmin(blinding::putCap));
    routes.add("PUT", "/v1/blinding/key", gate.forAdmin(blinding::putKey));
    var tokens = new TokenCalls(supervisor, bodies);
    routes.add("GET", ME, gate.forAnyone(TokenCalls::me));
    routes.add("GET", "/v1/tokens", gate.forAdmin(tokens::list));
    routes.add("POST", "/v1/tokens", gate.forAdmin(tokens::issue));
    routes.add("DELETE", "/v1/tokens/:id", gate.forAdmin(tokens::revoke));
    routes.add("GET", "/v1/depots", gate.forAnalysts(roster::list));
    routes.add("PUT", "/v1/depots/:name", gate.forAdmin(roster::add));
    var placement = new PlacementCalls(supervisor, bodies);
    routes.add("GET", "/v1/tallies", gate.forAnalysts(placement::list));
    routes.add("PUT", "/v1/tallies/:name", gate.forAdmin(placement::addTally));
    var membership = new MembershipCalls(genesis, supervisor, bodies);
    routes.add("DELETE", "/v1/tallies/:name", gate.forAdmin(membership::removeTally));
    routes.add("PUT", SPARE, gate.forAdmin(membership::addSpare));
    routes.add("DELETE", SPARE, gate.forAdmin(membership::removeSpare));
    routes.add("PUT", "/v1/revocations/:node", gate.forAdmin(membership::revoke));
    routes.add("PUT", "/v1/shards/:number", gate.forAdmin(placement::place));
    var resharding = new ReshardCalls(supervisor, bodies);
    routes.add("GET", "/v1/resharding", gate.forAdmin(resharding::get));
    routes.add("PUT", "/v1/resharding", gate.forAdmin(resharding::put));
    routes.add("DELETE", "/v1/resharding", gate.forAdmin(resharding::cancel));
    routes.add(
        "GET",
        "/v1/schema",
        gate.forAnyone(call -> ClockCalls.fleetSchema(call, genesis, supervisor)));
    routes.add(
        "PUT", "/v1/schema", gate.forAdmin(new SchemaCalls(genesis, supervisor, bodies)::put));
    var fleet = new FleetCalls(genesis, supervisor);
    routes.add("GET", "/v1/fleet", gate.forAnalysts(fleet::fleet));
    routes.add("GET", "/v1/fleet/programs", gate.forReaders(fleet::programs));
    routes.add("GET", "/v1/fleet/lateness", gate.forAnalysts(fleet::lateness));
    var questions = new QuestionThreads(genesis);
    routes.add("POST", ASK, gate.forAnalysts(new AskCall(supervisor, bodies, questions)::post));
    routes.add("POST", WHY, gate.forAnalysts(new WhyCall(supervisor, bodies, questions)::post));
    var drafts = new DraftCalls(genesis, supervisor, bodies);
    var modules = new ModuleCalls(genesis, supervisor, bodies, drafts);
    routes.add("GET", MODULES, gate.forAnalysts(modules::list));
    routes.add("GET", MODULE, gate.forAnalysts(modules::get));
    routes.add("PUT", MODULE, gate.forAnalysts(modules::put));
    routes.add("DELETE", MODULE, gate.forAnalysts(modules::delete));
    routes.add("POST", "/v1/drafts/analysis", gate.forAnalysts(drafts::analysis));
    routes.add("POST", "/v1/drafts/estimate", gate.forAnalysts(programs::estimate));
    routes.add("POST", "/v1/drafts/trial", gate.forAnalysts(drafts::trial));
    var rehearsals = new RehearsalCalls(supervisor, bodies, drafts, modules, programs, versions);
    routes.add("POST", "/v1/drafts/modules/:name", gate.forAnalysts(rehearsals::module));
    routes.add("POST", "/v1/drafts/programs/:name", gate.forAnalysts(rehearsals::program));
    var console = new ConsolePages();
    routes.add("GET", "/", console::page);
    routes.add("GET", "/assets/:file", console::asset);

    Consumer<Exchange> elsewhere = gate.forAnyDepot(misdirected("a tally node", "the depot"));
    routes.add("POST", FACTS, gate.forAnyScanner(misdirected("a tally node", "the depot")));
    routes.add("GET", FACTS, elsewhere);
    routes.add("POST", REFERENCE_SNAPSHOT, elsewhere);
    routes.add("POST", REFERENCE_SNAPSHOT + "/rows", elsewhere);
    routes.add("POST", REFERENCE_SNAPSHOT + "/end", elsewhere);
    routes.add("POST", CLOSE, elsewhere);
    routes.add("GET", CLOCK, elsewhere);
    routes.add("PUT", CLOCK, elsewhere);
    routes.add("GET", SOURCES, elsewhere);
    routes.add("PUT", SOURCES, elsewhere);
    routes.add("GET", "/v1/disclosures", elsewhere);
    return routes;
  }

  public static void addWriteOff(
      Routes routes, Supervisor<Tally> supervisor, Access access, HealthProbe probe) {
    var call = new WriteOffCall(supervisor, bodies(), probe);
    routes.add(
        "POST", "/v1/depots/:name/write-off", new Gate(supervisor, access).forAdmin(call::post));
  }

  public static void addDepotStats(
      Routes routes,
      Genesis genesis,
      Supervisor<Depot> supervisor,
      Access access,
      Supplier<Future<JsonNode>> stats) {
    addStats(
        routes,
        genesis,
        supervisor,
        access,
        stats,
        new DepotMetrics(genesis::schema, routes.traffic()));
  }

  public static void addTallyStats(
      Routes routes,
      Genesis genesis,
      Supervisor<Tally> supervisor,
      Access access,
      Supplier<Future<JsonNode>> stats) {
    addStats(routes, genesis, supervisor, access, stats, new TallyMetrics(genesis));
  }

  public static void addRecentCloses(
      Routes routes, Supervisor<?> supervisor, Access access, Supplier<JsonNode> closes) {
    var gate = new Gate(supervisor, access);
    routes.add("GET", "/v1/stats/closes", gate.forAdmin(call -> call.reply(200, closes.get())));
  }

  /** These answer while the node cannot serve, too. */
  private static <R> void addStats(
      Routes routes,
      Genesis genesis,
      Supervisor<R> supervisor,
      Access access,
      Supplier<Future<JsonNode>> stats,
      MetricsCall.Role<R> role) {
    Consumer<Exchange> reply =
        exchange -> stats.get().onSuccess(json -> exchange.step(() -> exchange.reply(200, json)));
    var gate = new Gate(supervisor, access);
    var metrics = new MetricsCall<>(genesis, supervisor, routes.traffic(), stats, role);
    routes.add("GET", "/v1/stats", gate.forAdmin(reply));
    routes.add("GET", "/metrics", gate.forMonitors(metrics::scrape));
  }

  private static Bodies bodies() {
    return new Bodies(
        new Budget(Math.min(BODY_BUDGET_BYTES, Budget.ofHeap(BODY_SHARE_OF_HEAP).limit())));
  }

  private static <R> Consumer<Exchange> health(
      String name,
      Supervisor<R> supervisor,
      Function<R, Health> health,
      Function<R, ObjectNode> details) {
    return exchange -> {
      var session = new Session<>(exchange, supervisor);
      if (session.ask(it -> it.catalog().trouble()).orElse(null) instanceof String stuck) {
        throw Problem.unavailable(stuck);
      }
      ObjectNode more = session.ask(it -> details.apply(it.role()));
      if (session.ask(it -> health.apply(it.role())) instanceof Health.NotServing(var reason)) {
        Problem problem = Problem.unavailable(reason);
        more.retain("warning", "awaits", "replayable", "catalog_version")
            .forEachEntry(problem::with);
        throw problem;
      }
      if (supervisor.catalog().fleet().isEmpty()) {
        throw Problem.unavailable("it has not heard from the catalog which tokens are valid");
      }
      exchange.reply(
          200,
          Json.object()
              .put("status", "serving")
              .put("name", name)
              .put("checked", supervisor.isChecked())
              .setAll(more));
    };
  }

  private static boolean isForIngest(Exchange exchange) {
    Optional<String> purpose = exchange.query("for");
    if (!purpose.orElse("ingest").equals("ingest")) {
      throw new Problem(400, "`for` can only be `ingest`.");
    }
    return purpose.isPresent();
  }

  private static ObjectNode depotHealth(Depot depot) {
    ObjectNode json = Json.object().put("whole", true);
    if (!depot.hasLedger()) {
      json.put("checked", false);
    }
    depot.warning().ifPresent(warning -> json.put("warning", warning));
    return json;
  }

  private static ObjectNode tallyHealth(Tally tally, CatalogWatch catalog) {
    ObjectNode json = Json.object().put("whole", tally.isWhole());
    tally.awaited().forEach(step -> json.withArrayProperty("awaits").add(step));
    json.put("replayable", tally.isReplayable());
    catalog.fleet().ifPresent(fleet -> json.put("catalog_version", fleet.version()));
    tally.warning().ifPresent(warning -> json.put("warning", warning));
    List<SiteTrouble> troubles = tally.troubles();
    return troubles.isEmpty() ? json : json.set("troubles", FleetJson.troubles(troubles));
  }

  private static Consumer<Exchange> misdirected(String here, String there) {
    return _ -> {
      throw new Problem(404, "This is " + here + ". Make this call at " + there + ".");
    };
  }
}
