package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.MinWaits;
import dev.tallymark.analyzer.need.RangeEnds;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * How the next runs of a program must be planned. With earlier stamps than the runs before them,
 * they would take rows for given that are not. In doubt they get the later stamps.
 */
public record ProgramWaits(RangeEnds ends, MinWaits minima) {
  public static final ProgramWaits OF_NEW_PROGRAM =
      new ProgramWaits(RangeEnds.AT_LAST_VALUE, MinWaits.FOR_FIRST_FACT);

  public static ProgramWaits of(Deployment program, Genesis genesis) {
    var sooner = new ProgramWaits(ProgramRangeEnds.of(program, genesis), MinWaits.FOR_FIRST_FACT);
    // A catalog that was salvaged from the depots has only digests, so such a run is planned again.
    boolean forBound =
        program
            .runs()
            .filter(run -> mayWaitForBound(run, genesis))
            .anyMatch(run -> new PlanLoader(run, genesis).storedPlanWith(sooner).isEmpty());
    return forBound ? new ProgramWaits(sooner.ends, MinWaits.FOR_BOUND) : sooner;
  }

  public static ProgramWaits current() {
    return new ProgramWaits(RangeEnds.current(), MinWaits.current());
  }

  /** Runs passes of the compiler in this way. An analysis that they make must not outlive them. */
  public <T> T during(Supplier<T> passes) {
    return ends.during(() -> minima.during(passes));
  }

  /** Whether its plan still has a minimum like one that this build would settle sooner. */
  private static boolean mayWaitForBound(Deployment run, Genesis genesis) {
    if (!run.source().contains("min") || run.options().plan().isEmpty()) {
      return false;
    }
    Schema schema = genesis.atRevision(run.schemaRevision()).schema();
    Set<Type> planned =
        run.options()
            .plan()
            .flatMap(plan -> plan.decode(schema))
            .map(ProgramWaits::typesOfMinima)
            .orElse(EnumSet.allOf(Type.class));
    var source = new Source("program", run.source());
    return !planned.isEmpty()
        && new CompileBudget()
            .limit(
                source, () -> Language.check(schema, source).then(Analyzer::minimaThatSettleSooner))
            .value()
            .map(
                sooner ->
                    sooner.stream().anyMatch(least -> planned.contains(least.result().type())))
            .orElse(true);
  }

  private static Set<Type> typesOfMinima(Plan plan) {
    Set<Type> types = EnumSet.noneOf(Type.class);
    for (Step step :
        plan.stages().stream()
            .flatMap(stage -> stage.strata().stream())
            .flatMap(List::stream)
            .toList()) {
      if (step instanceof Step.Decide decide
          && decide.point() instanceof Literal.Aggregate least
          && least.fold() == Literal.Fold.MIN) {
        types.add(least.result().type());
      }
    }
    return types;
  }
}
