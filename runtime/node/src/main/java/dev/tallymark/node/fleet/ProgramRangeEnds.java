package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.need.RangeEnds;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import java.util.List;
import java.util.Optional;

/**
 * Reads from a program's stored plans how its next runs must be planned. In doubt that is {@link
 * RangeEnds#AT_LIMIT}, whose stamps are the later ones, so that no row is taken for given.
 */
public final class ProgramRangeEnds {
  private ProgramRangeEnds() {}

  public static RangeEnds of(Deployment program, Genesis genesis) {
    RangeEnds found = RangeEnds.AT_LAST_VALUE;
    for (Deployment run : program.runs().toList()) {
      Optional<StoredPlan> stored = run.options().plan();
      Optional<Plan> plan =
          stored.flatMap(one -> one.decode(genesis.atRevision(one.schemaRevision()).schema()));
      if (plan.filter(Plan::lastValues).isPresent()) {
        found = RangeEnds.AT_LAST_VALUE_AS_BEFORE;
      } else if (stored.isPresent() && hasSteppedRangeUpTo(run, program, genesis)) {
        // A catalog that was salvaged from the depots has only the digest.
        if (plan.isPresent() || new PlanLoader(run, genesis).storedPlanByLastValues().isEmpty()) {
          return RangeEnds.AT_LIMIT;
        }
        found = RangeEnds.AT_LAST_VALUE_AS_BEFORE;
      }
    }
    return found;
  }

  /** The versions before a run count too, since they may be planned again. */
  private static boolean hasSteppedRangeUpTo(Deployment run, Deployment program, Genesis genesis) {

    return hasSteppedRange(run.source(), run.schemaRevision(), genesis)
        || program.history().stream()
            .filter(version -> version.number() < run.tenure().version())
            .map(version -> new Text(version.source(), version.schemaRevision()))
            .distinct()
            .anyMatch(text -> hasSteppedRange(text.source(), text.schemaRevision(), genesis));
  }

  private record Text(String source, int schemaRevision) {}

  private static boolean hasSteppedRange(String text, int schemaRevision, Genesis genesis) {
    if (!text.contains("hop") && !text.contains("range")) {
      return false;
    }
    var source = new Source("program", text);
    return new CompileBudget()
        .limit(
            source,
            () ->
                Language.check(genesis.atRevision(schemaRevision).schema(), source)
                    .then(rules -> Result.of(RangeEnds.matterTo(rules), List.of())))
        .value()
        .orElse(true);
  }
}
