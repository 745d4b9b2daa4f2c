package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.seal.Time;
import java.util.List;

/** What the next plans of a deployed program are made for. */
public final class RunLayouts {
  private RunLayouts() {}

  /** For the same run again, which must give the same rows, whatever the retention is now. */
  public static Layout.Fleet again(Deployment run, Genesis genesis, LocalWork localWork) {
    return of(run, genesis, run.schemaRevision(), localWork)
        .keeping(run.options().lateReadMillis().orElse(Time.FOR_EVER));
  }

  public static Layout.Fleet of(
      Deployment program, Genesis genesis, int schemaRevision, LocalWork localWork) {
    return of(program, program.generation(), genesis, schemaRevision, localWork);
  }

  public static Layout.Fleet of(
      Deployment program,
      Generation generation,
      Genesis genesis,
      int schemaRevision,
      LocalWork localWork) {
    return new Layout.Fleet(
        generation.shards(genesis),
        localWork,
        program
            .runs()
            .flatMap(run -> run.options().plan().stream())
            .anyMatch(StoredPlan::awaitsBounds),
        placesTellFactsApart(program, genesis, schemaRevision));
  }

  /**
   * Two facts that differ only in a later column are one fact under an earlier schema, and the logs
   * of formats 1 to 5 do not mark such repeats. A build that has numbered facts under some revision
   * has marked those of every column that was added since.
   */
  private static boolean placesTellFactsApart(Deployment program, Genesis genesis, int revision) {
    return revision >= genesis.schema().revision()
        || program
            .runs()
            .flatMap(run -> run.options().plan().stream())
            .filter(stored -> stored.schemaRevision() <= revision)
            .flatMap(
                stored ->
                    stored.decode(genesis.atRevision(stored.schemaRevision()).schema()).stream())
            .flatMap(plan -> plan.stages().getFirst().strata().stream())
            .flatMap(List::stream)
            .anyMatch(NumberFacts::isNumbering);
  }
}
