package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.files.TableFiles;
import dev.tallymark.input.HeaderHint;
import dev.tallymark.input.TableReading;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** New tables of static relations. */
record StaticCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies) {
  /** It is read on the node's own thread, and every node keeps it. */
  private static final int MAX_TABLE_BYTES = 4 << 20;

  /** Only long defaults can make the rows of such a table take this much. */
  static final long MAX_ROWS_BYTES = 24 << 20;

  private static final Pattern NOTHING = Pattern.compile("[\\s\\uFEFF,;|\"]*+");

  void put(Exchange exchange) {
    OptionalLong from = StartJson.time(exchange, "from");
    bodies.whole(
        exchange,
        MAX_TABLE_BYTES,
        bytes -> {
          Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
          ProgramCalls.confirmed(session, () -> put(session, bytes, from));
        });
  }

  void get(Exchange exchange) {
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.current(
        session,
        () -> {
          Relation relation = named(exchange);
          exchange.reads().requireRelation(relation.name());
          ObjectNode body = Json.object().put("name", relation.name());
          ArrayNode list = body.putArray("versions");
          int founding = genesis.statics().getOrDefault(relation.name(), List.of()).size();
          list.addObject().put("version", 1).putNull("from").put("rows", founding);
          tablesOf(session, relation.name()).forEach(table -> list.add(json(table)));
          exchange.reply(200, body);
        });
  }

  private void put(Session<Tally> session, byte[] text, OptionalLong from) {
    Exchange exchange = session.exchange();
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    boolean wallClock = ClosingClock.allowanceOf(fleet, genesis).isPresent();
    var reading =
        new TableReading(
            headerHint(exchange),
            exchange.timeRule(),
            VersionCalls.flag(exchange, "facts_file", false));
    StaticTable.Rows rows = rows(text, named(exchange), reading);
    LongConsumer put = now -> put(session, fleet, rows, from, wallClock, now);
    if (wallClock && from.isEmpty()) {
      PresentTime.await(session, "from", put);
    } else {
      put.accept(PresentTime.known(session).orElseGet(System::currentTimeMillis));
    }
  }

  private static void put(
      Session<Tally> session,
      Fleet fleet,
      StaticTable.Rows rows,
      OptionalLong from,
      boolean wallClock,
      long now) {
    Exchange exchange = session.exchange();
    var request =
        new NewTable(
            rows,
            from,
            exchange.bearer().name(),
            now,
            wallClock,
            VersionCalls.flag(exchange, "handover", true));
    if (!(request.settledBy(fleet).orElse(null) instanceof ReplaceOutcome.Done)) {
      exchange.conditional().requireCurrent();
    }
    session.<ReplaceOutcome>await(
        (machines, done) ->
            machines.role().replacements().replace(machines.catalog(), request, done),
        outcome -> {
          ReplaceOutcome.Done done = ReplaceProblems.requireDone(exchange, outcome, "from");
          StaticTable table =
              tablesOf(session, request.relation()).reversed().stream()
                  .filter(one -> one.rows().equals(rows) && one.from() == done.at())
                  .findFirst()
                  .orElseThrow();
          ObjectNode body = Json.object().put("name", request.relation()).setAll(json(table));
          ObjectNode clocks = body.putObject("divided_at");
          Map<String, Deployment> programs = ProgramCalls.programs(session);
          for (String name : done.programs()) {
            if (programs.get(name) instanceof Deployment reader) {
              clocks.set(name, VersionCalls.dividedAt(reader, done.at()));
            }
          }
          body.set("warnings", Json.tree(done.warnings()));
          exchange.reply(200, body.set("programs", Json.tree(done.programs())));
        });
  }

  private static HeaderHint headerHint(Exchange exchange) {
    return switch (exchange.query("header").orElse(null)) {
      case null -> HeaderHint.BY_DELIMITER;
      case "absent" -> HeaderHint.ABSENT;
      case "unknown" -> HeaderHint.UNKNOWN;
      default -> throw new Problem(400, "`header` is absent or unknown.");
    };
  }

  private Relation named(Exchange exchange) {
    return genesis.schema().statics().stream()
        .filter(relation -> relation.name().equals(exchange.path("name")))
        .findFirst()
        .orElseThrow(
            () ->
                new Problem(
                    404, "The schema has no such static relation. GET /v1/schema lists them."));
  }

  private StaticTable.Rows rows(byte[] text, Relation relation, TableReading reading) {
    if (NOTHING.matcher(new String(text, UTF_8)).matches()) {
      throw new Problem(
          400,
          "The file is empty, as after an export that failed. To give the table no rows, send its header alone. Nothing was changed.");
    }
    try {
      return TableFiles.read(text, relation, genesis.schema(), MAX_ROWS_BYTES, reading)
          .map(tuples -> StaticTable.Rows.of(relation.name(), tuples))
          .orElseThrow(
              () ->
                  new Problem(
                      413,
                      "With their defaults the rows would take over %d MiB. Nothing was changed."
                          .formatted(MAX_ROWS_BYTES >> 20)));
    } catch (IOException malformed) {
      throw new Problem(400, malformed.getMessage() + ". Nothing was changed.");
    }
  }

  private static List<StaticTable> tablesOf(Session<Tally> session, String relation) {
    return session.ask(machines -> machines.catalog().current().revisions().tablesOf(relation));
  }

  private static ObjectNode json(StaticTable table) {
    return Json.object()
        .put("version", table.version())
        .put("from", StartJson.orNull(table.from()))
        .put("rows", table.rows().count())
        .put("author", table.author())
        .put("made_at", table.madeAt());
  }
}
