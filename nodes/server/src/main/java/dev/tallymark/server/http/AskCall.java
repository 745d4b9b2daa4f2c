package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code POST /v1/ask}: a program's answers over history, one on each line. */
final class AskCall {
  private static final long MAX_MINUTES = 30;

  /** A question that fails sooner than this still gets a status that says so. */
  private static final long HEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** To count its waiting rows may take this long, or as long as the question itself took. */
  private static final long COUNT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;
  private final QuestionThreads threads;

  AskCall(Supervisor<Tally> supervisor, Bodies bodies, QuestionThreads threads) {
    this.supervisor = supervisor;
    this.bodies = bodies;
    this.threads = threads;
  }

  void post(Exchange exchange) {
    Optional<StartPoint> start = StartJson.ofQuery(exchange);
    Optional<String> asOf = exchange.query("as_of");
    if (asOf.isPresent() && exchange.query("through").isPresent()) {
      throw new Problem(400, "Give `as_of` or `through`, but not both.");
    }
    OptionalLong through =
        asOf.filter("closed"::equals).isPresent()
            ? OptionalLong.empty()
            : end(exchange, asOf.isPresent() ? "as_of" : "through");
    // With `schema_of`, the text means what it does in that running program. It is off because an
    // ordinary question should see the newest columns. Turn it on to compare a running program with
    // its replacement. The gain was not measured. See
    // journal/bugs/compare-missed-what-an-added-column-changes.md.
    Optional<String> schemaOf = exchange.query("schema_of");
    var options =
        new Ask.Options(
            schemaOf,
            exchange.query("about"),
            ProgramCalls.localWork(exchange),
            asOf.isPresent(),
            VersionCalls.flag(exchange, "partial", false));
    boolean verbose = exchange.query("progress").filter("true"::equals).isPresent();
    boolean countsWaiting = VersionCalls.flag(exchange, "waiting", true);
    bodies.whole(
        exchange,
        ProgramCalls.MAX_SOURCE_BYTES,
        bytes -> {
          var written = new Source("question.dl", ProgramCalls.decode(bytes));
          Session<Tally> session = ProgramCalls.managing(exchange, supervisor);

          Linking.linkQuestion(
              session,
              written,
              options,
              source ->
                  threads.start(
                      session,
                      steps ->
                          new Reply(
                                  exchange,
                                  steps,
                                  start(steps, source, start, through, options),
                                  verbose,
                                  countsWaiting)
                              .send(source),
                      problem -> fail(exchange, problem)));
          exchange.deadline(
              TimeUnit.MINUTES.toMillis(MAX_MINUTES),
              () ->
                  fail(
                      exchange,
                      new Problem(
                          408,
                          "A question may take %d minutes. Give a later `start`, or a `through` that every depot has closed."
                              .formatted(MAX_MINUTES))));
        });
  }

  private static Ask start(
      QuestionThreads.Steps steps,
      Source source,
      Optional<StartPoint> start,
      OptionalLong through,
      Ask.Options options) {
    try {
      return new Ask(steps, source, start, through, options);
    } catch (QuestionFailed failed) {
      if (failed.kind() != QuestionFailed.Kind.EXPIRED) {
        throw failed;
      }
      String detail =
          failed.getMessage()
              + " Give a later `start`, bound its rules in time, or give a `since` after the expired"
              + " facts. That hides all earlier facts, so answers may differ.";
      Retention retention = steps.fleet().retention();
      boolean hasExpired = retention.expiredThrough() != Time.NEVER;
      throw new Problem(422, detail)
          .with(
              hasExpired ? "expired_through" : "purged_through", retention.goneThrough(!hasExpired))
          .with(
              "diagnostics",
              List.of(Json.object().put("severity", "error").put("message", detail)));
    }
  }

  private static OptionalLong end(Exchange exchange, String parameter) {
    OptionalLong time = Times.parameter(exchange, parameter);
    return time.orElse(0) == Time.FOR_EVER ? time : StartJson.time(exchange, parameter);
  }

  /** Once the status has been sent, the last line says what went wrong, in place of "done". */
  private static void fail(Exchange exchange, Problem problem) {
    if (!exchange.response().headWritten()) {
      throw problem;
    }
    if (exchange.isMidLine()) {
      // Broken off, the stream cannot pass for a whole one.
      throw problem;
    }
    exchange.response().write(Json.object().set("error", problem.body()) + "\n");
    exchange.end();
  }

  /** Writes on the question's thread, and reads no more answers than the socket takes. */
  private record Reply(
      Exchange exchange,
      QuestionThreads.Steps steps,
      Ask ask,
      boolean verbose,
      boolean countsWaiting) {
    void send(Source linked) {
      long startedAt = System.nanoTime();
      var progress = new Progress();
      long count = 0;
      if (!ask.guesses().isEmpty()) {
        exchange.later(() -> exchange.remarks().set("guesses", Json.tree(ask.guesses())));
      }
      if (verbose) {
        writeLine(Json.object().set("question", AskJson.question(ask, linked)));
      }
      while (true) {
        Question.Batch batch = ask.next();
        count += batch.answers().size();
        long now = System.nanoTime();
        if (!batch.answers().isEmpty() || now - startedAt > HEAD_NANOS) {
          write(
              text ->
                  Events.lines(
                      text,
                      steps.genesis().schema(),
                      new Events.Scope(ask.covered().since().orElse(0), ask.asOf()),
                      batch.answers()));
          steps.releaseAnswers();
        }
        if (batch.state() instanceof Question.Complete complete) {
          long answers = count;
          long countEndsAt = now + Math.max(COUNT_NANOS, now - startedAt);
          finish(
              complete,
              () -> {
                progress.tell(() -> AskJson.progress(ask.through(), answers, Optional.empty()));
                return System.nanoTime() - countEndsAt < 0;
              });
          return;
        }
        if (batch.state() instanceof Question.Running(long through)) {
          long answers = count;
          progress.tell(() -> AskJson.progress(through, answers, ask.usage()));
        }
      }
    }

    /** A client takes a node that says nothing for lost. */
    private final class Progress {
      private long toldAt = System.nanoTime();

      void tell(Supplier<ObjectNode> progress) {
        if (verbose && System.nanoTime() - toldAt > PROGRESS_NANOS) {
          writeLine(Json.object().set("progress", progress.get()));
          toldAt = System.nanoTime();
        }
      }
    }

    private void finish(Question.Complete complete, BooleanSupplier mayCountOn) {
      ObjectNode last = Json.object().put("done", ask.unreached().isEmpty());
      if (!ask.unreached().isEmpty()) {
        last.set("unreached", Json.tree(ask.unreached()));
      } else if (countsWaiting) {
        AskJson.putCount(last, "waiting", ask.countWaitingRows(mayCountOn));
      }
      last.setAll(AskJson.caveats(ask, verbose));
      if (!complete.writtenOff().isEmpty()) {
        last.set("written_off", Json.tree(complete.writtenOff()));
      }
      exchange.later(
          () -> {
            begin();
            exchange.response().write(last + "\n");
            exchange.end();
          });
    }

    private void writeLine(JsonNode line) {
      write(text -> text.tree(line).raw("\n"));
    }

    private void write(Consumer<JsonText> text) {
      steps.requirePresent();
      new LongText(exchange, this::begin).writeAll(text);
    }

    private void begin() {
      exchange.requireAccess();
      if (!exchange.response().headWritten()) {
        exchange.response().putHeader("X-Accel-Buffering", "no");
        header("Tallymark-Start", ask.covered().start());
        header("Tallymark-Since", ask.covered().firstFact());
        header("Tallymark-Through", ask.through());
        if (!ask.warnings().isEmpty()) {
          header("Tallymark-Warnings", ask.warnings().size());
        }
        exchange.beginStream("application/x-ndjson");
      }
    }

    private void header(String name, long time) {
      if (time != Time.NEVER) {
        exchange.response().putHeader(name, Long.toString(time));
      }
    }
  }
}
