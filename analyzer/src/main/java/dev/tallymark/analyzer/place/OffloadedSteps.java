package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.privacy.PrivateColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.ProjectInputs;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import java.util.List;

/**
 * Chooses the steps that leave the depots under {@link LocalWork#ON_SHARDS}: those that keep a row
 * for each fact or each parcel. A minimum, a maximum or a threshold of a few groups keeps little,
 * and stays unless its input has left.
 */
final class OffloadedSteps {
  private OffloadedSteps() {}

  /** Whether some step needs a private value after the fact that brought it has gone by (I1). */
  static boolean keepPrivateValues(List<Step> steps, Namespace names) {
    Namespace trial = names.copy();
    List<Step> projected = ProjectInputs.apply(steps, (_, _) -> false, trial);
    var columns = new PrivateColumns(Steps.program(projected, trial));
    return projected.stream().anyMatch(step -> columns.anyIn(step.head().relation()));
  }

  static List<Step> among(List<Step> steps, Namespace names) {
    Feeds feeds = Feeds.of(Steps.program(steps, names));
    return steps.stream().filter(step -> keepsRows(step, feeds, names)).toList();
  }

  private static boolean keepsRows(Step step, Feeds feeds, Namespace names) {
    return switch (step) {
      case Step.Join join -> join.body().stream().filter(one -> !feeds.fixed(one)).count() > 1;
      case Step.Decide decide ->
          !isExtreme(decide.point())
              || decide.candidate().arguments().stream()
                  .anyMatch(term -> Partitioner.isSubject(term, decide.candidate(), names));
      case Step.Rank _ -> false;
    };
  }

  private static boolean isExtreme(Literal.Point point) {
    return point instanceof Literal.Aggregate aggregate
        && (aggregate.fold() == Literal.Fold.MIN || aggregate.fold() == Literal.Fold.MAX);
  }
}
