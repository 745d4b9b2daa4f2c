package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads off a fleet's plan where each rule runs, in an analyst's words. */
public final class Whereabouts {
  /** The send that a relation's tuples stem from, and how many steps lie between. */
  private record Origin(Send send, int distance) {}

  private static final Comparator<Origin> KEYED_THEN_NEAREST =
      Comparator.<Origin, Boolean>comparing(origin -> origin.send instanceof Send.Broadcast)
          .thenComparingInt(Origin::distance);

  /** By the span of a rule's head, which its steps share. */
  private final Map<Span, Set<String>> places = new HashMap<>();

  public Whereabouts(Plan plan) {
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      List<Step> steps = plan.stages().get(stage).strata().stream().flatMap(List::stream).toList();
      Map<String, Origin> origins = origins(plan, stage, steps);
      for (Step step : steps) {
        Set<String> found = places.computeIfAbsent(step.head().span(), _ -> new LinkedHashSet<>());
        if (stage == 0) {
          found.add("at each depot");
        }
        Steps.inputs(step).stream()
            .map(origins::get)
            .filter(Objects::nonNull)
            .min(KEYED_THEN_NEAREST)
            .ifPresent(origin -> found.add(words(plan, origin.send)));
      }
    }
  }

  /** One entry for each place that does a part of the rule. Empty if no output depends on it. */
  public List<String> of(Rule rule) {
    Set<String> found = places.get(rule.head().span());
    return found == null
        ? List.of()
        : found.isEmpty() ? List.of("on every shard") : List.copyOf(found);
  }

  private static Map<String, Origin> origins(Plan plan, int stage, List<Step> steps) {
    var readers = new HashMap<String, List<String>>();
    for (Step step : steps) {
      for (String input : Steps.inputs(step)) {
        readers.computeIfAbsent(input, _ -> new ArrayList<>()).add(step.head().relation());
      }
    }
    var origins = new HashMap<String, Origin>();
    var changed = new ArrayDeque<String>();
    for (Send send : plan.stages().stream().flatMap(sender -> sender.sends().stream()).toList()) {
      if (arrives(send, stage) && improves(origins, send.relation(), new Origin(send, 0))) {
        changed.add(send.relation());
      }
    }
    while (!changed.isEmpty()) {
      String relation = changed.remove();
      Origin origin = requireNonNull(origins.get(relation));
      for (String reader : readers.getOrDefault(relation, List.of())) {
        if (improves(origins, reader, new Origin(origin.send, origin.distance + 1))) {
          changed.add(reader);
        }
      }
    }
    return origins;
  }

  private static boolean improves(Map<String, Origin> origins, String relation, Origin origin) {
    Origin held = origins.get(relation);
    if (held != null && KEYED_THEN_NEAREST.compare(held, origin) <= 0) {
      return false;
    }
    origins.put(relation, origin);
    return true;
  }

  private static boolean arrives(Send send, int stage) {
    return switch (send) {
      case Send.ByKey byKey -> byKey.stage() == stage;
      case Send.Broadcast broadcast -> broadcast.stage() == stage;
      case Send.Answer _ -> false;
    };
  }

  private static String words(Plan plan, Send send) {
    if (!(send instanceof Send.ByKey(var relation, int stage, var key, _, _))) {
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
