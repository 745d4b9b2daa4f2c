package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.EarlierPlanners;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.need.RangeEnds;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Invariant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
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
  private final Layout.Fleet layout;

  PlanLoader(Deployment program, Genesis genesis) {
    this.program = program;
    allRevisions = genesis;
    this.genesis = genesis.atRevision(program.schemaRevision());
    source = new Source(program.name(), program.source());
    layout = new Layout.Fleet(genesis.fleet().shards().size(), program.options().localWork());
  }

  Planned load() {
    if (program.outline().isEmpty()) {
      return compiledHere();
    }
    Optional<StoredPlan> stored = program.options().plan();
    Optional<Plan> plan = stored.flatMap(one -> one.decode(genesis.schema()));
    if (plan.isPresent()) {
      return runnable(plan.get(), program.outline().get());
    }
    Result<CompiledProgram> again = compile(program.startPoint());
    if (again.value().isEmpty()) {
      return unusable(Planned.Unusable.REFUSED + firstError(again), Optional.empty());
    }
    // A catalog that was salvaged from the depots has digests alone, but the planner may be the
    // same.
    return again
        .value()
        .map(CompiledProgram::plan)
        .filter(this::isStored)
        .or(this::storedPlanByLastValues)
        .map(own -> runnable(own.decode(genesis.schema()).orElseThrow(), program.outline().get()))
        .orElseGet(() -> unusable(Planned.Unusable.OTHER_VERSION, again.value()));
  }

  /** The whole of the stored plan, if this build makes just that when it goes by last values. */
  Optional<StoredPlan> storedPlanByLastValues() {
    return compile(program.startPoint(), layout, RangeEnds.AT_LAST_VALUE_AS_BEFORE)
        .value()
        .map(CompiledProgram::plan)
        .filter(this::isStored);
  }

  private boolean isStored(StoredPlan plan) {
    return program.options().plan().equals(Optional.of(plan));
  }

  /** Only tests and benchmarks, whose nodes are all of one build, add a program as bare source. */
  private Planned compiledHere() {
    Plan plan = Compiler.compile(genesis.schema(), source, layout).orElseThrow();
    return runnable(plan, FindExtracts.in(plan));
  }

  Result<CompiledProgram> compile(StartPoint startPoint) {
    return compile(startPoint, layout);
  }

  private Result<CompiledProgram> compile(StartPoint startPoint, Layout.Fleet placed) {
    return compile(startPoint, placed, ProgramRangeEnds.of(program, allRevisions));
  }

  private Result<CompiledProgram> compile(
      StartPoint startPoint, Layout.Fleet placed, RangeEnds ends) {
    try {
      return new CompileBudget(CompiledProgram.stepsFor(startPoint), () -> {})
          .limit(
              source,
              () ->
                  ends.during(
                      () ->
                          CompiledProgram.compile(
                              allRevisions, program.schemaRevision(), placed, source, startPoint)));
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on {}", program.name(), bug);
      return Result.refused(List.of());
    }
  }

  /** Whether the stored plan is not this build's, for a run that earlier builds could get wrong. */
  boolean isOutdated() {
    StartPoint stored = program.startPoint();
    if (program.options().plan().isEmpty()) {
      return false;
    }
    var ending =
        new StartPoint(
            stored.start(), stored.since(), stored.scope().endingAt(program.tenure().until()));
    if (program.options().plan().get().isMarked() && ending.equals(stored)) {
      // This build made it for just this run. To make it again could take many seconds.
      return false;
    }
    return mayHaveErred(ending)
        && compile(ending).value().orElse(null) instanceof CompiledProgram own
        && !own.plan().equals(program.options().plan().get());
  }

  /**
   * Whether the stored plan may give false answers, or omit some that became final after its start.
   * A plan that this build made is never in doubt.
   */
  boolean isUnsafe() {
    StartPoint startPoint = program.startPoint();
    return program
                .options()
                .plan()
                .filter(one -> !one.isMarked())
                .flatMap(one -> one.decode(genesis.schema()))
                .orElse(null)
            instanceof Plan stored
        && holds(
            written ->
                Result.of(
                    EarlierPlanners.mayBeUnsafe(written, stored, layout, startPoint), List.of()))
        && Stream.of(layout, new Layout.Fleet(layout.shards()))
            .distinct()
            .flatMap(placed -> compile(startPoint, placed).value().stream())
            .flatMap(own -> own.plan().decode(genesis.schema()).stream())
            .noneMatch(own -> EarlierPlanners.waitsAsLong(stored, own));
  }

  private boolean mayHaveErred(StartPoint startPoint) {
    return holds(
        written ->
            Analyzer.analyze(written)
                .then(
                    it ->
                        Result.of(
                            EarlierPlanners.mayHaveErred(written, it, startPoint), List.of())));
  }

  private boolean holds(Function<Program, Result<Boolean>> test) {
    RangeEnds ends = ProgramRangeEnds.of(program, allRevisions);
    try {
      return new CompileBudget(3L * CompileBudget.STEPS, () -> {})
          .limit(
              source, () -> ends.during(() -> Language.check(genesis.schema(), source).then(test)))
          .value()
          .orElse(false);
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the analyzer failed on {}", program.name(), bug);
      return false;
    }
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
  private Planned unusable(String reason, Optional<CompiledProgram> replacement) {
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
        plan, outline, Optional.of(new Planned.Unusable(reason, replacement, Optional.empty())));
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
