package dev.tallymark.server;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.KeptKeys;
import dev.tallymark.analyzer.NewRules;
import dev.tallymark.analyzer.explain.PlanSummary;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.node.estimate.CostConstants;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.Estimator;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.Footprint;
import dev.tallymark.node.estimate.LocalWorkChoice;
import dev.tallymark.node.estimate.Reservations;
import dev.tallymark.node.estimate.StoredRows;
import dev.tallymark.node.estimate.TallyRoom;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.RunLayouts;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import dev.tallymark.server.http.Examiner;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes the plan that every node will run, before the catalog hears of the program. A program that
 * breaks the compiler breaks only its own request.
 */
public final class CompilingExaminer implements Examiner {
  private static final Logger LOG = LoggerFactory.getLogger(CompilingExaminer.class);

  /** A quarter of the cores, if the heap has room for so many of the largest programs at once. */
  private static final int THREADS =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() / 4,
              Runtime.getRuntime().maxMemory() >> 30),
          2,
          8);

  private static final int MAX_WAITING = 1_024;

  // Shares of the budgets for planning and for starting.
  private static final int SMALL_PERCENT = 50;
  private static final int DRAFT_PERCENT = 100;
  private static final int STARTED_PERCENT = 300;

  /** What a new program is planned for. */
  private record Target(Generation generation, long keptMillis) {}

  private final Genesis genesis;

  /** The runs of one program may see different revisions of the schema. */
  private final Genesis allRevisions;

  private final IntFunction<Schema> revisions;

  /** The run that its plans go on from, if any. */
  private final Optional<Deployment> earlierRun;

  /**
   * Whether it judges rules that the fleet has accepted before, and spares them {@link NewRules}.
   */
  private final boolean deployed;

  private final Target target;
  private final FairExecutor threads;
  private final Reservations reservations;
  private final StoredRows storedRows;

  CompilingExaminer(Genesis genesis) {
    this(
        genesis,
        genesis,
        Optional.empty(),
        false,
        new Target(Generation.FOUNDING, Time.FOR_EVER),
        new FairExecutor("compile", THREADS, MAX_WAITING),
        new Reservations(CostConstants.DEFAULT, () -> System.nanoTime() / 1_000_000),
        new StoredRows());
  }

  private CompilingExaminer(
      Genesis genesis,
      Genesis allRevisions,
      Optional<Deployment> earlierRun,
      boolean deployed,
      Target target,
      FairExecutor threads,
      Reservations reservations,
      StoredRows storedRows) {
    this.storedRows = storedRows;
    this.allRevisions = allRevisions;
    revisions = revisionsOf(allRevisions);
    this.earlierRun = earlierRun;
    this.deployed = deployed;
    this.target = target;
    this.reservations = reservations;
    this.genesis = genesis;
    this.threads = threads;
  }

  @Override
  public CompilingExaminer atRevision(int schemaRevision) {
    return new CompilingExaminer(
        genesis.atRevision(schemaRevision),
        allRevisions,
        earlierRun,
        true,
        target,
        threads,
        reservations,
        storedRows);
  }

  @Override
  public CompilingExaminer following(Deployment run) {
    return new CompilingExaminer(
        allRevisions.atRevision(run.schemaRevision()),
        allRevisions,
        Optional.of(run),
        true,
        target,
        threads,
        reservations,
        storedRows);
  }

  @Override
  public CompilingExaminer in(Generation other) {
    return planningFor(new Target(other, target.keptMillis));
  }

  @Override
  public CompilingExaminer under(Retention retention) {
    return planningFor(new Target(target.generation, retention.keptMillis()));
  }

  private CompilingExaminer planningFor(Target other) {
    return new CompilingExaminer(
        genesis, allRevisions, earlierRun, deployed, other, threads, reservations, storedRows);
  }

  private static IntFunction<Schema> revisionsOf(Genesis genesis) {
    return revision -> genesis.atRevision(revision).schema();
  }

  @Override
  public void settled(String program, long version) {
    reservations.settle(program, version);
  }

  @Override
  public void examine(
      String caller,
      Source source,
      StartPoint startPoint,
      Optional<LocalWork> localWork,
      FleetProfile fleet,
      BooleanSupplier abandoned,
      Consumer<Verdict> done) {
    Genesis now = genesis.atRevision(genesis.schema().revision());
    var steady =
        new CompilingExaminer(
            now, allRevisions, earlierRun, deployed, target, threads, reservations, storedRows);
    try {
      threads.execute(
          caller,
          () -> done.accept(steady.verdict(source, startPoint, localWork, fleet, abandoned)));
    } catch (RejectedExecutionException _) {
      done.accept(new Busy());
    }
  }

  @Override
  public void describe(String caller, List<Deployment> runs, Consumer<Optional<ObjectNode>> done) {
    try {
      threads.execute(caller, () -> done.accept(Optional.of(describe(runs))));
    } catch (RejectedExecutionException _) {
      done.accept(Optional.empty());
    }
  }

  /** A plan that this build cannot read is about to give way to the one that it would make. */
  private ObjectNode describe(List<Deployment> runs) {
    try {
      List<Plan> plans =
          runs.stream()
              .flatMap(
                  run ->
                      run
                          .options()
                          .plan()
                          .flatMap(plan -> plan.decode(revisions.apply(run.schemaRevision())))
                          .stream())
              .toList();
      return plans.isEmpty() ? Json.object() : (ObjectNode) Json.tree(PlanSummary.of(plans));
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the plans of {} could not be described", runs.getFirst().name(), bug);
      return Json.object();
    }
  }

  private Verdict verdict(
      Source source,
      StartPoint startPoint,
      Optional<LocalWork> asked,
      FleetProfile fleet,
      BooleanSupplier abandoned) {
    if (abandoned.getAsBoolean()) {
      return new Busy();
    }
    try {
      var guard = new CompileGuard(abandoned);
      var verdicts = new EnumMap<LocalWork, Verdict>(LocalWork.class);
      Function<LocalWork, Verdict> planner =
          where ->
              verdicts.computeIfAbsent(where, _ -> plan(source, startPoint, where, fleet, guard));
      Verdict best =
          planner.apply(
              asked.orElseGet(
                  () ->
                      LocalWorkChoice.choose(
                          fleet, storedRows.in(fleet), planner.andThen(this::option))));
      return best instanceof Accepted accepted ? besideOthers(accepted, fleet) : best;
    } catch (CancellationException _) {
      return new Busy();
    }
  }

  private Optional<LocalWorkChoice.Option> option(Verdict verdict) {
    return verdict instanceof Accepted accepted
        ? accepted
            .compiled()
            .plan()
            .decode(genesis.schema())
            .map(plan -> new LocalWorkChoice.Option(plan, accepted.compiled(), accepted.estimate()))
        : Optional.empty();
  }

  private Accepted besideOthers(Accepted accepted, FleetProfile fleet) {
    Estimate alone = accepted.estimate();
    return alone.refusal().isPresent()
        ? accepted
        : reservations
            .refusal(alone.footprint(), fleet, deployed -> footprintOf(deployed, fleet))
            .map(reason -> accepted.with(alone.refused(reason)))
            .orElse(accepted);
  }

  private static Footprint footprintOf(Planned deployed, FleetProfile fleet) {
    Deployment program = deployed.program();
    var source = new Source(program.name(), program.source());
    return program
        .options()
        .lookBack()
        .map(
            lookBack ->
                estimate(deployed.genesis(), source, deployed.plan(), lookBack, fleet, () -> {}))
        .map(Estimate::footprint)
        .orElse(Footprint.NONE);
  }

  private Verdict plan(
      Source source,
      StartPoint startPoint,
      LocalWork localWork,
      FleetProfile fleet,
      Runnable poll) {
    Layout.Fleet layout =
        earlierRun
            .map(run -> RunLayouts.again(run, allRevisions, localWork))
            .orElseGet(
                () ->
                    new Layout.Fleet(target.generation.shards(genesis), localWork)
                        .keeping(target.keptMillis));
    Verdict verdict = verdict(compile(genesis, source, startPoint, layout, poll));
    if (!deployed && verdict instanceof Accepted planned) {
      verdict = verdict(planned.asNew().then(it -> Result.of(it, keptKeys(it, layout, fleet))));
    }
    return verdict instanceof Accepted accepted && !fleet.depots().isEmpty()
        ? accepted.with(estimate(source, accepted.compiled(), fleet, poll))
        : verdict;
  }

  /** Only a program that runs already may show that a column has the keys of a reference. */
  private List<Diagnostic> keptKeys(Accepted accepted, Layout layout, FleetProfile fleet) {
    if (layout.keptMillis() == Time.FOR_EVER
        || genesis.schema().references().isEmpty()
        || !(fleet.room().orElse(null) instanceof TallyRoom room)) {
      return List.of();
    }
    Stream<Plan> readers =
        room.fleet()
            .runs()
            .filter(run -> run.firstRead() != Time.FOR_EVER && !QuestionName.isQuestion(run.name()))
            .map(run -> room.plans().apply(run).plan());
    Plan plan = accepted.compiled().plan().decode(genesis.schema()).orElseThrow();
    return KeptKeys.beside(plan, readers).stream().toList();
  }

  private Estimate estimate(
      Source source, CompiledProgram compiled, FleetProfile fleet, Runnable poll) {
    Plan plan = compiled.plan().decode(genesis.schema()).orElseThrow();
    return estimate(genesis, source, plan, compiled.lookBack(), fleet, poll);
  }

  private static Estimate estimate(
      Genesis genesis,
      Source source,
      Plan plan,
      LookBack lookBack,
      FleetProfile fleet,
      Runnable poll) {
    return orRefusal(
        source,
        poll,
        () -> Estimator.estimate(genesis, fleet, CostConstants.DEFAULT, plan, lookBack));
  }

  /** A cost that is unknown does not fit, unless the admin forces it. */
  static Estimate orRefusal(Source source, Runnable poll, Supplier<Estimate> estimate) {
    try {
      return new CompileBudget(CompileBudget.STEPS, poll)
          .limit(source, () -> Result.of(estimate.get(), List.of()))
          .value()
          .orElseGet(
              () ->
                  Estimate.NOTHING.refused(
                      "its rules are too intricate for their cost to be estimated"));
    } catch (CancellationException cancelled) {
      throw cancelled;
    } catch (RuntimeException | StackOverflowError bug) {
      LOG.error("the estimate failed for {}", source.name(), bug);
      return Estimate.NOTHING.refused(
          "its cost could not be estimated, which is a defect in Tallymark");
    }
  }

  /**
   * Refuses what the fleet would. It must be called on a thread with a small stack.
   *
   * @param poll may throw a {@link CancellationException}, which is passed on
   */
  public static Result<Accepted> compile(
      Genesis genesis, Source source, StartPoint startPoint, Runnable poll) {
    return compile(
        genesis, source, startPoint, new Layout.Fleet(genesis.fleet().shards().size()), poll);
  }

  private static Result<Accepted> compile(
      Genesis genesis, Source source, StartPoint startPoint, Layout.Fleet layout, Runnable poll) {
    try {
      Result<Accepted> result = acceptAsItsDraft(genesis, source, startPoint, layout, poll);
      // Rules that settle a minimum sooner can take more planning, or more rows off site.
      return result.value().isEmpty()
              && !layout.awaitsBounds()
              && maySettleMinimaSooner(genesis.schema(), source, poll)
          ? acceptAsItsDraft(genesis, source, startPoint, layout.awaitingBounds(), poll)
          : result;
    } catch (CancellationException cancelled) {
      throw cancelled;
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", source.name(), bug);
      var diagnostic =
          Diagnostic.error(
                  "compiler-failed", "the compiler failed on this program", Span.NOWHERE, "")
              .help(
                  "this is a defect in Tallymark, and the node's log has the details; simpler rules may pass");
      return Result.refused(List.of(diagnostic));
    }
  }

  /**
   * A start point makes a program costlier to plan, but must not undo the verdict on its draft,
   * which has none. So a program that is anywhere near the limits is judged as a draft first.
   */
  private static Result<Accepted> acceptAsItsDraft(
      Genesis genesis, Source source, StartPoint startPoint, Layout.Fleet layout, Runnable poll) {
    if (startPoint.equals(StartPoint.BEGINNING)) {
      return acceptWithin(DRAFT_PERCENT, genesis, source, startPoint, layout, poll);
    }
    Result<Accepted> small = acceptWithin(SMALL_PERCENT, genesis, source, startPoint, layout, poll);
    if (!isTooLarge(small)) {
      return small;
    }
    Result<Accepted> draft =
        acceptWithin(DRAFT_PERCENT, genesis, source, StartPoint.BEGINNING, layout, poll);
    return draft.value().isEmpty()
        ? draft
        : acceptWithin(percentFor(startPoint), genesis, source, startPoint, layout, poll);
  }

  private static boolean maySettleMinimaSooner(Schema schema, Source source, Runnable poll) {
    if (!source.text().contains("min")) {
      return false;
    }
    Result<Analysis> analysis =
        new CompileBudget(CompileBudget.STEPS, poll)
            .limit(source, () -> Language.check(schema, source).then(Analyzer::analyze));
    return isTooLarge(analysis) || analysis.value().filter(Analysis::earlyMinima).isPresent();
  }

  private static boolean isTooLarge(Result<?> result) {
    return result.diagnostics().stream().anyMatch(found -> found.code().equals("too-large"));
  }

  /** The run of a version is resumed with the budget that its replacement had. */
  private static int percentFor(StartPoint startPoint) {
    return startPoint.scope().equals(RunScope.WHOLE)
        ? STARTED_PERCENT
        : (int) (100 * CompiledProgram.stepsFor(startPoint) / CompileBudget.STEPS);
  }

  private static Result<Accepted> acceptWithin(
      int percent,
      Genesis genesis,
      Source source,
      StartPoint startPoint,
      Layout.Fleet layout,
      Runnable poll) {
    var startup =
        new StartupCost(
            genesis, source, new CompileBudget(StartupCost.STEPS / 100 * percent, poll));
    return new CompileBudget(CompileBudget.STEPS / 100 * percent, poll)
        .limit(source, () -> accept(genesis, source, startPoint, layout, startup));
  }

  private static Result<Accepted> accept(
      Genesis genesis,
      Source source,
      StartPoint startPoint,
      Layout.Fleet layout,
      StartupCost startup) {
    Result<Program> checked = Language.check(genesis.schema(), source);
    List<Diagnostic> inputs = checked.value().map(CompilingExaminer::inputs).orElse(List.of());
    if (!inputs.isEmpty()) {
      return Result.refused(inputs);
    }
    return Compiler.compileAndExplain(checked, layout, startPoint)
        .then(
            both ->
                CompiledProgram.of(source, both.plan(), both.lookBack())
                    .then(
                        compiled ->
                            guessesOf(source, checked.orElseThrow())
                                .then(
                                    guesses ->
                                        accept(
                                            checked.orElseThrow(),
                                            both,
                                            compiled,
                                            layout,
                                            guesses,
                                            startup))));
  }

  /** With a budget of its own, since it is no part of planning. */
  private static Result<Guesses> guessesOf(Source source, Program program) {
    return new CompileBudget().limit(source, () -> Result.of(Guesses.of(program), List.of()));
  }

  private static Result<Accepted> accept(
      Program written,
      Compiler.Explained both,
      CompiledProgram compiled,
      Layout.Fleet layout,
      Guesses guesses,
      StartupCost startup) {
    var accepted =
        new Accepted(
            (ObjectNode) Json.tree(both.explanation()),
            compiled,
            layout.localWork(),
            Estimate.NOTHING,
            guesses,
            both.plan().outputs(),
            NewRules.refusals(written, both, layout));
    return startup.check(both.plan(), compiled.outline()).then(_ -> Result.of(accepted, List.of()));
  }

  private static List<Diagnostic> inputs(Program program) {
    return program.relations().values().stream()
        .filter(relation -> relation.kind() instanceof Relation.Input)
        .map(
            relation ->
                Diagnostic.error(
                        "input-in-fleet",
                        "`.input` reads a file, which only `eval` can do",
                        relation.span(),
                        "this is an input")
                    .help(
                        "write its tuples as facts in the program, or have it added to the schema as `.static`"))
        .toList();
  }

  private static Verdict verdict(Result<Accepted> result) {
    if (result.value().isPresent()) {
      return result.value().get();
    }
    return new Refused(Diagnostics.render(result.diagnostics()), json(result.diagnostics()));
  }

  public static JsonNode json(List<Diagnostic> diagnostics) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    diagnostics.forEach(diagnostic -> json.add(json(diagnostic)));
    return json;
  }

  private static JsonNode json(Diagnostic diagnostic) {
    ObjectNode json =
        Json.object()
            .put("severity", diagnostic.severity().name().toLowerCase(Locale.ROOT))
            .put("code", diagnostic.code())
            .put("message", diagnostic.message());
    diagnostic.labels().stream().findFirst().ifPresent(first -> place(json, first.span()));
    ArrayNode labels = json.putArray("labels");
    diagnostic
        .labels()
        .forEach(label -> place(labels.addObject().put("text", label.text()), label.span()));
    diagnostic.notes().forEach(json.putArray("notes")::add);
    diagnostic.help().ifPresent(help -> json.put("help", help));
    return json;
  }

  private static void place(ObjectNode json, Span span) {
    json.put("line", Diagnostics.line(span)).put("column", Diagnostics.column(span));
    Diagnostics.module(span)
        .ifPresentOrElse(
            module -> json.put("module", module),
            () -> json.put("start", span.start()).put("end", span.end()));
  }
}
