package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Fills in outlines: the tables, the steps that each stage repeats for itself, and the strata. */
final class StageBuilder {
  private final Namespace names;
  private final Lifetimes lifetimes;
  private final Feeds feeds;
  private final Map<String, List<Step>> ambient;
  private final List<Step> atDepots;

  /** {@code ambient} are the steps that no stream feeds. They run wherever they are read. */
  StageBuilder(
      List<Outline> outlines,
      List<Step> ambient,
      Map<String, ArrangementSpec> arranged,
      Namespace names) {
    var all = new ArrayList<>(ambient);
    outlines.forEach(outline -> all.addAll(outline.steps));
    this.names = names;
    this.lifetimes = new Lifetimes(all, arranged, names);
    this.feeds = Feeds.of(Steps.program(all, names));
    this.ambient = byHead(ambient);
    this.atDepots = outlines.getFirst().steps;
  }

  Stage build(Outline outline, boolean inFleet, boolean atDepot) {
    var steps = new ArrayList<>(outline.steps);
    var relations = new LinkedHashSet<>(outline.received);
    for (Step step : outline.steps) {
      relations.add(step.head().relation());
    }
    var wanted = new ArrayList<String>();
    outline.steps.forEach(step -> wanted.addAll(Steps.inputs(step)));
    outline.sends.forEach(send -> wanted.add(send.relation()));
    include(wanted, relations, steps);

    // Waits may name static relations that no step reads. Their tables have no waits in turn.
    Map<String, Set<Step>> readers = readers(steps);
    var tables = new LinkedHashMap<String, Table>();
    while (tables.size() < relations.size()) {
      for (String relation : List.copyOf(relations)) {
        if (!tables.containsKey(relation)) {
          List<Step> reading = List.copyOf(readers.getOrDefault(relation, Collections.emptySet()));
          Table table = lifetimes.table(relation, outline.received.contains(relation), reading);
          tables.put(relation, table);
          include(Steps.groupRelations(table.complete()), relations, steps);
          include(Steps.groupRelations(table.spent()), relations, steps);
        }
      }
    }
    for (Compaction compaction : outline.compactions) {
      if (compaction instanceof Compaction.Recomputed(String source, List<String> recomputed)) {
        tables.computeIfPresent(
            source, (_, rows) -> DerivationSpan.extend(rows, recomputed, atDepots, steps, names));
      }
    }
    var stage =
        new Stage(
            List.copyOf(tables.values()),
            strata(steps),
            List.copyOf(outline.sends),
            atDepot && stateless(outline.steps),
            List.copyOf(outline.compactions));
    return Compactions.addTo(stage, lifetimes, inFleet);
  }

  private void include(List<String> wanted, Set<String> relations, List<Step> steps) {
    var queue = new ArrayDeque<>(wanted);
    while (!queue.isEmpty()) {
      String relation = queue.remove();
      if (relations.add(relation)) {
        for (Step step : ambient.getOrDefault(relation, List.of())) {
          steps.add(step);
          queue.addAll(Steps.inputs(step));
        }
      }
    }
  }

  private List<List<Step>> strata(List<Step> steps) {
    Map<String, List<Step>> byHead = byHead(steps);
    var strata = new ArrayList<List<Step>>();
    var fixed = new ArrayList<List<Step>>();
    for (List<String> component : Dependencies.of(Steps.program(steps, names)).components()) {
      List<Step> stratum =
          component.stream()
              .flatMap(name -> byHead.getOrDefault(name, List.of()).stream())
              .toList();
      if (!stratum.isEmpty()) {
        // Static relations go first, since any wait may ask them which depots it is for.
        (feeds.feed(component.getFirst()) == Feeds.Feed.NOTHING ? fixed : strata).add(stratum);
      }
    }
    strata.addAll(0, fixed);
    return List.copyOf(strata);
  }

  /** Whether no tuple ever meets another, and none goes round a cycle. */
  private boolean stateless(List<Step> steps) {
    return steps.stream()
        .allMatch(
            step ->
                step instanceof Step.Join join
                    && join.body().stream().filter(literal -> !feeds.fixed(literal)).count() == 1
                    && join.body().stream()
                        .noneMatch(literal -> feeds.recurses(join.head().relation(), literal)));
  }

  private static Map<String, Set<Step>> readers(List<Step> steps) {
    var readers = new HashMap<String, Set<Step>>();
    for (Step step : steps) {
      for (Literal.Atom atom : Steps.atoms(step)) {
        readers.computeIfAbsent(atom.relation(), _ -> new LinkedHashSet<>()).add(step);
      }
    }
    return readers;
  }

  private static Map<String, List<Step>> byHead(List<Step> steps) {
    return steps.stream().collect(Collectors.groupingBy(step -> step.head().relation()));
  }
}
