package dev.tallymark.analyzer;

import dev.tallymark.analyzer.blind.SeededStates;
import dev.tallymark.analyzer.explain.Explainer;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.lookback.EndGuards;
import dev.tallymark.analyzer.lookback.ExactStamps;
import dev.tallymark.analyzer.lookback.KeptGuards;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RestrictedProgram;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.SinceWarnings;
import dev.tallymark.analyzer.lookback.StartGuards;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.place.PurgeWaits;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.rewrite.LateReads;
import dev.tallymark.analyzer.rewrite.LinearizeClosures;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The row of passes from source text to plan. */
public final class Compiler {

  private static final String OTHER_VERSIONS =
      "its stored plan depends on the rules of other versions, so its own source cannot give it again";

  /** Any number above one shows the keys, and none changes what an answer waits for. */
  public static final Layout SEVERAL_SHARDS = new Layout.Fleet(4);

  public record Explained(
      Plan plan, LookBack lookBack, Explanation explanation, List<Diagnostic> warnings) {}

  /**
   * A plan that is right only on the facts of its look-back, and the analysis behind it.
   *
   * @param mayWaitLonger whether it took the further rewrites of blinded values, after which a
   *     point can wait for a close that the analysis does not name
   */
  public record Compiled(Analysis analysis, Plan plan, LookBack lookBack, boolean mayWaitLonger) {}

  /**
   * @param own the version's rules as they were written
   * @param analysis those rules, with the guards of a catch-up or of expired facts
   * @param isProbe whether even its own were put together from the rules of an accepted program
   * @param readsLate whether both have the bounds of {@link LateReads}
   */
  record Run(Analysis own, Analysis analysis, boolean isProbe, boolean readsLate) {
    Run(Analysis own, Analysis analysis, boolean isProbe) {
      this(own, analysis, isProbe, false);
    }

    Run asProbe() {
      return new Run(own, analysis, true, readsLate);
    }

    Run readingLate() {
      return new Run(own, analysis, isProbe, true);
    }
  }

  /** Plans the rules that are made from one program. */
  private static final class Planning {
    private final Analysis written;
    private final boolean isProbe;
    private final Layout layout;
    private Optional<Boolean> isAccepted = Optional.empty();

    Planning(Run run, Layout layout) {
      written = run.own;
      isProbe = run.isProbe;
      this.layout = layout;
    }

    Result<Compiled> plan(Analysis made, LookBack lookBack) {
      var isRewrittenFurther = new AtomicBoolean();
      // The planner asks only once the usual rewrites have failed.
      BooleanSupplier mayRewriteFurther =
          () -> {
            isRewrittenFurther.set(
                isProbe
                    || SeededStates.areIn(written)
                    || (!made.program().equals(written.program()) && isAccepted()));
            return isRewrittenFurther.get();
          };
      // A catch-up is short, and may take waits over with rules that wait only a fixed time.
      RunScope scope = lookBack.startPoint().scope();
      boolean keepsWaitsWhole = scope.catchUp().isPresent() && scope.taken().isPresent();
      return Planner.plan(made, layout, mayRewriteFurther, keepsWaitsWhole)
          .then(
              plan ->
                  Result.of(
                      new Compiled(made, plan, lookBack, isRewrittenFurther.get()), List.of()));
    }

    private boolean isAccepted() {
      isAccepted =
          isAccepted.or(() -> Optional.of(Planner.plan(written, layout).value().isPresent()));
      return isAccepted.orElseThrow();
    }
  }

  private Compiler() {}

  /** The same schema, source and layout give the same plan on every node. */
  public static Result<Plan> compile(Schema schema, Source source, Layout layout) {
    return Language.check(schema, source)
        .then(program -> Analyzer.analyze(program, layout))
        .then(analysis -> Planner.plan(analysis, layout));
  }

  /** A plan for one process, whose facts come from files or tests and are hidden before a time. */
  public static Result<Plan> forGivenFacts(Program program, long since) {
    return Analyzer.analyze(LateUnions.since(LateUnions.withAnyStamps(program), since))
        .then(analysis -> Planner.plan(analysis, new Layout.OneProcess()));
  }

  /** A plan for the answers after a start point, which reads no further back than they need. */
  public static Result<Compiled> compile(
      Schema schema, Source source, Layout layout, StartPoint startPoint) {
    return Language.check(schema, source)
        .then(program -> analyze(program, layout, startPoint))
        .then(run -> planToStore(run, layout, startPoint));
  }

  /** The program's later runs are planned by what this plan says of its waits. */
  static Result<Compiled> planToStore(Run run, Layout layout, StartPoint startPoint) {
    return plan(run, layout, startPoint)
        .then(
            made ->
                withLateReads(made, run, layout.keptMillis())
                    .then(
                        lookBack ->
                            Result.of(
                                new Compiled(
                                    made.analysis,
                                    layout.awaitsBounds() ? made.plan.awaitingBounds() : made.plan,
                                    lookBack,
                                    made.mayWaitLonger),
                                List.of())));
  }

  /** Under a retention, no run that goes on may hold the purge back for ever (I8). */
  private static Result<LookBack> withLateReads(Compiled made, Run run, long keptMillis) {
    RunScope scope = made.lookBack.startPoint().scope();
    if (scope.until() != Time.FOR_EVER
        && keptMillis == Time.FOR_EVER
        && scope.catchUp().isEmpty()) {
      // The guards of its end bound each read, but that end may be years away.
      return Result.of(
          LateReads.areIn(run.own) ? made.lookBack.readingLateBy(keptMillis) : made.lookBack,
          List.of());
    }
    boolean goesOn = scope.until() == Time.FOR_EVER;
    Optional<Span> unbounded = PurgeWaits.unboundedRead(made.plan).filter(_ -> goesOn);
    if (unbounded.isPresent() && keptMillis != Time.FOR_EVER) {
      return Result.refused(List.of(LateReads.unbounded(unbounded.get())));
    }
    return Result.of(
        unbounded.isPresent()
                || run.readsLate
                || (goesOn && keptMillis == Time.FOR_EVER && KeptKeys.in(made.plan).isPresent())
            ? made.lookBack.readingLateBy(keptMillis)
            : made.lookBack,
        List.of());
  }

  /** The rules of one run. */
  static Result<Run> analyze(Program program, Layout layout, StartPoint startPoint) {
    return Analyzer.analyze(ScopedProgram.of(program, startPoint), layout)
        .then(own -> withinRetention(own, layout, startPoint));
  }

  private static Result<Run> withinRetention(Analysis own, Layout layout, StartPoint startPoint) {
    if (layout.keptMillis() == Time.FOR_EVER) {
      return scoped(own, startPoint);
    }
    return LateReads.bound(own.withBoundsAwaited().orElse(own), layout.keptMillis())
        .then(
            bounded ->
                bounded.isEmpty()
                    ? scoped(own, startPoint)
                    : withoutWarnings(Analyzer.analyze(bounded.get(), layout))
                        .then(analysis -> scoped(analysis, startPoint))
                        .then(run -> Result.of(run.readingLate(), List.of())));
  }

  /** The written rules have had them. */
  private static Result<Analysis> withoutWarnings(Result<Analysis> again) {
    return again.value().isPresent() ? new Result<>(again.value(), List.of()) : again;
  }

  static Result<Run> scoped(Analysis own, StartPoint startPoint) {
    RunScope scope = startPoint.scope();
    return scope.isDivided() || scope.hasTakenWaits() || scope.catchUp().isPresent()
        ? Result.refused(
            List.of(Diagnostic.error("other-versions", OTHER_VERSIONS, Span.NOWHERE, "")))
        : Result.of(new Run(own, KeptGuards.within(own, startPoint), false), List.of());
  }

  /** Once it has guards, a closure can no longer be recognized. */
  static Analysis linearized(Analysis whole) {
    Program linear = LinearizeClosures.apply(whole.program());
    return linear.rules().equals(whole.program().rules())
        ? whole
        : Analyzer.analyzeGuarded(linear).value().orElse(whole);
  }

  /** What the program would wait for, send and keep on a fleet of several shards. */
  public static Result<Explanation> explain(Schema schema, Source source) {
    return explain(schema, source, SEVERAL_SHARDS);
  }

  /** Refuses what {@link #compile} does, and for a fleet also what takes too long to plan. */
  public static Result<Explanation> explain(Schema schema, Source source, Layout layout) {
    Supplier<Result<Explained>> passes =
        () -> compileAndExplain(Language.check(schema, source), layout);
    Result<Explained> both =
        layout instanceof Layout.Fleet ? new CompileBudget().limit(source, passes) : passes.get();
    return new Result<>(both.value().map(Explained::explanation), both.diagnostics());
  }

  /** Both, for the price of one, for all answers on all facts. */
  public static Result<Explained> compileAndExplain(Result<Program> checked, Layout layout) {
    return compileAndExplain(checked, layout, StartPoint.BEGINNING);
  }

  /** The plan and its explanation, which has a warning for each window that a `since` cuts. */
  public static Result<Explained> compileAndExplain(
      Result<Program> checked, Layout layout, StartPoint startPoint) {

    Result<Analysis> written =
        checked.then(program -> Analyzer.analyze(ScopedProgram.of(program, startPoint), layout));
    Result<Compiled> result =
        written
            .then(analysis -> Result.of(analysis, SinceWarnings.find(analysis, startPoint)))
            .then(analysis -> withinRetention(analysis, layout, startPoint))
            .then(run -> planToStore(run, layout, startPoint));
    return new Result<>(
        result
            .value()
            .map(
                compiled ->
                    new Explained(
                        compiled.plan,
                        compiled.lookBack,
                        Explainer.explain(
                            written.orElseThrow(), compiled.plan, result.diagnostics()),
                        result.diagnostics())),
        result.diagnostics());
  }

  /**
   * Whoever runs the plan must still drop the answers that are stamped up to its start, or after
   * its end. Either all derivations of a row are dropped so, or none is.
   */
  static Result<Compiled> plan(Run run, Layout layout, StartPoint startPoint) {

    Analysis whole = run.analysis;
    var planning = new Planning(run, layout);
    long until = startPoint.scope().until();
    if ((until == Time.FOR_EVER && startPoint.start() == Time.NEVER)
        || ExactStamps.holdFor(run.own)) {
      return planFromStart(whole, planning, startPoint);
    }
    Result<Analysis> ended =
        until == Time.FOR_EVER
            ? Result.of(whole, List.of())
            : Analyzer.analyzeGuarded(EndGuards.apply(whole, until));
    return ended.then(analysis -> planInexact(analysis, planning, startPoint));
  }

  private static Result<Compiled> planInexact(
      Analysis whole, Planning planning, StartPoint startPoint) {
    if (startPoint.start() == Time.NEVER) {
      return planFromStart(whole, planning, startPoint);
    }
    if (StartGuards.onlyStreams(whole)) {
      RestrictedProgram restricted = RestrictedProgram.of(whole, startPoint);
      if (restricted.lookBack().earliest() > startPoint.start()) {
        return plan(whole, planning, restricted);
      }
    }
    return Analyzer.analyzeGuarded(StartGuards.apply(linearized(whole), startPoint.start()))
        .then(guarded -> planFromStart(guarded, planning, startPoint));
  }

  private static Result<Compiled> planFromStart(
      Analysis whole, Planning planning, StartPoint startPoint) {
    Result<Compiled> restricted = plan(whole, planning, RestrictedProgram.of(whole, startPoint));
    // The analyses have limits, so a guard could be what makes one of them give up.
    return restricted.value().isPresent() || startPoint.start() == Time.NEVER
        ? restricted
        : plan(whole, planning, RestrictedProgram.readingEverything(whole, startPoint));
  }

  private static Result<Compiled> plan(
      Analysis whole, Planning planning, RestrictedProgram restricted) {
    Optional<Analysis> analyzed =
        restricted.program().equals(whole.program())
            ? Optional.of(whole)
            : Analyzer.analyzeGuarded(restricted.program())
                .value()
                .filter(guarded -> thresholds(guarded) == thresholds(whole));
    return new Result<>(analyzed, List.of())
        .then(analysis -> planning.plan(analysis, restricted.lookBack()));
  }

  /**
   * A guard can rule out an overflow, and so let an aggregate stream that would have waited. Its
   * rows would then have other stamps than in the run before.
   */
  private static long thresholds(Analysis analysis) {
    return analysis.points().stream().filter(Analysis.Streams.class::isInstance).count();
  }
}
