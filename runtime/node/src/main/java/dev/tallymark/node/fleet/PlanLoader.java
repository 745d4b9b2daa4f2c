package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanRenaming;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Invariant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the plan that a node must run for a program. All nodes must run the same one, whatever
 * their own planner would make, since they take each other's tuples by a position in it.
 */
final class PlanLoader {
  private static final Logger LOG = LoggerFactory.getLogger(PlanLoader.class);

  private final Deployment program;
  private final Genesis allRevisions;
  private final Genesis genesis;
  private final Source source;

  PlanLoader(Deployment program, Genesis genesis) {
    this.program = program;
    allRevisions = genesis;
    this.genesis = genesis.atRevision(program.schemaRevision());
    source = new Source(program.name(), program.source());
  }

  Planned load() {
    if (program.outline().isEmpty()) {
      return compiledHere();
    }
    Optional<StoredPlan> stored = program.options().plan();
    Optional<Plan> plan = stored.flatMap(one -> one.decode(genesis.schema()));
    Optional<String> fault = EarlierFaults.in(program, genesis.schema());
    if (fault.isEmpty() && plan.isPresent() && stored.orElseThrow().isTrusted()) {
      return runnable(plan.get(), program.outline().get());
    }
    Planned anew =
        fault
            .map(reason -> unusable(reason, Optional.empty(), shardStages(plan)))
            .orElseGet(() -> plannedAgain(plan));
    // Its twins may still hold answers of the old plan, which must not block their lane.
    return plan.map(old -> anew.knowing(runnable(old, program.outline().get()).outputsBySend()))
        .orElse(anew);
  }

  private static OptionalInt shardStages(Optional<Plan> stored) {
    return stored.stream().mapToInt(old -> old.stages().size() - 1).findAny();
  }

  private Planned plannedAgain(Optional<Plan> untrusted) {
    OptionalInt shardStages = shardStages(untrusted);
    if (!canPlanFrom(program.startPoint())) {
      boolean isLost = program.isCatchUp() && program.planBytes() == Long.BYTES;
      String reason = isLost ? Planned.Unusable.LOST : Planned.Unusable.OTHER_VERSION;
      return unusable(reason, Optional.empty(), shardStages);
    }
    Result<CompiledProgram> again = compile(program.startPoint());
    if (again.value().isEmpty()) {
      return unusable(Planned.Unusable.REFUSED + firstError(again), Optional.empty(), shardStages);
    }
    // A catalog that was salvaged from the depots has digests alone, but the planner may be the
    // same.
    return again
        .value()
        .map(CompiledProgram::plan)
        .filter(own -> isStored(own) || untrusted.filter(old -> isRenamed(own, old)).isPresent())
        .or(this::storedPlanWithNumbering)
        .map(
            own ->
                runnable(
                    own.decode(genesis.schema()).orElseThrow(), program.outline().orElseThrow()))
        .orElseGet(() -> unusable(Planned.Unusable.OTHER_VERSION, again.value(), shardStages));
  }

  /** A digest does not say whether its plan numbers facts. */
  private Optional<StoredPlan> storedPlanWithNumbering() {
    return layout().numbersFacts()
        ? Optional.empty()
        : compile(program.startPoint(), layout().numberingFacts())
            .value()
            .map(CompiledProgram::plan)
            .filter(this::isStored);
  }

  private boolean isRenamed(StoredPlan own, Plan old) {
    return PlanRenaming.exists(own.decode(genesis.schema()).orElseThrow(), old);
  }

  private boolean isStored(StoredPlan plan) {
    return program.options().plan().equals(Optional.of(plan));
  }

  /** Only tests and benchmarks, whose nodes are all of one build, add a program as bare source. */
  private Planned compiledHere() {
    Plan plan = Compiler.compile(genesis.schema(), source, layout()).orElseThrow();
    return runnable(plan, FindExtracts.in(plan));
  }

  Result<CompiledProgram> compile(StartPoint startPoint) {
    return compile(startPoint, layout());
  }

  private Layout.Fleet layout() {
    return RunLayouts.again(program, allRevisions, program.options().localWork());
  }

  private Result<CompiledProgram> compile(StartPoint startPoint, Layout.Fleet layout) {
    if (!canPlanFrom(startPoint)) {
      return Result.refused(List.of());
    }
    try {
      return new CompileBudget(CompiledProgram.stepsFor(startPoint), () -> {})
          .limit(
              source, () -> CompiledProgram.compile(genesis.schema(), layout, source, startPoint));
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", program.name(), bug);
      return Result.refused(List.of());
    }
  }

  /** The start that its author gave is no progress, so any plan may begin there. */
  private boolean canPlanFrom(StartPoint startPoint) {
    return EarlierFaults.in(program, genesis.schema()).isEmpty()
        && (startPoint.equals(program.startPoint())
            || !EarlierFaults.owesItsFirstTuples(program, genesis.schema(), startPoint.start()))
        && startPoint.scope().catchUp().isEmpty()
        && !startPoint.scope().isDivided()
        && (!program.mayWaitLonger() || startPoint.start() <= program.requestedStart().start());
  }

  private static String firstError(Result<?> refused) {
    return refused.diagnostics().stream()
        .filter(diagnostic -> diagnostic.severity() == Diagnostic.Severity.ERROR)
        .findFirst()
        .map(diagnostic -> ": " + diagnostic.message())
        .orElse("");
  }

  private Planned runnable(Plan plan, Outline outline) {
    return planned(plan, outline, Optional.empty());
  }

  /** It has only its outputs, so that the answers which it has given can still be read. */
  private Planned unusable(
      String reason, Optional<CompiledProgram> replacement, OptionalInt shardStages) {
    var plan =
        new Plan(
            genesis.schema(),
            List.of(new Stage(List.of(), List.of(), List.of(), true)),
            Language.outputs(genesis.schema(), source).stream()
                .sorted(
                    Comparator.comparingInt(
                        one -> program.startPoint().scope().outputs().indexOf(one.name())))
                .toList(),
            List.of(),
            false);
    var outline = new Outline(List.of(), Optional.empty());
    return planned(
        plan,
        outline,
        Optional.of(new Planned.Unusable(reason, replacement, Optional.empty(), shardStages)));
  }

  private Planned planned(Plan plan, Outline outline, Optional<Planned.Unusable> unusable) {
    return new Planned(
        program,
        plan,
        genesis,
        plan.stages().stream().map(EveryShard::derives).toList(),
        outline,
        unusable);
  }
}
