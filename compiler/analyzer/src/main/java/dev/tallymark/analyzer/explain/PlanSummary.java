package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.plan.Plan;
import java.util.List;
import java.util.function.Function;

/**
 * The part of an {@link Explanation} that follows from plans alone, for all that run side by side.
 */
public record PlanSummary(
    List<Explanation.Export> leaves,
    List<Explanation.Kept> state,
    List<Explanation.Offsite> offsite) {
  public static PlanSummary of(List<Plan> plans) {
    List<PlanReports> reports = plans.stream().map(PlanReports::new).toList();
    return new PlanSummary(
        all(reports, PlanReports::leaves),
        all(reports, PlanReports::state),
        all(reports, PlanReports::offsite));
  }

  private static <T> List<T> all(List<PlanReports> reports, Function<PlanReports, List<T>> part) {
    return reports.size() == 1
        ? part.apply(reports.getFirst())
        : reports.stream().map(part).flatMap(List::stream).distinct().toList();
  }
}
