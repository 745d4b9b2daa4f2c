package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.rules.Sums;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the runs of formats 1 to 10 that would give wrong answers if they went on as they are. */
public final class EarlierFaults {
  static final String AS_A_NEW_VERSION = " as a new version: ";

  private static final String BEGINS_AGAIN = Planned.Unusable.OTHER_VERSION + AS_A_NEW_VERSION;
  private static final Pattern MAY_HAVE_SUMS = Pattern.compile("\\b(sum|mean)\\b");

  private EarlierFaults() {}

  /** Why the run must not go on, nor be planned again as the same version. */
  static Optional<String> in(Deployment run, Schema schema) {
    if (!isOfAnEarlierBuild(run)) {
      return Optional.empty();
    }
    var source = new Source(run.name(), run.source());
    Sums.Stored sums =
        MAY_HAVE_SUMS.matcher(source.text()).find()
            ? Language.storedSums(schema, source)
            : Sums.Stored.THE_SAME;
    return switch (sums) {
      case SHORT ->
          Optional.of(BEGINS_AGAIN + "a `sum` or `mean` in its plan counts equal facts only once");
      case UNCLEAR ->
          Optional.of(
              Planned.Unusable.REFUSED
                  + ": a `sum` or `mean` over a reference counts rows once if they differ only in"
                  + " the columns that it leaves out. Replace it with a text that names those, or"
                  + " resume it if that is meant");
      case THE_SAME -> Optional.empty();
    };
  }

  /** Whether an earlier build has planned a change that is not over, and so its catch-up. */
  public static boolean hasAChangeUnderWay(Deployment program) {
    return isOfAnEarlierBuild(program) && !program.earlierRuns().isEmpty();
  }

  /** Whether it may be the run with which a state of an earlier build began at a start. */
  public static boolean listsItsTuplesLate(Deployment run) {
    long start = run.requestedStart().start();
    return isOfAnEarlierBuild(run)
        && run.source().contains(".state")
        && start >= Math.max(-LookBack.LAST_CLOCK, run.tenure().from());
  }

  /**
   * Whether the run has yet to list the first tuples of a state at that progress. This build lists
   * them at the start, so a plan from there on would take them for given. That takes an analysis.
   */
  public static boolean owesItsFirstTuples(Deployment run, Schema schema, long progress) {
    long start = run.requestedStart().start();
    if (!listsItsTuplesLate(run) || progress <= start) {
      return false;
    }
    return Language.check(schema, new Source(run.name(), run.source()))
        .value()
        .filter(StateOutput::isAnyOf)
        .map(
            rules ->
                Changes.lagOfStates(new VersionRules(rules, run.startPoint().scope().tables())))
        .filter(lag -> progress <= StateOutput.firstChangeAfter(start) + lag)
        .isPresent();
  }

  static boolean isOfAnEarlierBuild(Deployment run) {
    return run.options().plan().filter(plan -> !plan.isAfterFormats10()).isPresent();
  }
}
