package dev.tallymark.analyzer.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Splits the depots' stage of a plan into its extracts and the remainder. */
public final class FindExtracts {
  private final Stage stage;
  private final Schema schema;
  private final Map<String, Table> tables = new HashMap<>();
  private final Map<String, List<Step>> byHead = new HashMap<>();
  private final Set<String> changing = new HashSet<>();
  private final Set<String> ofOneFact = new HashSet<>();

  private FindExtracts(Stage stage, Schema schema) {
    this.schema = schema;
    this.stage = stage;
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      tables.put(name, table);
      if (table.relation().kind() instanceof Relation.Stream) {
        changing.add(name);
        ofOneFact.add(name);
      } else if (table.relation().kind() instanceof Relation.Tick) {
        changing.add(name);
      }
    }
    for (List<Step> stratum : stage.strata()) {
      for (Step step : stratum) {
        byHead.computeIfAbsent(step.head().relation(), _ -> new ArrayList<>()).add(step);
      }
    }
    grow(changing, steps -> steps.stream().anyMatch(this::changes));
    // A least fixpoint, so nothing on a cycle gets in.
    grow(ofOneFact, steps -> steps.stream().allMatch(this::takesOneFact));
  }

  /** For a plan that is laid out for a fleet. */
  public static Outline in(Plan plan) {
    Set<String> arranged =
        plan.stages().stream()
            .flatMap(stage -> stage.tables().stream())
            .filter(table -> table.arranged().isPresent())
            .map(table -> table.relation().name())
            .collect(Collectors.toSet());
    return new FindExtracts(plan.stages().getFirst(), plan.schema()).split(arranged);
  }

  /** The rows of arranged tables are no part of it: each twin orders those for all its programs. */
  private Outline split(Set<String> arranged) {
    var extracts = new ArrayList<Extract>();
    var others = new ArrayList<Integer>();
    for (int send = 0; send < stage.sends().size(); send++) {
      if (arranged.contains(stage.sends().get(send).relation())) {
        continue;
      }
      if (ofOneFact.contains(stage.sends().get(send).relation())
          && stage.sends().get(send).sample() == 0) {
        extracts.add(new Extract(send, slice(List.of(send), true)));
      } else {
        others.add(send);
      }
    }
    return new Outline(
        List.copyOf(extracts),
        others.isEmpty()
            ? Optional.empty()
            : Optional.of(new Outline.Remainder(List.copyOf(others), slice(others, false))));
  }

  private void grow(Set<String> relations, Predicate<List<Step>> belongs) {
    for (int known = -1; known < relations.size(); ) {
      known = relations.size();
      byHead.forEach(
          (head, steps) -> {
            if (belongs.test(steps)) {
              relations.add(head);
            }
          });
    }
  }

  private boolean changes(Step step) {
    return step instanceof Step.Decide
        || Steps.atoms(step).stream().anyMatch(atom -> changing.contains(atom.relation()));
  }

  private boolean takesOneFact(Step step) {
    if (!(step instanceof Step.Join join)) {
      return false;
    }
    List<Literal.Atom> inputs =
        Literals.atoms(join.body()).stream().filter(a -> changing.contains(a.relation())).toList();
    return inputs.size() == 1
        && ofOneFact.contains(inputs.getFirst().relation())
        && join.body().contains(inputs.getFirst());
  }

  /** The stage with only what these sends follow from. */
  private Form slice(List<Integer> numbers, boolean stateless) {
    List<Send> sends = numbers.stream().map(stage.sends()::get).toList();
    var needed = new LinkedHashMap<String, Table>();
    var wanted = new ArrayDeque<>(sends.stream().map(Send::relation).toList());
    while (!wanted.isEmpty()) {
      String name = wanted.remove();
      if (!needed.containsKey(name)) {
        Table table = requireNonNull(tables.get(name), name);
        if (stateless) {
          table = new Table(table.relation(), false, List.of(), List.of(), List.of());
        }
        needed.put(name, table);
        byHead.getOrDefault(name, List.of()).forEach(step -> wanted.addAll(Steps.inputs(step)));
        wanted.addAll(Steps.groupRelations(table.complete()));
        wanted.addAll(Steps.groupRelations(table.spent()));
      }
    }
    List<List<Step>> strata =
        stage.strata().stream()
            .map(all -> all.stream().filter(s -> needed.containsKey(s.head().relation())).toList())
            .filter(steps -> !steps.isEmpty())
            .toList();
    List<Compaction> compactions =
        stage.compactions().stream()
            .filter(one -> !stateless && needed.containsKey(one.relation()))
            .filter(
                one ->
                    !(one instanceof Compaction.Superseded later) || needed.containsKey(later.by()))
            .toList();
    return Form.of(
        new Stage(List.copyOf(needed.values()), strata, sends, stateless, compactions), schema);
  }
}
