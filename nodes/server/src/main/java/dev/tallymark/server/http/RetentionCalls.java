package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.PurgeReports;
import dev.tallymark.node.fleet.PurgedRead;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.RetentionChanges;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.RetentionForChanges;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** How long facts and answers are kept. */
final class RetentionCalls {
  private static final int MAX_BYTES = 1 << 10;
  private static final String PURGED_THROUGH = "purged_through";
  private static final String FACTS = "facts_ms";
  private static final String ANSWERS = "answers_ms";

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;

  RetentionCalls(Supervisor<Tally> supervisor, Bodies bodies) {
    this.supervisor = supervisor;
    this.bodies = bodies;
  }

  void get(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    ProgramCalls.current(session, () -> reply(session));
  }

  void put(Exchange exchange) {
    Change.Retain.Call call =
        exchange.conditional().namesAState()
            ? Change.Retain.Call.TAGGED
            : Change.Retain.Call.UNTAGGED;
    bodies.object(
        exchange,
        MAX_BYTES,
        body -> put(exchange, new Change.Retain(span(body, FACTS), span(body, ANSWERS), call)));
  }

  /** Refuses a new run of this program, by its own plan or a later one, if it would lack facts. */
  static void requireFactsOf(
      Session<Tally> session, Deployment program, Optional<CompiledProgram> later, String advice) {
    long since = later.map(it -> it.lookBack().earliest()).orElse(program.since());
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    Optional<MissingFacts> missing = MissingFacts.ofRun(fleet, program.origin(), since);
    if (missing.isPresent()) {
      throw refusal(missing.get(), since, advice);
    }
    requireRows(
        fleet, later.map(it -> it.lookBack().firstRead()).orElse(program.firstRead()), advice);
  }

  private static void requireRows(Fleet fleet, long firstRead, String advice) {
    if (PurgedRead.of(fleet, firstRead).orElse(null) instanceof PurgedRead read) {
      throw refusal("This program %s. %s".formatted(read.describe(), advice))
          .with(PURGED_THROUGH, read.through());
    }
  }

  /** The same for a new program. One whose name is taken starts no run. */
  static void requireFacts(
      Session<Tally> session, Change.AddProgram program, String adviceOnExpiry) {
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    if (fleet.programs().containsKey(program.name())) {
      return;
    }
    if (MissingFacts.ofNewProgram(fleet, program).orElse(null) instanceof MissingFacts missing) {
      String advice = missing.areWrittenOff() ? MissingFacts.ADVICE_ON_WRITE_OFF : adviceOnExpiry;
      throw refusal(missing, program.since(), advice);
    }
    requireRows(fleet, program.options().firstRead(), adviceOnExpiry);
  }

  private static Problem refusal(String detail) {
    ObjectNode diagnostic = Json.object().put("severity", "error").put("message", detail);
    return new Problem(422, detail).with("diagnostics", List.of(diagnostic));
  }

  private static Problem refusal(MissingFacts missing, long since, String advice) {
    String detail =
        "Facts %s, and this program reads %s. %s"
            .formatted(missing.describe(), MissingFacts.describeRead(since), advice);
    Problem problem = refusal(detail);
    return missing.areWrittenOff()
        ? problem.with("written_off", missing.writtenOff())
        : problem.with("expired_through", missing.through());
  }

  private void put(Exchange exchange, Change.Retain change) {
    var session = new Session<>(exchange, supervisor);
    if (change.factsMillis().orElse(Time.FOR_EVER) < retention(session).keptMillis()
        && !lateReaders(change, session).isEmpty()) {
      throw refusalOf(change, session);
    }
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> reply(session);
            case UNKNOWN -> throw Problem.noQuorum();
            case REFUSED -> throw refusalOf(change, session);
          }
        });
  }

  /** The catalog knows no progress, and so refuses only for the programs' newest versions. */
  private static List<String> lateReaders(Change.Retain change, Session<Tally> session) {
    return session.ask(
        machines -> {
          Fleet fleet = machines.catalog().current();
          return fleet
              .retention()
              .keeping(change.factsMillis(), change.answersMillis())
              .outlastedBy(fleet, machines.role().replacements()::progress);
        });
  }

  private static Problem refusalOf(Change.Retain change, Session<Tally> session) {
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    List<String> readers = lateReaders(change, session);
    if (readers.isEmpty() && RetentionChanges.mayBeALateCall(fleet, change)) {
      return session
          .exchange()
          .conditional()
          .lacksTag(
              "This would shorten a retention that another call has set, and could be a late call that was meant for an earlier one.");
    }
    return readers.isEmpty()
        ? new Problem(
            409,
            "Facts may expire only once their effects are on two tally nodes, and this fleet has one.")
        : new Problem(
                409,
                "These programs read a reference as of a time with no bound, or join its keys with no bound, and would keep its deleted rows for longer than that: %s. Replace each by rules that bound the time, and if that is scheduled, wait until it has begun."
                    .formatted(String.join(", ", readers)))
            .with("programs", readers);
  }

  private static void reply(Session<Tally> session) {
    Retention retention = retention(session);
    ObjectNode body = Json.object().putNull(FACTS).putNull(ANSWERS).putNull("expired_through");
    retention.factsMillis().ifPresent(millis -> body.put(FACTS, millis));
    retention.answersMillis().ifPresent(millis -> body.put(ANSWERS, millis));
    if (retention.expiredThrough() != Time.NEVER) {
      body.put("expired_through", retention.expiredThrough());
    }
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    if (fleet.retention().purgedThrough() != Time.NEVER && fleet.office().isPresent()) {
      addPurge(fleet, session, body);
    }
    session.exchange().reply(200, body);
  }

  private static void addPurge(Fleet fleet, Session<Tally> session, ObjectNode body) {
    body.put("purging_through", fleet.retention().purgedThrough());
    if (PurgeReports.doneThrough(fleet) != Time.NEVER) {
      body.put(PURGED_THROUGH, PurgeReports.doneThrough(fleet));
    }
    List<String> nodes = PurgeReports.awaited(fleet);
    if (!nodes.isEmpty()) {
      ObjectNode awaits = body.putObject("purge_awaits");
      nodes.forEach(awaits.putArray("nodes")::add);
      session
          .ask(machines -> machines.role().programsKeepingKeys())
          .forEach(awaits.putArray("programs")::add);
    }
  }

  static Retention retention(Session<Tally> session) {
    return session.ask(machines -> machines.catalog().current().retention());
  }

  private static OptionalLong span(JsonNode body, String member) {
    JsonNode value = body.path(member);
    if (value.isNull()) {
      return OptionalLong.empty();
    }
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.longValue() < 1
        || value.longValue() > Times.MAX_CLOCK) {
      throw new Problem(
          400, "`" + member + "` must be a positive number of milliseconds, or null for ever.");
    }
    return OptionalLong.of(value.longValue());
  }

  /** Says in a deploy's reply how long facts must be kept for an edit or a new table. */
  static void addRetentionForChanges(
      Session<Tally> session, Deployment program, ObjectNode body, Runnable then) {
    OptionalLong kept =
        session.ask(machines -> machines.catalog().current().retention().factsMillis());
    session.<RetentionForChanges>await(
        (machines, done) -> machines.role().findRetentionForChanges(program, done),
        found -> {
          OptionalLong needed = found.millis();
          body.put("retention_for_changes", needed.isPresent() ? (Long) needed.getAsLong() : null);
          if (kept.isPresent() && needed.orElse(Long.MAX_VALUE) > kept.getAsLong()) {
            warningOf(found, kept.getAsLong())
                .ifPresent(text -> body.withArrayProperty("warnings").add(text));
          }
          then.run();
        });
  }

  private static Optional<String> warningOf(RetentionForChanges found, long kept) {
    return switch (found.expiry()) {
      case IS_HARMLESS -> Optional.empty();
      case MUST_FOLLOW_DEADLINES ->
          Optional.of(
              "an edit or a new table is refused while an expired fact names a deadline that is still ahead. Keep facts for longer than their deadlines reach");
      case BARS_CHANGES ->
          Optional.of(
              found.millis().isPresent()
                  ? "an edit or a new table would read %d ms of facts, and the fleet keeps %d. It is refused once those have expired"
                      .formatted(found.millis().getAsLong(), kept)
                  : "an edit or a new table would read all facts, and the fleet lets them expire. It is then refused, or suspends the program. Bound the rules in time to avoid that");
    };
  }
}
