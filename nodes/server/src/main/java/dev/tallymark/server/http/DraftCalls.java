package dev.tallymark.server.http;

import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Invariant;
import dev.tallymark.server.CompileGuard;
import dev.tallymark.server.FairExecutor;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * Analyses and trials of drafts. Each kind has one thread, so that analysts at their keyboards take
 * two cores at most, and never keep a deployment waiting.
 */
final class DraftCalls {
  private static final int MAX_TRIAL_BYTES = 1 << 20;

  private final Genesis genesis;
  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;
  private final FairExecutor analyses = new FairExecutor("analyses", 1, 32);
  private final FairExecutor trials = new FairExecutor("trials", 1, 4);

  DraftCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies) {
    this.supervisor = supervisor;
    this.genesis = genesis;
    this.bodies = bodies;
  }

  void analysis(Exchange exchange) {
    withBody(
        exchange,
        ProgramCalls.MAX_SOURCE_BYTES,
        bytes -> {
          Source linked = link(exchange, ProgramCalls.decode(bytes));
          reply(exchange, analyses, poll -> new Drafts(genesis).analysis(linked, poll).toString());
        });
  }

  void trial(Exchange exchange) {
    TimeRule times = exchange.timeRule();
    withBody(
        exchange,
        MAX_TRIAL_BYTES,
        bytes -> {
          JsonNode request = Bodies.parseObject(bytes);
          Source linked = link(exchange, Drafts.sourceOf(request));
          reply(exchange, trials, poll -> new Drafts(genesis).trial(linked, request, times, poll));
        });
  }

  /**
   * Does some other work of the compiler's, and goes on with its result on the call's own thread.
   */
  <T> void analyze(Exchange exchange, Function<Runnable, T> work, Consumer<T> then) {
    start(exchange, analyses, work)
        .onComplete(
            done ->
                exchange.later(
                    () -> {
                      if (done.cause() instanceof Problem problem) {
                        throw problem;
                      }
                      if (done.failed()) {
                        throw new IllegalStateException(done.cause());
                      }
                      done.result().ifPresent(then);
                    }));
  }

  /** The schema, a table or a module may have just changed at another node. */
  private void withBody(Exchange exchange, int limit, Consumer<byte[]> then) {
    bodies.whole(
        exchange,
        limit,
        bytes ->
            ProgramCalls.current(new Session<>(exchange, supervisor), () -> then.accept(bytes)));
  }

  private Source link(Exchange exchange, String draft) {
    return Linking.link(new Session<>(exchange, supervisor), new Source("draft.dl", draft));
  }

  private static void reply(
      Exchange exchange, FairExecutor thread, Function<Runnable, String> json) {
    exchange.reply(
        "application/json",
        start(exchange, thread, poll -> Buffer.buffer(json.apply(poll) + "\n"))
            .map(body -> body.orElseGet(Buffer::buffer)));
  }

  /** The result is empty if the caller has left. */
  private static <T> Future<Optional<T>> start(
      Exchange exchange, FairExecutor thread, Function<Runnable, T> work) {
    // An editor drops a request as soon as there is a newer text.
    var dropped = new AtomicBoolean();
    exchange.whenFinished(() -> dropped.set(true));
    Promise<Optional<T>> result = Promise.promise();
    try {
      thread.execute(
          exchange.bearer().name(),
          () -> {
            try {
              var guard = new CompileGuard(dropped::get);
              guard.run();
              result.complete(Optional.of(work.apply(guard)));
            } catch (CancellationException _) {
              result.complete(Optional.empty());
            } catch (RuntimeException | StackOverflowError | Invariant.Broken failure) {
              result.fail(failure);
            }
          });
    } catch (RejectedExecutionException _) {
      throw Problem.overloaded();
    }
    return result.future();
  }
}
