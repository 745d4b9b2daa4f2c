package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.NewRules;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Plans one question's rules. Each plan gives the answers after a start point that read no fact up
 * to {@code expiredThrough}.
 */
final class AskPlans {
  /**
   * All that a plan depends on, besides the rules.
   *
   * @param isDeployed whether they are those of a running program, which is being compared
   */
  private record Settings(StartPoint start, long expiredThrough, boolean isDeployed) {
    Result<QuestionPlan> plan(Program rules, Layout layout) {
      return QuestionPlan.of(rules, layout, start, expiredThrough)
          .then(
              made ->
                  Result.of(
                      made,
                      isDeployed ? List.of() : NewRules.refusals(rules, made.compiled().plan())));
    }
  }

  private final Caller caller;
  private final Source source;
  private final Program program;
  private final boolean isDeployed;
  private final Optional<LocalWork> localWork;
  private Optional<Settings> lastSettings = Optional.empty();
  private Optional<LookupPlan> lastLookup = Optional.empty();

  AskPlans(
      Caller caller,
      Source source,
      Program program,
      boolean isDeployed,
      Optional<LocalWork> localWork) {
    this.localWork = localWork;
    this.caller = caller;
    this.source = source;
    this.program = program;
    this.isDeployed = isDeployed;
  }

  /** For rules that were made from the question's, once those have been accepted. */
  AskPlans of(Program derived) {
    return new AskPlans(caller, source, derived, true, localWork);
  }

  /** Throws {@link QuestionFailed} if the fleet refuses the rules. */
  Caller.Accepted deployable(StartPoint start, long expiredThrough) {
    var settings = new Settings(start, expiredThrough, isDeployed);
    return caller.accept(source, localWork, layout -> settings.plan(program, layout));
  }

  /** For a version's catch-up. Empty if no row can catch up. */
  Optional<Caller.Accepted> catchUp(Function<Layout, Result<Optional<Compiler.Compiled>>> planner) {
    if (lookBackOf(planner).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        caller.accept(
            source,
            localWork,
            layout ->
                planner
                    .apply(layout)
                    .then(made -> new Result<>(made, List.of()))
                    .then(
                        made ->
                            Result.of(
                                new QuestionPlan(made, made.lookBack().startPoint()), List.of()))));
  }

  /** What that would read. */
  Optional<LookBack> lookBackOf(Function<Layout, Result<Optional<Compiler.Compiled>>> planner) {
    return caller
        .compute(source, () -> planner.apply(new Layout.OneProcess()))
        .map(Compiler.Compiled::lookBack);
  }

  /**
   * Empty if the rules are no lookup. A lookup is given no fact or close after its end, so its plan
   * need not know that, and serves again a second later.
   */
  Optional<LookupPlan> lookup(StartPoint start, long expiredThrough) {
    var endless =
        new StartPoint(start.start(), start.since(), start.scope().endingAt(Time.FOR_EVER));
    var settings = new Settings(endless, expiredThrough, isDeployed);
    if (!lastSettings.equals(Optional.of(settings))) {
      lastLookup = caller.planLookup(source, program, localWork, settings, settings::plan);
      lastSettings = Optional.of(settings);
    }
    return lastLookup;
  }

  /** Which answers either plan gives. */
  StartPoint covered(StartPoint start, long expiredThrough) {
    return lookup(start, expiredThrough)
        .map(LookupPlan::covered)
        .orElseGet(() -> deployable(start, expiredThrough).plan().covered());
  }
}
