package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookup.LookupPlanner;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.server.CompilingExaminer;
import dev.tallymark.server.QuestionCompiler;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives each call of {@code ask} and {@code why} a virtual thread, which mostly waits. It bounds
 * how many there are, and ends each when its caller goes away.
 */
final class QuestionThreads {
  private static final int MAX_OPEN = 256;

  /** Analysts may share a token, so this is generous. It still leaves room for others. */
  private static final int MAX_OPEN_PER_AUTHOR = 192;

  /** For each question, so that a short answer is never refused. */
  private static final long UNCOUNTED_BYTES =
      Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 16 / MAX_OPEN);

  private final Genesis genesis;
  private final QuestionCompiler compiler;
  private final LookupPlanner lookupPlanner = new LookupPlanner();
  private final InferenceNotes notes = new InferenceNotes();
  private final Map<String, Integer> openByAuthor = new HashMap<>();
  private final PlanRoom planRoom = new PlanRoom(Runtime.getRuntime().maxMemory());
  private final Map<Steps, Question> proposed = new HashMap<>();
  private final RuleRoom ruleRoom = new RuleRoom(Runtime.getRuntime().maxMemory());
  private int open;

  QuestionThreads(Genesis genesis) {
    this.genesis = genesis;
    compiler = new QuestionCompiler(genesis);
  }

  /** On the loop. {@code failed} is called there too, with what the steps threw. */
  void start(Session<Tally> session, Consumer<Steps> steps, Consumer<Problem> failed) {
    Exchange exchange = session.exchange();
    String author = exchange.bearer().name();
    if (open >= MAX_OPEN || openByAuthor.getOrDefault(author, 0) >= MAX_OPEN_PER_AUTHOR) {
      throw new Problem(
          429,
          "This node runs %d questions at once, and %d for one person. Ask again shortly."
              .formatted(MAX_OPEN, MAX_OPEN_PER_AUTHOR));
    }
    open++;
    openByAuthor.merge(author, 1, Integer::sum);
    var caller = new Steps(session, author, failed);
    Thread thread =
        Thread.ofVirtual().name("asking").start(() -> run(exchange, caller, steps, failed));
    exchange.whenFinished(
        () -> {
          open--;
          openByAuthor.computeIfPresent(author, (_, count) -> count == 1 ? null : count - 1);
          caller.gone = true;
          caller.releasePlan();
          thread.interrupt();
        });
  }

  private void run(
      Exchange exchange, Steps caller, Consumer<Steps> steps, Consumer<Problem> failed) {
    try {
      steps.accept(caller);
    } catch (CancellationException _) {
      // Nobody is left to tell.
    } catch (QuestionFailed e) {
      exchange.later(() -> failed.accept(problemOf(e)));
    } catch (Problem problem) {
      exchange.later(() -> failed.accept(problem));
    } catch (RuntimeException | Error bug) {
      exchange.later(
          () -> {
            throw new IllegalStateException(bug);
          });
    } finally {
      ruleRoom.release(caller);
    }
  }

  private static Problem problemOf(QuestionFailed failed) {
    String detail = String.valueOf(failed.getMessage());
    return switch (failed.kind()) {
      case UNAVAILABLE -> new Problem(503, detail);
      case REFUSED, EXPIRED ->
          new Problem(422, detail)
              .with("diagnostics", CompilingExaminer.json(failed.diagnostics()));
    };
  }

  /** One call's way to the node, from its own thread. */
  final class Steps implements Caller {
    private final Session<Tally> session;
    private final QuestionCompiler.Client client;
    private final Consumer<Problem> failed;

    /** A question is held to the caps again with each batch, but its tests count once. */
    private final Set<List<Object>> noted = new HashSet<>();

    private volatile boolean gone;

    private long answerBytes;

    private Steps(Session<Tally> session, String author, Consumer<Problem> failed) {
      this.failed = failed;
      this.session = session;
      client = new QuestionCompiler.Client(author, () -> gone);
    }

    @Override
    public String author() {
      return client.name();
    }

    @Override
    public Genesis genesis() {
      return genesis;
    }

    @Override
    public LookupPlanner lookupPlanner() {
      return lookupPlanner;
    }

    @Override
    public <T> T await(Call<T> call) {
      return onLoop(
          done ->
              session.<T>await(
                  (machines, reply) ->
                      call.make(
                          new Node(machines.role(), machines.catalog(), session::whenFinished),
                          result -> {
                            if (result instanceof Question opened && !gone) {
                              proposed.put(this, opened);
                            }
                            if (!(result instanceof Question.Batch batch) || holds(batch)) {
                              reply.accept(result);
                            }
                          }),
                  done));
    }

    private boolean holdPlan(Fleet fleet, StoredPlan plan) {
      // Once the catalog has a question, its plan is counted there.
      for (var one : List.copyOf(proposed.keySet())) {
        if (requireNonNull(proposed.get(one)).program().isPresent()) {
          one.releasePlan();
        }
      }
      releasePlan();
      return !gone && planRoom.holdForQuestion(this, fleet, author(), plan);
    }

    private void releasePlan() {
      proposed.remove(this);
      planRoom.release(this);
    }

    /**
     * Counts answers as soon as they have been read, before the next question reads its own. If
     * there is no room, the call fails.
     */
    private boolean holds(Question.Batch batch) {
      Exchange exchange = session.exchange();
      answerBytes += batch.answers().stream().mapToLong(Events::heapBytes).sum();
      try {
        exchange.holdForReply(Math.max(0, answerBytes - UNCOUNTED_BYTES));
        return true;
      } catch (Problem noRoom) {
        exchange.later(() -> failed.accept(noRoom));
        return false;
      }
    }

    @Override
    public void charge(Guesses guesses) {
      this.<Boolean>onLoop(
          done -> {
            try {
              if (noted.add(List.of(guesses.atBlinded(), guesses.blindedTests()))) {
                GuessGate.pass(session, notes, QuestionName.ASK, guesses, () -> done.accept(true));
              } else {
                GuessGate.charge(session, QuestionName.ASK, guesses, () -> done.accept(true));
              }
            } catch (Problem refused) {
              failed.accept(refused);
            }
          });
    }

    /** The answers so far are no longer kept. */
    void releaseAnswers() {
      session
          .exchange()
          .later(
              () -> {
                answerBytes = 0;
                session.exchange().holdForReply(0);
              });
    }

    /** Throws if the caller has gone. */
    void requirePresent() {
      if (gone) {
        throw new CancellationException();
      }
    }

    /** Runs a step of the handler, and waits until that calls back. */
    <T> T onLoop(Consumer<Consumer<T>> step) {
      var reply = new CompletableFuture<T>();
      session.exchange().later(() -> step.accept(reply::complete));
      try {
        if (!gone) {
          return reply.get();
        }
      } catch (InterruptedException | ExecutionException _) {
        // The caller has gone.
      }
      throw new CancellationException();
    }

    @Override
    public <T> T compute(Source source, Supplier<Result<T>> passes) {
      T result = compiler.compute(client, source, passes);
      if (result instanceof Analysis analysis
          && !ruleRoom.hold(this, author(), analysis.program())) {
        throw new QuestionFailed(
            QuestionFailed.Kind.UNAVAILABLE,
            "The rules of the questions under way leave no room for this one's. Ask again later.");
      }
      return result;
    }

    @Override
    public Accepted accept(
        Source source,
        Optional<LocalWork> localWork,
        Function<Layout, Result<QuestionPlan>> planner) {
      FleetProfile fleet =
          await((node, done) -> done.accept(node.tally().profile(Priority.BACKGROUND)));
      Accepted accepted =
          compiler.accept(client, source, localWork, fleet, fleet().generation(), planner);
      StoredPlan plan = accepted.compiled().plan();
      if (!this.<Boolean>onLoop(
          done ->
              done.accept(holdPlan(session.ask(machines -> machines.catalog().current()), plan)))) {
        throw new QuestionFailed(
            QuestionFailed.Kind.UNAVAILABLE,
            "The plans of the questions under way leave no room for this one's. Ask again later.");
      }
      return accepted;
    }
  }
}
