package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SnapshotOutcome;
import dev.tallymark.depot.SnapshotStep;
import dev.tallymark.language.core.Schema;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The three calls that give the office a whole snapshot of a reference. */
final class ReferenceSnapshotCalls {
  private static final Pattern ID = Pattern.compile("[\\w-]{16,128}");

  private final DepotCalls site;
  private final Supplier<Schema> schemas;
  private final Supervisor<Depot> supervisor;

  ReferenceSnapshotCalls(DepotCalls site, Supplier<Schema> schemas, Supervisor<Depot> supervisor) {
    this.site = site;
    this.schemas = schemas;
    this.supervisor = supervisor;
  }

  void begin(Exchange exchange) {
    withReference(exchange, stream -> take(exchange, stream, new SnapshotStep.Begin()));
  }

  void rows(Exchange exchange) {
    long first = count(exchange, "first");
    withReference(
        exchange,
        stream ->
            site.readRows(
                exchange,
                stream,
                rows -> take(exchange, stream, new SnapshotStep.Part(first, rows))));
  }

  void end(Exchange exchange) {
    long rows = count(exchange, "rows");
    withReference(exchange, stream -> take(exchange, stream, new SnapshotStep.End(rows)));
  }

  private static long count(Exchange exchange, String name) {
    return exchange
        .query(name)
        .filter(text -> text.matches("\\d{1,15}"))
        .map(Long::parseLong)
        .orElseThrow(
            () -> new Problem(400, "`" + name + "` must be a number of rows. Nothing was done."));
  }

  private void withReference(Exchange exchange, IntConsumer then) {
    if (!ID.matcher(exchange.path("id")).matches()) {
      throw new Problem(
          400,
          "A snapshot's id has 16 to 128 letters, digits and hyphens, as a random UUID does. Nothing was done.");
    }
    site.withStream(
        exchange,
        stream -> {
          ReferenceCalls.requireHeld(schemas.get(), site.depot(), stream);
          if (!schemas.get().isReference(stream)) {
            throw new Problem(400, "Only a reference has snapshots. Nothing was done.");
          }
          then.accept(stream);
        });
  }

  private void take(Exchange exchange, int stream, SnapshotStep step) {
    String id = exchange.path("id");
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> machines.role().snapshot(stream, id, step, done),
            reply -> {
              if (!(reply instanceof Depot.SnapshotReply(SnapshotOutcome outcome))) {
                throw DepotCalls.problem(reply);
              }
              answer(exchange, outcome);
            });
  }

  private static void answer(Exchange exchange, SnapshotOutcome outcome) {
    switch (outcome) {
      case SnapshotOutcome.UnderWay() -> exchange.reply(202, Json.object().put("stored", false));
      case SnapshotOutcome.Stored stored ->
          exchange.reply(
              200,
              Json.object()
                  .put("stored", true)
                  .put("added", stored.added())
                  .put("changed", stored.changed())
                  .put("deleted", stored.deleted())
                  .put("unchanged", stored.unchanged())
                  .put("superseded", stored.superseded()));
      case SnapshotOutcome.TakenOver() ->
          throw new Problem(
              409,
              "Another snapshot of this reference has begun since this one, and has taken its place.");
      case SnapshotOutcome.Lacking() ->
          throw new Problem(
              410,
              "The office lacks some of the snapshot's rows, as it does after a change of owner. Send them all again, under the same id.");
      case SnapshotOutcome.BadRow(long number, String reason) ->
          throw new Problem(
                  400, "Row %d (counting from 0) %s. Nothing was stored.".formatted(number, reason))
              .with("row", number);
    }
  }
}
