package dev.tallymark.server.http;

import dev.tallymark.engine.Values;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.server.CompilingExaminer;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.LostAdditions;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** Adds to the fleet's schema. */
record SchemaCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies) {
  /** It is checked on the node's own thread, and every depot keeps it in its log. */
  private static final int MAX_SOURCE_BYTES = 64 << 10;

  /** Each further try follows another admin's change, or an election. */
  private static final int TRIES = 3;

  /** A row takes more than this on the heap whatever it holds, so any table may gain as much. */
  private static final int SHORT_DEFAULTS_BYTES = 32;

  void put(Exchange exchange) {
    bodies.whole(
        exchange,
        MAX_SOURCE_BYTES,
        bytes -> {
          var source = new Source("schema.dl", ProgramCalls.decode(bytes));
          compare(ProgramCalls.managing(exchange, supervisor), source, TRIES);
        });
  }

  /** Only against the newest schema, since one that is behind would lack what must stay. */
  private void compare(Session<Tally> session, Source source, int tries) {
    if (tries == 0) {
      throw Problem.noQuorum();
    }
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        fresh -> {
          if (!fresh) {
            compare(session, source, tries - 1);
            return;
          }
          Fleet fleet = session.ask(machines -> machines.catalog().current());
          SchemaChanges before = fleet.schema();
          Result<SchemaChanges> after =
              before.followedBy(source, genesis.atRevision(before.revision()).schema());
          SchemaChanges next = after.value().orElseThrow(() -> refused(after.diagnostics()));
          if (fleet.blinding().fingerprint().isEmpty()
              && Blinding.isNeededBy(Language.schema(source).orElseThrow())) {
            throw new Problem(
                422,
                "Nothing was changed. This fleet has no blinding key yet: make one with `tallymark blinding-key`.");
          }
          requireRoomForDefaults(fleet, Language.schema(source).orElseThrow());
          if (fleet.sites().containsKey(Reference.OFFICE)
              && fleet.office().isEmpty()
              && !Language.schema(source).orElseThrow().references().isEmpty()) {
            throw new Problem(
                422,
                "Nothing was changed. References need the name `office` for their site, and a depot of this fleet has it.");
          }
          if (next.equals(before)) {
            propose(session, next, () -> compare(session, source, tries - 1));
          } else {
            session.exchange().conditional().requireCurrent();
            checkDepots(session, next, () -> compare(session, source, tries - 1));
          }
        });
  }

  /** Each row of each table gets the defaults of the added columns when a program reads it. */
  private void requireRoomForDefaults(Fleet fleet, Schema next) {
    Schema present = genesis.atRevision(fleet.schema().revision()).schema();
    for (Relation relation : next.statics()) {
      List<String> known =
          present.find(relation.name()).map(Relation::columnNames).orElse(List.of());
      ColumnLayout layout = next.layout(relation);
      List<Object> added =
          IntStream.range(0, relation.columns().size())
              .filter(column -> !known.contains(relation.columns().get(column).name()))
              .mapToObj(layout::defaultOf)
              .flatMap(Optional::stream)
              .toList();
      long rows = genesis.statics().getOrDefault(relation.name(), List.of()).size();
      for (StaticTable table : fleet.revisions().tablesOf(relation.name())) {
        rows = Math.max(rows, table.rows().count());
      }
      long bytesARow = Values.encode(added).length;
      if (bytesARow > SHORT_DEFAULTS_BYTES && rows * bytesARow > StaticCalls.MAX_ROWS_BYTES) {
        throw new Problem(
            422,
            "Nothing was changed. The new defaults of `%s` would take over %d MiB in its %d rows. Give shorter ones."
                .formatted(relation.name(), StaticCalls.MAX_ROWS_BYTES >> 20, rows));
      }
    }
  }

  private void checkDepots(Session<Tally> session, SchemaChanges next, Runnable overtaken) {
    session.<LostAdditions.Objections>await(
        (machines, done) -> machines.role().checkAddition(next, done),
        objections -> {
          if (objections.equals(LostAdditions.Objections.NONE)) {
            propose(session, next, overtaken);
          } else if (session.ask(it -> it.catalog().current().schema().revision())
              >= next.revision()) {
            overtaken.run();
          } else if (!objections.holders().isEmpty()) {
            throw new Problem(
                409,
                "Nothing was changed. The catalog has lost revision %d of the schema, and %s may hold facts under it. Make that addition again first, as it was and on its own. `GET /v1/schema` there shows it."
                    .formatted(next.revision(), objections.holders().getFirst()));
          } else {
            throw new Problem(
                503,
                "Nothing was changed. The catalog may have lost an addition to the schema that one of these depots has: %s. Try again once each has replied or is written off."
                    .formatted(String.join(", ", objections.unheard())));
          }
        });
  }

  private void propose(Session<Tally> session, SchemaChanges next, Runnable overtaken) {
    session.exchange().remarks().put("revision", next.revision());
    // `handover=false` lets a count that can have no new version go on. It is not the default,
    // because its totals are short once rows differ only in the new column. Use it if none will.
    // Nothing is gained in speed. See journal/bugs/an-added-column-made-a-running-sum-short.md.
    boolean handover = VersionCalls.flag(session.exchange(), "handover", true);
    session.<ReplaceOutcome>await(
        (machines, done) ->
            machines.role().replacements().extendSchema(machines.catalog(), next, handover, done),
        outcome -> {
          if (outcome instanceof ReplaceOutcome.Refused) {
            session.exchange().requireAccess();
            overtaken.run();
            return;
          }
          ReplaceOutcome.Done done =
              ReplaceProblems.requireDone(session.exchange(), outcome, "start");
          ObjectNode schema = ClockCalls.fleetSchemaJson(session.exchange(), genesis, supervisor);
          done.warnings().forEach(schema.putArray("warnings")::add);
          session.exchange().reply(200, schema);
        });
  }

  private static Problem refused(List<Diagnostic> diagnostics) {
    return new Problem(422, "Nothing was changed.\n" + Diagnostics.render(diagnostics))
        .with("diagnostics", CompilingExaminer.json(diagnostics));
  }
}
