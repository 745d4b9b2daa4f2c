package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.explain.Explanation.Export;
import dev.tallymark.analyzer.explain.Explanation.Kept;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads from a fleet's plan where rules run, what leaves the depots and what is kept. */
final class PlanReports {
  private static final String DEPOTS = "at each depot";

  private final Plan plan;

  /** Where the steps that stem from each place in the source run. */
  private final NavigableMap<Integer, Set<String>> places = new TreeMap<>();

  private final List<Map<String, String>> homes = new ArrayList<>();

  PlanReports(Plan plan) {
    this.plan = plan;
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      Map<String, String> home = homes(stage);
      homes.add(home);
      for (Step step : steps(stage)) {
        String where = home.get(step.head().relation());
        if (where != null && !step.head().span().equals(Span.NOWHERE)) {
          places.computeIfAbsent(step.head().span().start(), _ -> new LinkedHashSet<>()).add(where);
        }
      }
    }
  }

  /** Where a written rule runs, the depots first. */
  List<String> runs(Span rule) {
    return places.subMap(rule.start(), rule.end()).values().stream()
        .flatMap(Set::stream)
        .distinct()
        .sorted(Comparator.comparing(where -> !where.equals(DEPOTS)))
        .toList();
  }

  List<Export> leaves() {
    var leaves = new ArrayList<Export>();
    for (Send send : plan.stages().getFirst().sends()) {
      Table table = table(0, send.relation());
      leaves.add(new Export(send.relation(), columns(table), destination(send, table)));
    }
    return leaves.stream().distinct().toList();
  }

  List<Kept> state() {
    var state = new ArrayList<Kept>();
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      if (plan.stages().get(stage).stateless()) {
        continue;
      }
      for (Table table : plan.stages().get(stage).tables()) {
        String where = homes.get(stage).get(table.relation().name());
        if (where != null) {
          state.add(kept(table, where));
        }
      }
    }
    return state;
  }

  private static Kept kept(Table table, String where) {
    var names = new HashMap<Term.Variable, Term>();
    for (int i = 0; i < table.row().size(); i++) {
      Term.Variable variable = table.row().get(i);
      names.put(variable, new Term.Variable(columns(table).get(i), variable.type()));
    }
    List<Wait> waits =
        Waits.essential(Stream.concat(table.complete().stream(), table.spent().stream()).toList());
    boolean forEver = waits.stream().anyMatch(wait -> wait.through().isEmpty());
    String until =
        waits.stream()
            .map(wait -> Words.sentence(Waits.rename(wait, names)))
            .distinct()
            .collect(Collectors.joining(", and ", "until ", ""));
    return new Kept(
        table.relation().name(), columns(table), where, forEver ? "for ever" : until, forEver);
  }

  /** Where each changing table of a stage is: a derived one is where its inputs were sent. */
  private Map<String, String> homes(int stage) {
    var homes = new HashMap<String, String>();
    List<Table> changing =
        plan.stages().get(stage).tables().stream().filter(t -> !t.complete().isEmpty()).toList();
    if (stage > 0) {
      for (Stage earlier : plan.stages().subList(0, stage)) {
        for (Send send : earlier.sends()) {
          if (send instanceof Send.ByKey keyed && keyed.stage() == stage) {
            homes.put(send.relation(), destination(send, table(stage, send.relation())));
          }
        }
      }
      for (int before = -1; before != homes.size(); ) {
        before = homes.size();
        for (Step step : steps(stage)) {
          reads(step).stream()
              .filter(atom -> homes.containsKey(atom.relation()))
              .findFirst()
              .ifPresent(
                  atom -> homes.putIfAbsent(step.head().relation(), homes.get(atom.relation())));
        }
      }
    }
    var kept = new HashMap<String, String>();
    for (Table table : changing) {
      String name = table.relation().name();
      kept.put(name, stage == 0 ? DEPOTS : homes.getOrDefault(name, "on every shard"));
    }
    return kept;
  }

  private static String destination(Send send, Table table) {
    return switch (send) {
      case Send.ByKey(_, _, var key) when key.isEmpty() -> "gathered on one shard";
      case Send.ByKey(_, _, var key) ->
          key.stream()
              .map(columns(table)::get)
              .collect(Collectors.joining(", ", "on shards, by ", ""));
      case Send.Broadcast _ -> "on every shard";
      case Send.Answer _ -> "at the subscribers";
    };
  }

  private static List<Literal.Atom> reads(Step step) {
    return switch (step) {
      case Step.Join join -> Literals.atoms(join.body());
      case Step.Decide decide -> Literals.atoms(List.of(decide.candidate(), decide.point()));
      case Step.Rank rank -> List.of(rank.members());
    };
  }

  private static List<String> columns(Table table) {
    return table.relation().columns().stream().map(column -> Words.name(column.name())).toList();
  }

  private List<Step> steps(int stage) {
    return plan.stages().get(stage).strata().stream().flatMap(List::stream).toList();
  }

  private Table table(int stage, String relation) {
    return plan.stages().get(stage).tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow();
  }
}
