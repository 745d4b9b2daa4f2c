package dev.tallymark.server.http;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ReadRights;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.view.SiteTrouble;
import dev.tallymark.tally.view.View;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A program's answers, what they wait for, and the evidence behind them. */
final class AnswerCalls {
  private static final int SEAL_RETRY_MILLIS = 50;
  private static final int SEAL_TRIES = 100;
  private static final int BYTES_A_ROW = 256;

  /** What a depot that has never closed is said to have closed through. */
  private static final long NEVER_CLOSED = -1;

  private static final long POLLED_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private final Map<Priority, PollRoom> pollRooms = new EnumMap<>(Priority.class);
  private final SocketTexts texts = new SocketTexts();
  private final Genesis genesis;
  private final Supplier<Schema> schema;
  private final Supervisor<Tally> supervisor;

  AnswerCalls(Genesis genesis, Supervisor<Tally> supervisor) {
    this.genesis = genesis;
    schema = genesis::schema;
    this.supervisor = supervisor;
  }

  void answers(Exchange exchange) {
    Session<Tally> session = ProgramCalls.servingCritical(exchange, supervisor);
    Optional<String> cursor = exchange.header("Last-Event-ID").filter(id -> !id.isEmpty());
    Consumer<Deployment> stream =
        program -> {
          session.requireServing(tally -> tally.health(program.priority()));
          PollRoom room =
              pollRooms.computeIfAbsent(program.priority(), _ -> new PollRoom(POLLED_BYTES));
          new AnswerStream(session, schema, room, texts)
              .start(program, filter(session, program), cursor);
        };
    cursor.ifPresentOrElse(
        given ->
            ProgramCalls.findToResume(
                session, program -> Answers.isCursorOf(program, given), stream),
        () -> ProgramCalls.find(session, false, stream));
  }

  void page(Exchange exchange) {
    Session<Tally> session = ProgramCalls.servingCritical(exchange, supervisor);
    ProgramCalls.find(
        session,
        exchange.query("after").isPresent(),
        program -> {
          session.requireServing(tally -> tally.health(program.priority()));
          if (CurrentPage.isAskedFor(exchange)) {
            new CurrentPage(session, schema.get(), program).read();
          } else {
            new AnswerPage(session, schema.get(), program, filter(session, program)).read();
          }
        });
  }

  private AnswerFilter filter(Session<Tally> session, Deployment program) {
    if (!AnswerFilter.isAskedFor(session.exchange())) {
      return AnswerFilter.ALL;
    }
    // A caller who names no relation goes on getting the one that the program began with.
    boolean isNamed = session.exchange().query("relation").isPresent();
    return AnswerFilter.of(
        session.exchange(),
        session.ask(it -> it.role().outputs(program)).stream()
            .filter(output -> isNamed || !program.addedOutputs().containsKey(output.name()))
            .toList());
  }

  void waiting(Exchange exchange) {
    Session<Tally> session = ProgramCalls.serving(exchange, supervisor);
    ProgramCalls.find(
        session,
        false,
        program ->
            session.<Optional<List<Tally.Waiting>>>await(
                (machines, done) -> machines.role().waiting(program, done),
                waiting -> reply(session, json(waiting, session.ask(it -> it.role().troubles())))));
  }

  /** The silences take a look at every tally node, which is slow while one is down. */
  private void reply(Session<Tally> session, JsonNode waiting) {
    Exchange exchange = session.exchange();
    if (!exchange.queries("silence").contains("true")) {
      exchange.reply(200, waiting);
      return;
    }
    session.<View>await(
        (machines, done) -> machines.role().look(done),
        view -> {
          Map<String, Long> silences = FleetJson.silences(view);
          var fleet = new FleetJson(view, genesis, System.currentTimeMillis(), Set.of());
          for (JsonNode one : waiting.path("depots")) {
            one.asObject().put("due", FleetJson.time(fleet.dueOf(one.path("stream").asString())));
            if (silences.get(one.path("depot").asString()) instanceof Long millis) {
              one.asObject().put("silent_ms", millis);
            }
          }
          exchange.reply(200, waiting);
        });
  }

  private static JsonNode json(Optional<List<Tally.Waiting>> waiting, List<SiteTrouble> troubles) {
    ObjectNode body = Json.object();
    ArrayNode depots = body.putArray("depots");
    for (Tally.Waiting one :
        waiting.orElseThrow(() -> Problem.unavailable("a shard did not answer"))) {
      depots
          .addObject()
          .put("depot", one.depot())
          .put("stream", one.stream())
          .put("through", one.through() == Time.NEVER ? NEVER_CLOSED : one.through())
          .put("needed", one.needed());
    }
    return troubles.isEmpty() ? body : body.set("troubles", FleetJson.troubles(troubles));
  }

  void held(Exchange exchange) {
    Session<Tally> session = ProgramCalls.serving(exchange, supervisor);
    ProgramCalls.find(
        session,
        false,
        program ->
            session.<Optional<Tally.Held>>await(
                (machines, done) -> machines.role().held(program, exchange.bearer().name(), done),
                held ->
                    reply(
                        session,
                        program,
                        held.orElseThrow(
                            () ->
                                Problem.unavailable("a shard did not answer, or no depot did")))));
  }

  private static void reply(Session<Tally> session, Deployment program, Tally.Held held) {
    Exchange exchange = session.exchange();
    if (held.capped().isPresent()) {
      throw new Problem(403, "This call is refused, because " + held.capped().get() + ".");
    }
    exchange.holdForReply(
        held.rows().stream().mapToLong(row -> BYTES_A_ROW + 3L * row.values().length).sum());
    boolean isCutOff = ListingExtent.isCutOff(session);
    ObjectNode extent =
        session
            .ask(
                machines ->
                    new ListingExtent(
                        machines.role().progress(program),
                        machines.role().writtenOff(program),
                        machines.role().suspended(program),
                        isCutOff))
            .addTo(Json.object());
    if (held.supposed() != Time.NEVER) {
      extent.put("if_closed_through", held.supposed());
    }
    if (!held.complete() || isCutOff) {
      extent.put("incomplete", true);
    }
    LongText.reply(exchange, text -> write(text, held, extent));
  }

  /** With no seal, and {@code final} false, so that no row can be taken for an answer. */
  private static void write(JsonText text, Tally.Held held, ObjectNode extent) {
    JsonGenerator json = text.json().writeStartObject().writeArrayPropertyStart("held");
    for (Tally.HeldRow row : held.rows()) {
      json.writeStartObject()
          .writeStringProperty("relation", row.relation().name())
          .writeName("row");
      text.row(row.relation(), row.values());
      json.writeBooleanProperty("final", false)
          .writeName("awaits")
          .writeArray(row.awaits().toArray(String[]::new), 0, row.awaits().size())
          .writeEndObject();
    }
    json.writeEndArray();
    extent.forEachEntry((name, value) -> json.writeName(name).writeRawValue(value.toString()));
    json.writeEndObject();
    text.raw("\n");
  }

  /** It first learns of every confirmed removal. With no quorum, it gives what it has. */
  void seal(Exchange exchange) {
    Session<Tally> session = ProgramCalls.servingCritical(exchange, supervisor);
    session.<Boolean>await(
        (machines, done) -> machines.catalog().refresh(done),
        _ -> seal(session, exchange.path("id"), SEAL_TRIES));
  }

  private void seal(Session<Tally> session, String id, int tries) {
    ReadGuard reads = session.exchange().reads();
    session
        .ask(machines -> Answers.programOfSeal(id, machines.catalog().current()))
        .ifPresent(reads::requireProgram);
    switch (session.ask(machines -> machines.role().evidence(id))) {
      case Tally.Marks marks -> session.exchange().reply(200, json(id, marks, reads.rights()));
      case Tally.NoSuchSeal _ ->
          throw new Problem(
              404, "No node made a seal with this id. Take it from an answer's `seal.id`.");
      case Tally.Gone _ ->
          throw new Problem(
              410,
              "This seal's answer is no longer kept: it has expired, or its program has been removed.");
      case Tally.NotHereYet _ -> {
        if (tries == 0) {
          throw Problem.unavailable("this seal's evidence has not reached it yet");
        }
        session.exchange().after(SEAL_RETRY_MILLIS, () -> seal(session, id, tries - 1));
      }
    }
  }

  /**
   * A tick, or an id that was made up, can bring marks of streams that the program does not read.
   */
  private static JsonNode json(String id, Tally.Marks evidence, ReadRights rights) {
    ObjectNode body = Json.object().put("id", id);
    if (!evidence.writtenOff().isEmpty()) {
      body.set("written_off", Json.tree(evidence.writtenOff()));
    }
    ArrayNode marks = body.putArray("marks");
    for (Tally.Witness witness : evidence.marks()) {
      if (!rights.mayRead(witness.stream())) {
        continue;
      }
      marks
          .addObject()
          .put("depot", witness.depot())
          .put("stream", witness.stream())
          .put("through", witness.mark().through())
          .put("count", witness.mark().count());
    }
    return body;
  }
}
