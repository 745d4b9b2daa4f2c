package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the plans in which an answer follows from a tick with no wait. That is so where a rule's
 * only wait is inside a count whose threshold holds even of 0.
 */
final class StreamedTicks {
  private StreamedTicks() {}

  static boolean areIn(Plan plan) {
    var unwaited = new HashSet<String>();
    var ticked = new HashSet<String>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .forEach(
            table -> {
              unwaited.add(table.relation().name());
              if (table.relation().kind() instanceof Relation.Tick) {
                ticked.add(table.relation().name());
              }
            });
    List<Step> steps = TickLimit.stepsOf(plan.stages());
    steps.forEach(step -> unwaited.remove(step.head().relation()));
    Predicate<Step> streams =
        step -> !waits(step) && TickLimit.drivers(step).allMatch(unwaited::contains);
    addHeads(steps, streams, unwaited);
    addHeads(
        steps, streams.and(step -> TickLimit.drivers(step).anyMatch(ticked::contains)), ticked);
    return plan.stages().stream()
        .flatMap(stage -> stage.sends().stream())
        .anyMatch(send -> send instanceof Send.Answer && ticked.contains(send.relation()));
  }

  private static boolean waits(Step step) {
    return step instanceof Step.Decide decide
        && decide.need().stream().anyMatch(Wait.Close.class::isInstance);
  }

  private static void addHeads(List<Step> steps, Predicate<Step> which, Set<String> relations) {
    for (int before = -1; before != relations.size(); ) {
      before = relations.size();
      steps.stream().filter(which).forEach(step -> relations.add(step.head().relation()));
    }
  }
}
