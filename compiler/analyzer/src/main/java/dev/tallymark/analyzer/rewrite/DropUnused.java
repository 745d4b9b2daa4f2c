package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.plan.Step;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Drops the steps that no output depends on, so that their facts never leave a depot. */
public final class DropUnused {
  private DropUnused() {}

  public static List<Step> apply(List<Step> steps, List<String> outputs) {
    Set<String> used = beneath(outputs, steps);
    return steps.stream().filter(step -> used.contains(step.head().relation())).toList();
  }

  private static Set<String> beneath(List<String> relations, List<Step> steps) {
    Map<String, List<Step>> byHead =
        steps.stream().collect(Collectors.groupingBy(step -> step.head().relation()));
    var used = new HashSet<String>();
    var queue = new ArrayDeque<>(relations);
    while (!queue.isEmpty()) {
      String relation = queue.remove();
      if (used.add(relation)) {
        byHead.getOrDefault(relation, List.of()).forEach(step -> queue.addAll(Steps.inputs(step)));
      }
    }
    return used;
  }
}
