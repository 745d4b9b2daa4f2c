package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the joins whose bindings are counted up to a high threshold. An arrangement may give a row
 * twice, so over one the engine must keep each binding, which is that many for every group.
 */
final class LargeCounts {
  private static final long MOST_KEPT_MEMBERS = 32;

  private LargeCounts() {}

  /** Those among the steps whose threshold one of the readers asks for. */
  static List<Step.Join> joinsIn(List<Step> steps, List<Step> readers) {
    Set<String> members =
        steps.stream()
            .filter(
                step -> step instanceof Step.Rank && isReadHigh(step.head().relation(), readers))
            .map(rank -> ((Step.Rank) rank).members().relation())
            .collect(Collectors.toSet());
    return steps.stream()
        .filter(
            step ->
                step instanceof Step.Join
                    && Steps.atoms(step).size() > 1
                    && members.contains(step.head().relation()))
        .map(Step.Join.class::cast)
        .toList();
  }

  private static boolean isReadHigh(String rank, List<Step> steps) {
    return steps.stream()
        .flatMap(step -> Steps.atoms(step).stream())
        .anyMatch(
            atom ->
                atom.relation().equals(rank)
                    && atom.arguments().getLast() instanceof Term.Numeric(long count, _)
                    && count > MOST_KEPT_MEMBERS);
  }
}
