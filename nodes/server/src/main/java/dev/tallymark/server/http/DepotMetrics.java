package dev.tallymark.server.http;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Health;
import dev.tallymark.seal.Mark;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A depot says nothing of single programs: there are thousands, at each of a thousand nodes. */
record DepotMetrics(Supplier<Schema> schema, Traffic traffic) implements MetricsCall.Role<Depot> {
  @Override
  public Health health(Depot depot) {
    return depot.health();
  }

  @Override
  public void read(Session<Depot> session, Consumer<Consumer<Exposition>> done) {
    Optional<CommittedLog.Prefix> log = session.ask(it -> committed(it.role()));
    var now = new Exposition();
    Predicate<String> mayRead = session.exchange().reads().rights()::mayRead;
    traffic.writeFacts(now);
    now.gauge("tallymark_owner", "Whether this member leads its depot.").flag(log.isPresent());
    log.ifPresent(whole -> write(whole, mayRead, now));
    done.accept(out -> out.append(now));
  }

  private static Optional<CommittedLog.Prefix> committed(Depot depot) {
    return depot instanceof DepotNode node && node.log().leads()
        ? Optional.of(node.log().prefix(node.log().length()))
        : Optional.empty();
  }

  private void write(CommittedLog.Prefix log, Predicate<String> mayRead, Exposition out) {
    List<Mark> marks = log.marks();
    out.gauge("tallymark_log_entries", "Entries ever committed to the depot's log.")
        .value(log.position());
    out.gauge("tallymark_closed_through_seconds", "The stream's close, in event time.");
    for (int stream = 0; stream < marks.size(); stream++) {
      out.millis(marks.get(stream).through(), "stream", schema.get().streams().get(stream).name());
    }
    out.gauge("tallymark_closed_facts", "Distinct facts ever committed, up to that close.");
    for (int stream = 0; stream < marks.size(); stream++) {
      String name = schema.get().streams().get(stream).name();
      if (mayRead.test(name)) {
        out.value(marks.get(stream).count(), "stream", name);
      }
    }
  }
}
