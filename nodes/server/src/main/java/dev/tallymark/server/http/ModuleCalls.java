package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.ModuleText;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ImportRules;
import dev.tallymark.node.fleet.Modules;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.RuleModule;
import dev.tallymark.server.CompilingExaminer;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Storing, reading and removing modules. */
record ModuleCalls(
    Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies, DraftCalls drafts) {
  private static final int MAX_SOURCE_BYTES = 128 << 10;
  private static final Pattern NAME = Pattern.compile("[a-zA-Z]\\w{0,63}");

  /** A stored source, as a description shows it. */
  static ObjectNode sourceAndImports(String stored) {
    var linked = new LinkedText(stored);
    return Json.object()
        .put("source", linked.ownText())
        .set("imports", Json.tree(linked.imports()));
  }

  static String validName(String name) {
    if (!NAME.matcher(name).matches() || ModuleText.parse(importerOf(name)).value().isEmpty()) {
      throw new Problem(
          400,
          "A module's name is up to 64 letters, digits and `_`. It starts with a letter, and is no keyword.");
    }
    return name;
  }

  void put(Exchange exchange) {
    String name = validName(exchange.path("name"));
    bodies.whole(
        exchange,
        MAX_SOURCE_BYTES,
        bytes -> {
          var source = new Source(name + ".dl", ProgramCalls.decode(bytes));
          Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
          ProgramCalls.confirmed(session, () -> checkAndPut(session, name, source));
        });
  }

  void checkAndPut(Session<Tally> session, String name, Source source) {
    Exchange exchange = session.exchange();
    requireAuthor(session);
    if (!session.ask(it -> ImportRules.isFreeForModule(it.catalog().current(), name))) {
      throw new Problem(
          409,
          "`%s` is the name of a program, and an import could not tell the two apart. Nothing was changed. Choose another name, or delete that program first. A program has an `.output`."
              .formatted(name));
    }
    Modules held = modules(session);
    String by = exchange.bearer().name();
    boolean admin = exchange.bearer().isAdmin();
    drafts.analyze(
        exchange,
        poll -> {
          var put =
              new Change.PutModule(name, Drafts.accepted(ModuleText.parse(source)), by, admin);
          Result<Examiner.Accepted> checked =
              CompilingExaminer.compile(
                  genesis.snapshot(),
                  Linking.link(held.after(put), importerOf(name), _ -> Optional.empty()),
                  StartPoint.BEGINNING,
                  poll);
          var _ = Drafts.accepted(checked);
          return checked.then(_ -> Result.of(put, List.of()));
        },
        checked ->
            propose(
                session,
                checked.orElseThrow(),
                "Either somebody has just changed a module or taken the name, or there is no room. "
                    + Modules.LIMITS,
                outcome -> {
                  if (exchange.endsAsRehearsal()) {
                    return;
                  }
                  boolean isNew =
                      outcome == Catalog.Outcome.CHANGED && !held.byName().containsKey(name);
                  exchange.reply(
                      isNew ? 201 : 200,
                      describe(session)
                          .set("diagnostics", CompilingExaminer.json(checked.diagnostics())));
                }));
  }

  private static Source importerOf(String module) {
    return new Source("program.dl", ".import " + module);
  }

  void get(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.current(session, () -> exchange.reply(200, describe(session)));
  }

  void list(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.current(
        session,
        () -> {
          ObjectNode body = Json.object();
          ArrayNode list = body.putArray("modules");
          modules(session).byName().forEach((name, module) -> list.add(summary(name, module)));
          exchange.reply(200, body);
        });
  }

  void delete(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    String name = exchange.path("name");
    ProgramCalls.confirmed(
        session,
        () -> {
          if (!modules(session).byName().containsKey(name)
              && exchange.conditional().meansAnEarlierState()) {
            ProgramCalls.replyDeleted(exchange);
            return;
          }
          requireAuthor(session);
          // Where a program has the name too, the importers are to have that from now on.
          boolean hasHeir = ProgramCalls.programs(session).containsKey(name);
          requireUnused(describe(session, _ -> !hasHeir));
          propose(
              session,
              new Change.RemoveModule(name, exchange.bearer().name(), exchange.bearer().isAdmin()),
              "Another module has just imported it.",
              _ -> ProgramCalls.replyDeleted(exchange));
        });
  }

  private static void requireUnused(ObjectNode module) {
    for (String users : List.of("dependents", "imported_by")) {
      if (!module.path(users).isEmpty()) {
        throw new Problem(
            409,
            "A program or a module still imports this module. Change or delete that first. GET /v1/modules/%s lists those that you may see."
                .formatted(module.path("name").asString()));
      }
    }
  }

  private static void propose(
      Session<Tally> session, Change change, String ifRefused, Consumer<Catalog.Outcome> then) {
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> then.accept(outcome);
            case UNKNOWN -> throw Problem.noQuorum();
            case REFUSED -> {
              session.exchange().requireAccess();
              throw new Problem(409, "Nothing was changed. " + ifRefused);
            }
          }
        });
  }

  private static void requireAuthor(Session<Tally> session) {
    String name = session.exchange().path("name");
    if (modules(session).byName().get(name) instanceof RuleModule held
        && !session.exchange().bearer().mayChangeProgramsOf(held.author())) {
      throw new Problem(
          403, "`%s` is %s's module. Ask them, or the admin.".formatted(name, held.author()));
    }
  }

  private static ObjectNode describe(Session<Tally> session) {
    return describe(session, session.exchange().reads().rights()::mayRead);
  }

  private static ObjectNode describe(Session<Tally> session, Predicate<Deployment> isShown) {
    String name = session.exchange().path("name");
    session.exchange().conditional().tagReply();
    Modules all = modules(session);
    if (!(all.byName().get(name) instanceof RuleModule module)) {
      throw new Problem(404, "There is no module `" + name + "`. GET /v1/modules lists them.");
    }
    ObjectNode json = summary(name, module).put("source", module.text().source());
    json.set("imports", Json.tree(module.text().imports()));
    json.set("imported_by", Json.tree(all.importersOf(name)));
    ArrayNode dependents = json.putArray("dependents");
    ArrayNode outdated = json.putArray("outdated");
    LinkedText.Import newest = module.text().importedAs(name);
    for (Deployment program : ProgramCalls.programs(session).values()) {
      if (!QuestionName.isQuestion(program.name())
          && new LinkedText(program.source()).imported(name).orElse(null)
              instanceof LinkedText.Import has
          && !ImportRules.isProgram(has)
          && isShown.test(program)) {
        dependents.add(program.name());
        if (!has.equals(newest)) {
          outdated.add(program.name());
        }
      }
    }
    return json.put("etag", session.exchange().response().headers().get(IfMatch.ETAG));
  }

  private static ObjectNode summary(String name, RuleModule module) {
    return Json.object()
        .put("name", name)
        .put("version", module.version())
        .put("author", module.author());
  }

  static Modules modules(Session<Tally> session) {
    return session.ask(machines -> machines.catalog().current().revisions().modules());
  }
}
