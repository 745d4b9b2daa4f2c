package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.MinWaits;
import dev.tallymark.analyzer.need.RangeEnds;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * How the next runs of a program must be planned, to go on from those before them.
 *
 * @param ends and {@code minima} decide the stamps. With earlier ones than before, a run would take
 *     rows for given that are not. So in doubt it gets the later ones.
 * @param firstNumberedRevision under an earlier schema, places in a log do not tell facts apart.
 *     Two that differ only in a later column are one fact there, and formats up to 5 did not mark
 *     such repeats.
 */
public record PlanConventions(RangeEnds ends, MinWaits minima, int firstNumberedRevision) {
  public static final PlanConventions OF_NEW_PROGRAM =
      new PlanConventions(RangeEnds.AT_LAST_VALUE, MinWaits.FOR_FIRST_FACT, 0);

  public static PlanConventions of(Deployment program, Genesis genesis) {
    RangeEnds ends = ProgramRangeEnds.of(program, genesis);
    MinWaits minima = MinWaits.FOR_FIRST_FACT;
    int firstNumbered = genesis.schema().revision();
    for (Deployment run : program.runs().filter(one -> one.outline().isPresent()).toList()) {
      Schema schema = genesis.atRevision(run.schemaRevision()).schema();
      Optional<StoredPlan> stored = run.options().plan();
      MinWaits stated = stored.map(StoredPlan::minWaits).orElse(MinWaits.FOR_BOUND);
      for (MinWaits way : MinWaits.values()) {
        if (way.compareTo(stated) > 0
            && way.compareTo(minima) <= 0
            && mayShorten(way, run, schema)) {
          minima = way.longer();
        }
      }
      if (run.schemaRevision() < firstNumbered && run.options().localWork().offloads()) {
        // A catalog that was salvaged from the depots has only digests.
        var numbering = new PlanConventions(ends, minima, 0);
        Optional<Plan> plan =
            stored
                .flatMap(it -> it.decode(schema))
                .or(
                    () ->
                        new PlanLoader(run, genesis)
                            .storedPlanWith(numbering)
                            .flatMap(it -> it.decode(schema)));
        if (plan.filter(PlanConventions::numbersFacts).isPresent()) {
          firstNumbered = run.schemaRevision();
        }
      }
    }
    return new PlanConventions(ends, minima, firstNumbered);
  }

  /** Runs passes of the compiler in this way. An analysis that they make must not outlive them. */
  public <T> T during(Supplier<T> passes) {
    return ends.during(
        () -> minima.during(() -> NumberFacts.fromRevision(firstNumberedRevision, passes)));
  }

  /** Whether some minimum of the run may wait for less in this way than in the one before. */
  private static boolean mayShorten(MinWaits way, Deployment run, Schema schema) {
    var source = new Source("program", run.source());
    return run.source().contains("min")
        && new CompileBudget()
            .limit(
                source,
                () -> way.during(() -> Language.check(schema, source).then(Analyzer::analyze)))
            .value()
            .map(analysis -> analysis.minWaits() == way)
            .orElse(true);
  }

  /** A build that plans so has marked the repeats of every column that was added since. */
  private static boolean numbersFacts(Plan plan) {
    return plan.stages().getFirst().strata().stream()
        .flatMap(List::stream)
        .anyMatch(NumberFacts::isNumbering);
  }
}
