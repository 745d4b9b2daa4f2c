package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Invariant;
import dev.tallymark.server.CompileGuard;
import dev.tallymark.server.FairExecutor;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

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
    bodies.whole(
        exchange,
        ProgramCalls.MAX_SOURCE_BYTES,
        bytes ->
            run(
                exchange,
                analyses,
                poll -> new Drafts(genesis).analysis(ProgramCalls.decode(bytes), poll).toString()));
  }

  void trial(Exchange exchange) {
    bodies.whole(
        exchange,
        MAX_TRIAL_BYTES,
        bytes ->
            run(
                exchange,
                trials,
                poll -> new Drafts(genesis).trial(Bodies.parseObject(bytes), poll)));
  }

  /** The schema or a table may have just changed at another node. */
  private void run(Exchange exchange, FairExecutor thread, Function<Runnable, String> json) {
    ProgramCalls.current(new Session<>(exchange, supervisor), () -> start(exchange, thread, json));
  }

  private static void start(
      Exchange exchange, FairExecutor thread, Function<Runnable, String> json) {
    // An editor drops a request as soon as there is a newer text.
    var dropped = new AtomicBoolean();
    exchange.whenFinished(() -> dropped.set(true));
    Promise<Buffer> reply = Promise.promise();
    try {
      thread.execute(
          exchange.bearer().name(),
          () -> {
            try {
              var guard = new CompileGuard(dropped::get);
              guard.run();
              reply.complete(Buffer.buffer(json.apply(guard) + "\n"));
            } catch (CancellationException _) {
              reply.complete(Buffer.buffer());
            } catch (RuntimeException | StackOverflowError | Invariant.Broken failure) {
              reply.fail(failure);
            }
          });
    } catch (RejectedExecutionException _) {
      throw Problem.overloaded();
    }
    exchange.reply("application/json", reply.future());
  }
}
