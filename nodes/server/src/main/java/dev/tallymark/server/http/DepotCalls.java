package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SourceStep;
import dev.tallymark.depot.log.Entries;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.server.Budget;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What scanners and auditors ask of a depot. */
final class DepotCalls {

  static final int MAX_FACTS_BYTES = 16 << 20;

  /** About what a fact takes while it is indexed and logged, however short its line was. */
  private static final int HEAP_BYTES_PER_FACT = 320;

  private static final double FACTS_SHARE_OF_HEAP = 0.7;

  /** Rows are copied as they are forwarded, logged and replicated, and the peer's come as well. */
  private static final double ROWS_SHARE_OF_HEAP = 1.0 / 16;

  private static final Pattern KEY = Pattern.compile("\\p{Graph}{16,128}");

  private static final long SCHEMA_PATIENCE_MILLIS = 150;

  private final Budget factMemory = Budget.ofHeap(FACTS_SHARE_OF_HEAP);
  private final Budget rowMemory = Budget.ofHeap(ROWS_SHARE_OF_HEAP);
  private final ReadTurns pageTurns = new ReadTurns();
  private final String depot;
  private final Supplier<Schema> schemas;
  private final Supervisor<Depot> supervisor;
  private final Bodies bodies;
  private final Traffic traffic;

  DepotCalls(
      String depot,
      Supplier<Schema> schemas,
      Supervisor<Depot> supervisor,
      Bodies bodies,
      Traffic traffic) {
    this.depot = depot;
    this.schemas = schemas;
    this.supervisor = supervisor;
    this.bodies = bodies;
    this.traffic = traffic;
  }

  void append(Exchange exchange) {
    var watch = new UploadWatch(exchange, originOf(exchange, 0), supervisor);
    withStream(exchange, stream -> append(exchange, stream, watch));
  }

  /** The number of the stream that the path names. */
  void withStream(Exchange exchange, IntConsumer then) {
    String name = exchange.path("stream");
    onceKnown(
        exchange, schema -> schema.streamNumber(name) >= 0, () -> then.accept(stream(name, 404)));
  }

  /**
   * Goes on at once if the schema passes the test, and otherwise when this node has heard of every
   * change. A scanner drops what gets a 400, so "not heard of" must not pass for "does not exist".
   */
  private void onceKnown(Exchange exchange, Predicate<Schema> suffices, Runnable then) {
    if (suffices.test(schemas.get())) {
      then.run();
      return;
    }
    exchange.<Boolean>hold(
        supervisor.catalog()::refresh,
        fresh -> {
          if (!fresh && !suffices.test(schemas.get())) {
            throw Problem.unavailable(
                "its schema lacks a stream or a column that the call names, and it cannot reach the catalog to ask whether that has been added");
          }
          then.run();
        });
  }

  private void append(Exchange exchange, int stream, UploadWatch watch) {
    Schema schema = schemas.get();
    ReferenceCalls.requireHeld(schema, depot, stream);
    // Each stream is followed by its companion.
    if (stream % 2 == 1) {
      String source = schema.streams().get(stream - 1).name();
      throw new Problem(
          400, "Only the depot writes this stream. Post to `" + source + "?late=keep`.");
    }
    Optional<String> late = exchange.query("late");
    if (late.isPresent() && !List.of("keep", "refuse").contains(late.get())) {
      throw new Problem(
          400,
          "`late` can only be `keep` or `refuse`. Without it, late facts are kept if the schema declares the stream `late`.");
    }
    Relation relation = schema.streams().get(stream);
    var facts = new FactLines(relation, schema.layout(relation), depot, exchange.timeRule());
    switch (exchange.query("confirm").orElse("true")) {
      case "true" -> {}
      case "false" -> facts.askForNoColumns();
      default -> throw new Problem(400, "`confirm` can only be `true` or `false`.");
    }
    Consumer<byte[]> parse = withinFactMemory(exchange, facts);
    Optional<OffsetsLine> offsets =
        hasOffsets(exchange) ? Optional.of(new OffsetsLine(parse)) : Optional.empty();
    Runnable store =
        () -> {
          store(
              exchange,
              stream,
              facts,
              facts.finish(),
              late.map("keep"::equals),
              offsets.map(OffsetsLine::step));
          watch.ended();
        };
    Consumer<byte[]> read = offsets.isPresent() ? offsets.get() : parse;
    bodies.stream(
        exchange,
        MAX_FACTS_BYTES,
        read,
        () -> whenParsed(exchange, schema, stream, facts, parse, store));
  }

  /** Reads a body of rows that no close has to wait for. */
  void readRows(Exchange exchange, int stream, Consumer<List<byte[]>> then) {
    Schema schema = schemas.get();
    Relation relation = schema.streams().get(stream);
    var facts = new FactLines(relation, schema.layout(relation), depot, exchange.timeRule());
    Consumer<byte[]> parse = withinFactMemory(exchange, facts);
    bodies.stream(
        exchange,
        MAX_FACTS_BYTES,
        parse,
        () ->
            whenParsed(exchange, schema, stream, facts, parse, () -> then.accept(facts.finish())));
  }

  /** Whoever can move a source's offsets can make it skip records. */
  private static boolean hasOffsets(Exchange exchange) {
    Optional<String> offsets = exchange.query("offsets");
    if (offsets.isEmpty()) {
      return false;
    }
    if (!offsets.get().equals("true")) {
      throw new Problem(400, "`offsets` can only be `true`.");
    }
    if (!exchange.bearer().isAdmin() && !(exchange.bearer().grant() instanceof Grant.Depot)) {
      throw new Problem(403, "Offsets take the depot's token. Nothing was stored.");
    }
    return true;
  }

  /** If a column was unknown to {@code used}, the rest of the body waits for a later schema. */
  private void whenParsed(
      Exchange exchange,
      Schema used,
      int stream,
      FactLines facts,
      Consumer<byte[]> parse,
      Runnable then) {
    if (!facts.lacksColumn()) {
      then.run();
      return;
    }
    Predicate<Schema> isLater = schema -> schema.revision() > used.revision();
    onceKnown(
        exchange,
        isLater,
        () -> {
          Schema newest = schemas.get();
          if (isLater.test(newest)) {
            Relation grown = newest.streams().get(stream);
            facts.resume(grown, newest.layout(grown)).forEach(parse);
            whenParsed(exchange, newest, stream, facts, parse, then);
          } else {
            then.run();
          }
        });
  }

  /** Parses each piece of a body, and counts its facts until the exchange is finished. */
  private Consumer<byte[]> withinFactMemory(Exchange exchange, FactLines facts) {
    var taken = new AtomicLong();
    var takenForRows = new AtomicLong();
    exchange.whenFinished(() -> factMemory.release(taken.get()));
    exchange.whenFinished(() -> rowMemory.release(takenForRows.get()));
    return piece -> {
      facts.accept(piece);
      long needed = (long) HEAP_BYTES_PER_FACT * facts.count();
      factMemory.take(needed - taken.getAndSet(needed));
      rowMemory.take(facts.bytes() - takenForRows.getAndSet(facts.bytes()));
      long most = factMemory.limit() / HEAP_BYTES_PER_FACT;
      if (facts.count() > most) {
        throw new Problem(
            413,
            "This node's heap has room for %d facts in one request. Nothing was stored. Send fewer at a time."
                .formatted(most));
      }
      if (!factMemory.hasRoomFor(0) || !rowMemory.hasRoomFor(0)) {
        throw Problem.overloaded();
      }
    };
  }

  /** {@code asksToKeepLate} is empty if the caller leaves that to the schema. */
  private void store(
      Exchange exchange,
      int stream,
      FactLines facts,
      List<byte[]> rows,
      Optional<Boolean> asksToKeepLate,
      Optional<SourceStep> step) {
    Depot.Origin origin =
        originOf(exchange, rows.size()).withSalvaged(facts.salvagedFrom(this::isWrittenOff));
    boolean keepLate = asksToKeepLate.orElse(isDeclaredLate(stream));
    long start = System.nanoTime();
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> {
              if (step.isPresent()) {
                machines.role().appendFromSource(origin, step.get(), stream, rows, keepLate, done);
              } else {
                machines.role().append(origin, stream, rows, keepLate, done);
              }
            },
            reply -> {
              traffic.appended(reply, isDeclaredLate(stream), System.nanoTime() - start);
              if (reply instanceof Depot.Conflict(var lines)) {
                throw ReferenceCalls.conflict(facts.linesOf(lines));
              }
              if (reply instanceof Depot.Late(var late) && schemas.get().isReference(stream)) {
                throw ReferenceCalls.late(facts.linesOf(late));
              }
              if (reply instanceof Depot.Late(var late)) {
                Problem refusal = late(facts.linesOf(late));
                if (keepLate || asksToKeepLate.isPresent()) {
                  throw refusal;
                }
                refuseUnlessNowLate(
                    exchange,
                    stream,
                    refusal,
                    () -> store(exchange, stream, facts, rows, asksToKeepLate, step));
                return;
              }
              if (reply instanceof Depot.Expired(var lines, long through)) {
                throw expired(facts.linesOf(lines), through);
              }
              if (reply instanceof Depot.FarAhead(var lines, long latest)) {
                throw farAhead(facts.linesOf(lines), latest);
              }
              if (!(reply
                  instanceof Depot.Acked(int count, var late, var tooLate, int superseded))) {
                throw problem(reply);
              }
              ObjectNode body = Json.object().put("acked", count);
              if (superseded > 0) {
                body.put("superseded", superseded);
              }
              if (keepLate) {
                facts.linesOf(late).forEach(body.putArray("late")::add);
              }
              if (!tooLate.isEmpty() || (keepLate && isDeclaredLate(stream))) {
                facts.linesOf(tooLate).forEach(body.putArray("too_late")::add);
              }
              exchange.reply(200, body);
            });
  }

  private static Depot.Origin originOf(Exchange exchange, int lines) {
    List<String> keys = exchange.request().headers().getAll("Idempotency-Key");
    if (keys.size() > 1 || !keys.stream().allMatch(KEY.asMatchPredicate())) {
      throw new Problem(
          400,
          "Give one `Idempotency-Key` of 16 to 128 ASCII characters with no space, such as a random UUID. Nothing was stored.");
    }
    Bearer caller = exchange.bearer();
    boolean isScanner = caller.grant() instanceof Grant.Scanner;
    if (isScanner && !keys.isEmpty() && lines > Depot.MAX_KEYED_LINES) {
      throw new Problem(
          413,
          "A scanner's request with an `Idempotency-Key` may have %d lines. Nothing was stored. Send fewer at a time."
              .formatted(Depot.MAX_KEYED_LINES));
    }
    return new Depot.Origin(
        Optional.of(caller.name()).filter(_ -> isScanner),
        keys.stream().findFirst(),
        ReferenceCalls.firstLine(exchange));
  }

  private boolean isWrittenOff(String site) {
    return supervisor
        .catalog()
        .fleet()
        .map(fleet -> fleet.sites().get(site))
        .flatMap(listed -> listed.status().writeOff())
        .isPresent();
  }

  private boolean isDeclaredLate(int stream) {
    return schemas.get().latenessOf(stream).isPresent();
  }

  /**
   * The operator may just have added {@code late}. A site that is cut off must not wait to hear.
   */
  private void refuseUnlessNowLate(Exchange exchange, int stream, Problem refusal, Runnable again) {
    var isDecided = new AtomicBoolean();
    Runnable decide =
        () -> {
          if (isDecided.getAndSet(true)) {
            return;
          }
          if (!isDeclaredLate(stream)) {
            throw refusal;
          }
          again.run();
        };
    exchange.deadline(SCHEMA_PATIENCE_MILLIS, decide);
    supervisor.catalog().refresh(_ -> exchange.later(decide));
  }

  private static Problem late(List<Integer> lines) {
    String detail =
        "The facts on the lines in `late` are at or before the stream's close. Nothing was stored."
            + " Send the others again, or all of them with `?late=keep`.";
    return new Problem(409, detail).with("late", lines);
  }

  private static Problem expired(List<Integer> lines, long through) {
    String detail =
        "The facts on the lines in `late` are older than the retention, so the depot no longer knows"
            + " whether it held them. Nothing was stored. Send the others again.";
    return new Problem(409, detail).with("late", lines).with("expired_through", through);
  }

  private static Problem farAhead(List<Integer> lines, long latest) {
    String detail =
        "Line %d (counting from 0) has a time that is too far ahead of the depot's clock."
            + " Nothing was stored.";
    return new Problem(400, detail.formatted(lines.getFirst()))
        .with("line", lines.getFirst())
        .with("far_ahead", lines)
        .with("latest", latest);
  }

  void close(Exchange exchange, Gate gate) {
    bodies.object(
        exchange,
        OffsetsJson.MAX_BYTES,
        body ->
            onceKnown(
                exchange,
                schema -> hasAll(schema, body.path("streams")),
                () -> close(exchange, gate, body)));
  }

  private static boolean hasAll(Schema schema, JsonNode names) {
    return names
        .valueStream()
        .filter(JsonNode::isString)
        .allMatch(name -> schema.streamNumber(name.stringValue()) >= 0);
  }

  private void close(Exchange exchange, Gate gate, JsonNode body) {
    // A close cannot be taken back, so a misspelt `streams` must not close them all.
    if (!List.of("through", "streams", "ahead", "after", "claims")
        .containsAll(body.propertyNames())) {
      throw new Problem(
          400,
          "A close has `through` and perhaps `streams`, `ahead`, `after` and `claims`, and nothing else.");
    }
    long through =
        Times.of(body.path("through"), "through", exchange.timeRule())
            .orElseThrow(() -> new Problem(400, "`through` must be " + Times.FORMS + "."));
    if (through < -Times.MAX_CLOCK) {
      throw new Problem(400, "`through` is more than 2^53 ms before 1970.");
    }
    List<Integer> streams = streams(body.path("streams"));
    Optional<SourceStep> step =
        Optional.of(
                SourceStep.ofClose(
                    OffsetsJson.read(body.path("after")),
                    ClaimsJson.readNames(body.path("claims"))))
            .filter(it -> !it.after().isEmpty() || !it.claims().isEmpty());
    if (isAhead(exchange, body)) {
      if (step.isPresent()) {
        throw new Problem(400, "A close ahead takes no `after` and no `claims`.");
      }
      closeAhead(exchange, through, streams);
    } else {
      new CloseRights(depot, supervisor, gate)
          .require(exchange, through, () -> close(exchange, through, streams, step));
    }
  }

  private void close(
      Exchange exchange, long through, List<Integer> streams, Optional<SourceStep> step) {
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> {
              if (step.isEmpty()) {
                machines.role().close(through, streams, done);
              } else {
                machines.role().closeFromSource(step.get(), through, streams, done);
              }
            },
            reply -> {
              if (!(reply instanceof Depot.Closed closed)) {
                throw problem(reply);
              }
              exchange.reply(200, json(closed));
            });
  }

  private static boolean isAhead(Exchange exchange, JsonNode body) {
    // Lets answers go on while a depot is switched off. It is off because a close cannot be taken
    // back, and every fact up to that time is then late. Turn it on for a depot that shuts for a
    // night or a holiday. The gain was not measured. See
    // journal/a-close-ahead-is-saved-by-the-fleet.md.
    JsonNode ahead = body.path("ahead");
    if (!ahead.isMissingNode() && !ahead.isBoolean()) {
      throw new Problem(400, "`ahead` must be true or false.");
    }
    if (ahead.asBoolean(false) && !exchange.bearer().isAdmin()) {
      throw new Problem(403, "Closing ahead takes the admin's token.");
    }
    return ahead.asBoolean(false);
  }

  private void closeAhead(Exchange exchange, long through, List<Integer> streams) {
    exchange.remarks().put("through", through).put("ahead", true);
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> machines.role().closeAhead(through, streams, done),
            reply -> {
              if (!(reply
                  instanceof Depot.ClosedAheadReply(var closed, boolean saved, boolean every))) {
                throw problem(reply);
              }
              exchange.reply(
                  200, json(closed).put("saved", saved).put("may_switch_off", saved && every));
            });
  }

  private static ObjectNode json(Depot.Closed closed) {
    ObjectNode json = Json.object().put("through", Math.min(closed.through(), closed.standing()));
    return closed.standing() > closed.through() ? json.put("already", closed.standing()) : json;
  }

  private List<Integer> streams(JsonNode names) {
    if (names.isMissingNode() || names.isNull()) {
      return Depot.ALL_STREAMS;
    }
    if (!names.isArray() || names.isEmpty() || !names.valueStream().allMatch(JsonNode::isString)) {
      throw new Problem(400, "`streams` must list streams by name. Leave it out to close all.");
    }
    return names
        .valueStream()
        .map(name -> stream(name.stringValue(), 400))
        .distinct()
        .sorted()
        .toList();
  }

  String depot() {
    return depot;
  }

  void audit(Exchange exchange) {
    pageTurns.join(exchange);
    withStream(
        exchange, stream -> page(new Session<>(exchange, supervisor), stream, Optional.empty()));
  }

  private void page(Session<Depot> session, int stream, Optional<byte[]> from) {
    // A page has a whole entry of the log, which may be as large as a request.
    pageTurns.take(session.exchange(), () -> read(session, stream, from));
  }

  private void read(Session<Depot> session, int stream, Optional<byte[]> from) {
    boolean current =
        ReferenceCalls.asksForCurrentRows(session.exchange(), schemas.get(), depot, stream);
    session.<Optional<Depot.Page>>await(
        (machines, done) -> {
          if (current) {
            machines.role().currentRows(stream, from, done);
          } else {
            machines.role().facts(stream, from, done);
          }
        },
        page -> {
          pageTurns.end(session.exchange());
          if (page.isEmpty()) {
            throw Problem.unavailable("it cannot be sure that it has every acknowledged fact");
          }
          session.exchange().holdForReply(Entries.weight(page.get().rows()));
          if (from.isEmpty()) {
            session.exchange().beginStream("application/x-ndjson");
          }
          send(session, stream, page.get());
        });
  }

  // The next page is read only when the socket has taken this one.
  private void send(Session<Depot> session, int stream, Depot.Page page) {
    Exchange exchange = session.exchange();
    Schema schema = schemas.get();
    Relation relation = schema.streams().get(stream);
    var added = new AddedColumns(schema.layout(relation));
    Optional<byte[]> next = page.next();
    LongText.append(
        exchange,
        text -> page.rows().forEach(row -> text.row(relation, added.whole(row)).raw("\n")),
        () -> {
          exchange.holdForReply(0);
          if (next.isEmpty()) {
            exchange.end();
          } else {
            page(session, stream, next);
          }
        });
  }

  int stream(String name, int status) {
    Schema schema = schemas.get();
    int number = schema.streamNumber(name);
    if (number < 0) {
      String known =
          schema.streams().stream().map(Relation::name).collect(Collectors.joining(", "));
      throw new Problem(status, "There is no stream `" + name + "`. The schema has " + known + ".");
    }
    return number;
  }

  static Problem problem(Depot.Reply reply) {
    return switch (reply) {
      case Depot.Refused(var reason) -> new Problem(400, "Nothing was done: " + reason + ".");
      case Depot.BehindSource _ ->
          new Problem(
              412,
              "The depot lacks offsets that the call relies on, as it does after a restore, or has one of those in `before`. Nothing was done. Read again from those that GET /v1/sources gives.");
      case Depot.Overloaded _ -> Problem.overloaded();
      case Depot.Unavailable(var reason) ->
          new Problem(
              503,
              "It may or may not have taken effect: "
                  + reason
                  + ". Send it again, to either member.");
      case Depot.Acked _,
          Depot.Late _,
          Depot.Conflict _,
          Depot.Expired _,
          Depot.FarAhead _,
          Depot.Closed _,
          Depot.Sources _,
          Depot.SnapshotReply _,
          Depot.ClosedAheadReply _,
          Depot.ClockState _ ->
          throw new IllegalStateException("the reply to another call: " + reply);
    };
  }
}
