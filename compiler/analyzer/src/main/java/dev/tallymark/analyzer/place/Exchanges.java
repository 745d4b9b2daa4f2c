package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Lays the shards' steps out in stages, and adds the sends between them. A step joins the stage of
 * its inputs unless they lie by the wrong key.
 */
final class Exchanges {
  static final String ROUTED = "/routed";

  private static final int DEPOTS = 0;
  private static final int FIRST = 1;

  private record Delivery(String relation, Route route, int stage) {}

  private final Division division;
  private final Feeds feeds;
  private final Namespace names;

  private final Partitioner partitioner;
  private final List<Unit> units = new ArrayList<>();
  private final Map<String, Unit> unitOf = new HashMap<>();
  private final Map<String, Integer> stageOf = new HashMap<>();
  private final Map<Delivery, String> tables = new HashMap<>();
  private final List<Outline> outlines = new ArrayList<>();

  private Exchanges(Division division, Namespace names, boolean spread) {
    this.division = division;
    this.feeds = division.feeds();
    this.names = names;
    this.partitioner = new Partitioner(division, names, spread);
  }

  static List<Outline> lay(Division division, List<String> outputs, Namespace names) {
    List<Outline> spread = lay(new Exchanges(division, names, true), outputs);
    return GatheredStreams.areAllThatIsSpread(spread.get(DEPOTS), names)
        ? lay(new Exchanges(division, names, false), outputs)
        : spread;
  }

  private static List<Outline> lay(Exchanges exchanges, List<String> outputs) {
    exchanges.partition();
    exchanges.postpone();
    exchanges.outline(DEPOTS).steps.addAll(exchanges.division.atDepots());
    exchanges.outline(FIRST);
    exchanges.units.forEach(exchanges::place);
    for (int i = 0; i < outputs.size(); i++) {
      exchanges.answer(outputs.get(i), i);
    }
    return exchanges.outlines;
  }

  /** Gives each unit its keys, and the earliest stage that they allow. */
  private void partition() {
    Map<Integer, List<Step>> byComponent =
        division.onShards().stream()
            .collect(
                Collectors.groupingBy(
                    step -> feeds.dependencies().componentOf(step.head().relation()),
                    TreeMap::new,
                    Collectors.toList()));
    byComponent.forEach(
        (component, steps) -> {
          Unit unit =
              partitioner.partition(feeds.dependencies().components().get(component), steps);
          int stage = FIRST;
          for (Delivery input : inputs(unit, FIRST)) {
            stage = Math.max(stage, source(input.relation()) + hops(input));
          }
          units.add(unit);
          for (String relation : unit.relations()) {
            unitOf.put(relation, unit);
            stageOf.put(relation, stage);
          }
        });
  }

  /** Moves each unit up to its first reader, so that what already lies right is not sent again. */
  private void postpone() {
    var latest = new HashMap<String, Integer>();
    for (Unit unit : units.reversed()) {
      int stage =
          unit.relations().stream()
              .filter(latest::containsKey)
              .map(latest::get)
              .min(Comparator.naturalOrder())
              .orElse(source(unit.relations().getFirst()));
      unit.relations().forEach(relation -> stageOf.put(relation, stage));
      for (Delivery input : inputs(unit, stage)) {
        latest.merge(input.relation(), stage - hops(input), Math::min);
      }
    }
  }

  private void place(Unit unit) {
    int stage = source(unit.relations().getFirst());
    for (String relation : unit.relations()) {
      if (division.begunAtDepots(relation)) {
        send(relation, DEPOTS, requireNonNull(unit.entries().get(relation)), stage);
      }
    }
    for (Unit.Routed routed : unit.steps()) {
      Step step =
          Steps.mapAtoms(
              routed.step(),
              atom -> {
                Route route = routed.routes().get(atom);
                return route == null
                    ? atom
                    : Steps.renamed(atom, table(new Delivery(atom.relation(), route, stage)));
              });
      outline(stage).steps.add(step);
    }
  }

  private void answer(String relation, int output) {
    int stage = Math.max(FIRST, source(relation));
    boolean there = source(relation) == stage || outline(stage).received.contains(relation);
    String table = there ? relation : table(new Delivery(relation, new Route.Anywhere(), stage));
    outline(stage).sends.add(new Send.Answer(table, output));
  }

  /** The table in which a stage finds a relation by that route. */
  private String table(Delivery wanted) {
    String relation = wanted.relation();
    int from = source(relation);
    if (from == wanted.stage()) {
      return relation;
    }
    Route route =
        wanted.route() instanceof Route.Anywhere ? partitioner.anyKey(relation) : wanted.route();
    return tables.computeIfAbsent(
        new Delivery(relation, route, wanted.stage()),
        _ -> {
          String table = relation;
          // The stage has the name already: under another key, or by computing it from ticks.
          if (outline(wanted.stage()).received.contains(relation) || fromTicks(relation)) {
            table = names.declareLike(relation + ROUTED, relation);
            outline(from).steps.add(Steps.copy(table, relation, names));
          }
          send(table, from, route, wanted.stage());
          return table;
        });
  }

  private void send(String table, int from, Route route, int to) {
    outline(from)
        .sends
        .add(
            route instanceof Route.Keyed(var columns)
                ? new Send.ByKey(table, to, columns, 0)
                : new Send.Broadcast(table, to));
    outline(to).received.add(table);
  }

  private static List<Delivery> inputs(Unit unit, int stage) {
    return unit.steps().stream()
        .flatMap(routed -> routed.routes().entrySet().stream())
        .map(entry -> new Delivery(entry.getKey().relation(), entry.getValue(), stage))
        .toList();
  }

  /** The stage that has all of a relation first. */
  private int source(String relation) {
    return division.homes().local(relation) ? DEPOTS : stageOf.getOrDefault(relation, FIRST);
  }

  private int hops(Delivery input) {
    Unit unit = unitOf.get(input.relation());
    boolean liesRight =
        unit != null
            && switch (input.route()) {
              case Route.Anywhere _ -> true;
              case Route.Everywhere _ -> false;
              case Route.Keyed(var columns) -> columns.equals(unit.keys().get(input.relation()));
            };
    return liesRight ? 0 : 1;
  }

  private boolean fromTicks(String relation) {
    return feeds.feed(relation) == Feeds.Feed.TICKS;
  }

  private Outline outline(int stage) {
    while (outlines.size() <= stage) {
      outlines.add(new Outline());
    }
    return outlines.get(stage);
  }
}
