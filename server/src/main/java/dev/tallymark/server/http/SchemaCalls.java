package dev.tallymark.server.http;

import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.server.CompilingExaminer;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.List;

/** Adds to the fleet's schema. */
record SchemaCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies) {
  /** It is checked on the node's own thread, and every depot keeps it in its log. */
  private static final int MAX_SOURCE_BYTES = 64 << 10;

  /** Each further try follows another admin's change, or an election. */
  private static final int TRIES = 3;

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
          if (next.equals(before)) {
            reply(session);
          } else {
            propose(session, next, () -> compare(session, source, tries - 1));
          }
        });
  }

  private void propose(Session<Tally> session, SchemaChanges next, Runnable overtaken) {
    session.exchange().remarks().put("revision", next.revision());
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(new Change.ExtendSchema(next), done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> reply(session);
            case UNKNOWN -> throw Problem.noQuorum();
            case REFUSED -> overtaken.run();
          }
        });
  }

  private void reply(Session<Tally> session) {
    ClockCalls.fleetSchema(session.exchange(), genesis, supervisor);
  }

  private static Problem refused(List<Diagnostic> diagnostics) {
    return new Problem(422, "Nothing was changed.\n" + Diagnostics.render(diagnostics))
        .with("diagnostics", CompilingExaminer.json(diagnostics));
  }
}
