package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A received table that a recursion extends, in which each row has its parent's key and starting
 * time, as {@code inside} has the item and when it was first packed. Such a table can be filtered
 * on that key: the rows of a key are then derived when it is first wanted, as with magic sets.
 *
 * @param keptUntil for it and the tables that extend it, the waits after which no row that might
 *     yet be derived from theirs is of any use
 */
public record Lineage(String relation, int key, Map<String, List<Wait>> keptUntil) {

  /** {@code extracted} are the tables of the stage that receive one extract and nothing else. */
  static Optional<Lineage> of(Plan plan, Stage stage, Table table, Collection<String> extracted) {
    String name = table.relation().name();
    List<Step> steps = derivers(stage, name);
    boolean linear =
        steps.stream().allMatch(step -> step instanceof Step.Join && parents(step).size() == 1);
    if (steps.isEmpty() || !linear || isCandidate(stage, name)) {
      return Optional.empty();
    }
    List<Integer> inherited =
        IntStream.range(0, table.row().size())
            .filter(column -> steps.stream().allMatch(step -> inherits(step, column)))
            .boxed()
            .toList();
    Optional<Integer> key =
        inherited.stream().filter(column -> FindFilter.isKey(table.row().get(column))).findFirst();
    Optional<Lag> lag =
        inherited.stream()
            .flatMap(column -> Lag.past(column, table.spent(), table.row()).stream())
            .findFirst();
    if (key.isEmpty() || lag.isEmpty()) {
      return Optional.empty();
    }
    var keptUntil = new LinkedHashMap<String, List<Wait>>();
    keptUntil.put(name, waits(lag.get(), table.row().get(lag.get().column())));
    Needs needs = Needs.of(joinsOf(plan));
    for (Step step : steps) {
      List<Literal> body = Origins.body(step);
      Term start = step.head().arguments().get(lag.get().column());
      for (Atom other : Origins.atoms(body)) {
        Table link = table(stage, other.relation());
        if (other.relation().equals(name) || link.relation().kind() instanceof Relation.Static) {
          continue;
        }
        OptionalInt later =
            IntStream.range(0, other.arguments().size())
                .filter(column -> Linear.isInteger(other.arguments().get(column).type()))
                .filter(column -> needs.proves(body, start, other.arguments().get(column)))
                .findFirst();
        if (later.isEmpty()
            || !extracted.contains(other.relation())
            || !derivers(stage, other.relation()).isEmpty()) {
          return Optional.empty();
        }
        keptUntil.merge(
            other.relation(),
            waits(lag.get(), link.row().get(later.getAsInt())),
            SharedStage::both);
      }
    }
    return Optional.of(new Lineage(name, key.get(), keptUntil));
  }

  /** The atoms of the step's own relation. */
  static List<Atom> parents(Step step) {
    return Origins.atoms(Origins.body(step)).stream()
        .filter(atom -> atom.relation().equals(step.head().relation()))
        .toList();
  }

  private static boolean inherits(Step step, int column) {
    return step.head().arguments().get(column) instanceof Term.Variable value
        && parents(step).getFirst().arguments().get(column).equals(value);
  }

  private static List<Wait> waits(Lag lag, Term time) {
    var waits = new ArrayList<Wait>();
    for (Lag.Part part : lag.parts()) {
      List<Term> through = List.of(Linear.of(time).plus(part.millis()).toTerm());
      waits.add(
          part.stream().isPresent()
              ? new Wait.Close(part.stream().get(), new Wait.Every(), through)
              : new Wait.Ticks(through));
    }
    return waits;
  }

  /** To prove things of. A relation that has another kind of step is left without rules. */
  private static Program joinsOf(Plan plan) {
    var relations = new LinkedHashMap<String, Relation>();
    var steps = new ArrayList<Step>();
    for (Stage stage : plan.stages()) {
      stage.tables().forEach(table -> relations.put(table.relation().name(), table.relation()));
      stage.strata().forEach(steps::addAll);
    }
    List<String> opaque =
        steps.stream()
            .filter(step -> !(step instanceof Step.Join))
            .map(step -> step.head().relation())
            .toList();
    List<Rule> rules =
        steps.stream()
            .filter(step -> !opaque.contains(step.head().relation()))
            .map(step -> new Rule(step.head(), Origins.body(step), Span.NOWHERE))
            .toList();
    return new Program(plan.schema(), relations, rules, List.of());
  }

  private static List<Step> derivers(Stage stage, String relation) {
    return stage.strata().stream()
        .flatMap(List::stream)
        .filter(step -> step.head().relation().equals(relation))
        .toList();
  }

  private static boolean isCandidate(Stage stage, String relation) {
    return stage.strata().stream()
        .flatMap(List::stream)
        .anyMatch(
            step ->
                step instanceof Step.Decide decide
                    && decide.candidate().relation().equals(relation));
  }

  private static Table table(Stage stage, String relation) {
    return stage.tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow();
  }
}
