package dev.tallymark.server;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.CostConstants;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.Estimator;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.KeptRows;
import dev.tallymark.node.estimate.LocalWorkChoice;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Invariant;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles one-off questions within the limits that programs have. It has threads of its own, so
 * that no burst of questions delays a deploy. Its methods wait, and are for a question's thread.
 */
public final class QuestionCompiler {
  private static final Logger LOG = LoggerFactory.getLogger(QuestionCompiler.class);
  private static final int THREADS = 2;
  private static final int MAX_WAITING = 1_024;

  /** A question's bounds make it costlier to plan than its draft, which must not undo a verdict. */
  private static final int TIMES_THE_BUDGET = 3;

  /** Whose work it is, and whether they have gone away. */
  public record Client(String name, BooleanSupplier gone) {}

  private final Genesis genesis;
  private final FairExecutor threads = new FairExecutor("question", THREADS, MAX_WAITING);

  public QuestionCompiler(Genesis genesis) {
    this.genesis = genesis;
  }

  public <T> T compute(Client client, Source source, Supplier<Result<T>> passes) {
    var outcome = new CompletableFuture<Result<T>>();
    threads.execute(client.name, () -> run(client, source, passes, outcome));
    try {
      Result<T> result = outcome.get();
      return result.value().orElseThrow(() -> new QuestionFailed(result.diagnostics()));
    } catch (InterruptedException _) {
      throw new CancellationException();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof QuestionFailed failed) {
        throw failed;
      }
      LOG.error("the compiler failed on a question", e.getCause());
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "The compiler failed on this question. That is a defect in Tallymark, and the node's log has the details.");
    }
  }

  /**
   * It is placed as a program is, but counts on no rows that others keep, since questions soon end.
   *
   * @param localWork empty if the estimates are to choose
   */
  public Caller.Accepted accept(
      Client client,
      Source source,
      Optional<LocalWork> localWork,
      FleetProfile fleet,
      Generation generation,
      Function<Layout, Result<QuestionPlan>> planner) {
    if (localWork.isPresent()) {
      return compute(client, source, () -> accept(source, localWork.get(), generation, planner));
    }
    Caller.Accepted atDepots =
        compute(client, source, () -> accept(source, LocalWork.AT_DEPOTS, generation, planner));
    if (fleet.depots().isEmpty()) {
      return atDepots;
    }
    var plans = new EnumMap<>(Map.of(LocalWork.AT_DEPOTS, atDepots));
    LocalWork best =
        LocalWorkChoice.choose(
            fleet,
            new KeptRows(),
            where -> {
              try {
                Caller.Accepted accepted =
                    plans.computeIfAbsent(
                        where,
                        _ ->
                            compute(
                                client, source, () -> accept(source, where, generation, planner)));
                return Optional.of(
                    new LocalWorkChoice.Option(
                        accepted.plan().compiled().plan(),
                        accepted.compiled(),
                        estimate(client, source, fleet, accepted)));
              } catch (QuestionFailed _) {
                return Optional.empty();
              }
            });
    return plans.getOrDefault(best, atDepots);
  }

  private Estimate estimate(
      Client client, Source source, FleetProfile fleet, Caller.Accepted accepted) {
    Compiler.Compiled compiled = accepted.plan().compiled();
    return compute(
        client,
        source,
        () ->
            Result.of(
                Estimator.estimate(
                    genesisOf(accepted),
                    fleet,
                    CostConstants.DEFAULT,
                    compiled.plan(),
                    compiled.lookBack()),
                List.of()));
  }

  private Result<Caller.Accepted> accept(
      Source source,
      LocalWork localWork,
      Generation generation,
      Function<Layout, Result<QuestionPlan>> planner) {
    return planner
        .apply(new Layout.Fleet(generation.shards(genesis), localWork))
        .then(
            plan ->
                CompiledProgram.of(source, plan.compiled().plan(), plan.compiled().lookBack())
                    .then(
                        made ->
                            checked(
                                source, new Caller.Accepted(plan, made, localWork, generation))));
  }

  private Result<Caller.Accepted> checked(Source source, Caller.Accepted accepted) {
    var budget = new CompileBudget(StartupCost.STEPS * TIMES_THE_BUDGET, () -> {});
    return new StartupCost(genesisOf(accepted), source, budget)
        .check(accepted.plan().compiled().plan(), accepted.compiled().outline())
        .then(_ -> Result.of(accepted, List.of()));
  }

  private Genesis genesisOf(Caller.Accepted accepted) {
    return genesis.atRevision(accepted.compiled().plan().schemaRevision());
  }

  private static <T> void run(
      Client client,
      Source source,
      Supplier<Result<T>> passes,
      CompletableFuture<Result<T>> outcome) {
    try {
      var guard = new CompileGuard(client.gone);
      guard.run();
      outcome.complete(
          new CompileBudget(CompileBudget.STEPS * TIMES_THE_BUDGET, guard).limit(source, passes));
    } catch (RuntimeException | StackOverflowError | Invariant.Broken e) {
      outcome.completeExceptionally(e);
    }
  }
}
