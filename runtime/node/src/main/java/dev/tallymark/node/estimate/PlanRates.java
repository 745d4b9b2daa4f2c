package dev.tallymark.node.estimate;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Relation;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Carries the rates of the streams through a plan's steps. A recursion is followed round once. */
final class PlanRates {
  private final Map<String, Relation> relations = new HashMap<>();
  private final Map<String, RowRate> rates = new HashMap<>();
  private final Map<String, Integer> writtenFacts = new HashMap<>();

  PlanRates(Plan plan, InputStatistics inputs, CostConstants costs) {
    // Several stages may each work out a relation that follows from ticks and static relations.
    Set<Step> done = new HashSet<>();
    for (Stage stage : plan.stages()) {
      stage.tables().forEach(table -> relations.put(table.relation().name(), table.relation()));
      for (List<Step> stratum : stage.strata()) {
        // The steps that a recursion starts from may stand after those that read their rows.
        Set<String> heads =
            stratum.stream().map(step -> step.head().relation()).collect(Collectors.toSet());
        List<Step> basesFirst =
            stratum.stream()
                .sorted(
                    Comparator.comparing(step -> !Collections.disjoint(heads, Steps.inputs(step))))
                .toList();
        for (int pass = 0; pass < 2; pass++) {
          for (Step step : basesFirst) {
            if (!done.contains(step) && add(step, inputs, costs)) {
              done.add(step);
            }
          }
        }
      }
    }
  }

  /** Empty for a stream or a tick, and for a relation that never changes. */
  Optional<RowRate> of(String relation) {
    return Optional.ofNullable(rates.get(relation));
  }

  Optional<Relation> relation(String name) {
    return Optional.ofNullable(relations.get(name));
  }

  /** How many facts the program itself gives a relation. */
  int writtenFacts(String relation) {
    return writtenFacts.getOrDefault(relation, 0);
  }

  private boolean add(Step step, InputStatistics inputs, CostConstants costs) {
    String head = step.head().relation();
    if (step instanceof Step.Join join && join.body().isEmpty()) {
      writtenFacts.merge(head, 1, Integer::sum);
      return true;
    }
    Optional<RowRate> rate = new RuleRate(Steps.asRule(step), this, inputs, costs).derive();
    rate.ifPresent(rows -> rates.merge(head, rows, RowRate::plus));
    return rate.isPresent();
  }
}
