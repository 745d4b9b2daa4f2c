package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Rule;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;

/** Reads off a fleet's plan where a rule runs, in an analyst's words. */
public final class Whereabouts {
  private Whereabouts() {}

  /** One entry for each place that does a part of the rule. Empty if no output depends on it. */
  public static List<String> of(Plan plan, Rule rule) {
    var places = new LinkedHashSet<String>();
    for (int number = 0; number < plan.stages().size(); number++) {
      List<Step> steps = plan.stages().get(number).strata().stream().flatMap(List::stream).toList();
      for (Step step : steps) {
        if (!step.head().span().equals(rule.head().span())) {
          continue;
        }
        if (number == 0) {
          places.add("at each depot");
        } else {
          sends(plan, number, step, steps).stream()
              .findFirst()
              .ifPresent(send -> places.add(words(plan, send)));
        }
      }
    }
    boolean runs =
        plan.stages().stream()
            .flatMap(stage -> stage.strata().stream().flatMap(List::stream))
            .anyMatch(step -> step.head().span().equals(rule.head().span()));
    return places.isEmpty() && runs ? List.of("on every shard") : List.copyOf(places);
  }

  /** The sends that feed a step of that stage, the nearest first, and keyed before broadcast. */
  private static List<Send> sends(Plan plan, int stage, Step step, List<Step> steps) {
    var beneath = new LinkedHashSet<>(Steps.inputs(step));
    for (int before = 0; before != beneath.size(); ) {
      before = beneath.size();
      for (Step other : steps) {
        if (beneath.contains(other.head().relation())) {
          beneath.addAll(Steps.inputs(other));
        }
      }
    }
    List<Send> arriving =
        plan.stages().stream()
            .flatMap(sender -> sender.sends().stream())
            .filter(
                send ->
                    switch (send) {
                      case Send.ByKey byKey -> byKey.stage() == stage;
                      case Send.Broadcast broadcast -> broadcast.stage() == stage;
                      case Send.Answer _ -> false;
                    })
            .toList();
    return beneath.stream()
        .flatMap(relation -> arriving.stream().filter(send -> send.relation().equals(relation)))
        .sorted(Comparator.comparing(send -> send instanceof Send.Broadcast))
        .toList();
  }

  private static String words(Plan plan, Send send) {
    if (!(send instanceof Send.ByKey(var relation, int stage, var key))) {
      return "on every shard";
    }
    if (key.isEmpty()) {
      return "gathered on one shard";
    }
    List<Column> columns =
        plan.stages().get(stage).tables().stream()
            .map(Table::relation)
            .filter(table -> table.name().equals(relation))
            .findFirst()
            .orElseThrow()
            .columns();
    return key.stream()
        .map(column -> columns.get(column).name())
        .collect(Collectors.joining(", ", "on a shard, by ", ""));
  }
}
