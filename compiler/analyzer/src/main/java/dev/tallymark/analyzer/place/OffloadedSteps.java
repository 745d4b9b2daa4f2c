package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.privacy.PrivateColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.ProjectInputs;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;

/**
 * Chooses the steps that leave the depots under {@link LocalWork#ON_SHARDS}: those that keep a row
 * for each fact or each parcel. An aggregate of a few groups that is folded as its rows come keeps
 * little, and stays unless its input has left. Under {@link LocalWork#ALL_ON_SHARDS} a narrow one
 * leaves too, and so do totals, extremes and thresholds, since few rows must change shards for
 * them.
 */
final class OffloadedSteps {
  private final List<Step> steps;
  private final Feeds feeds;
  private final Namespace names;
  private final SubjectColumns subjects;

  private OffloadedSteps(List<Step> steps, Namespace names) {
    this.steps = steps;
    this.names = names;
    feeds = Feeds.of(Steps.program(steps, names));
    subjects = new SubjectColumns(feeds, names);
  }

  /** Whether some step needs a private value after the fact that brought it has gone by (I1). */
  static boolean keepPrivateValues(List<Step> steps, Namespace names) {
    Namespace trial = names.copy();
    List<Step> projected = ProjectInputs.apply(steps, (_, _) -> false, trial);
    var columns = new PrivateColumns(Steps.program(projected, trial));
    List<String> numbered =
        steps.stream()
            .filter(NumberFacts::isNumbering)
            .flatMap(step -> Steps.inputs(step).stream())
            .toList();
    return projected.stream()
        .map(step -> step.head().relation())
        .anyMatch(relation -> columns.anyIn(relation) && !numbered.contains(relation));
  }

  static List<Step> among(List<Step> steps, LocalWork localWork, Namespace names) {
    var choice = new OffloadedSteps(steps, names.copy());
    var narrowness = new Narrowness(choice.feeds, names);
    return steps.stream()
        .filter(step -> !NumberFacts.isNumbering(step))
        .filter(
            step ->
                choice.keepsRows(step)
                    || (localWork == LocalWork.ALL_ON_SHARDS
                        && !(step instanceof Step.Join)
                        && (narrowness.isNarrow(step.head().relation())
                            || wantsFewRows(step, steps, narrowness))))
        .toList();
  }

  private static boolean wantsFewRows(Step step, List<Step> steps, Narrowness narrowness) {
    return switch (step) {
      case Step.Decide decide ->
          (decide.point() instanceof Aggregate total && total.fold().isDistributive())
              || narrowness.isNarrow(decide.point().body());
      case Step.Rank rank -> Summaries.thresholdOf(rank, steps).isPresent();
      case Step.Join _ -> false;
    };
  }

  private boolean keepsRows(Step step) {
    return switch (step) {
      case Step.Join join -> join.body().stream().filter(one -> !feeds.fixed(one)).count() > 1;
      case Step.Decide decide ->
          !(decide.point() instanceof Literal.Aggregate aggregate)
              || groupsBySubject(step, aggregate.outer())
              || isDistinctCount(aggregate);
      case Step.Rank rank -> groupsBySubject(step, Steps.group(rank));
    };
  }

  private boolean groupsBySubject(Step step, List<Variable> group) {
    return Steps.atoms(step).stream()
        .filter(atom -> !feeds.fixed(atom))
        .anyMatch(atom -> group.stream().anyMatch(variable -> subjects.isSubject(variable, atom)));
  }

  /** A member that has its fact's clock can be forgotten at the next close. Others cannot. */
  private boolean isDistinctCount(Literal.Aggregate aggregate) {
    return !Points.isExtreme(aggregate)
        && Literals.atoms(aggregate.body()).stream()
            .filter(atom -> !feeds.fixed(atom))
            .map(atom -> StreamSelection.of(atom.relation(), steps, feeds, names))
            .allMatch(selection -> selection.filter(members -> !members.hasClock()).isPresent());
  }
}
