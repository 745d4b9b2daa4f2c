package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of a {@link Compaction.Recomputed}, taken out of their stage to be run key by key.
 *
 * @param own those steps as a stage of their own. It receives the arranged table, forgets nothing,
 *     and sends the tables that the rest of the stage uses.
 * @param leastRows a key with fewer rows sends nothing
 * @param seed a key sends nothing until one of its rows has this constant
 * @param onlyAnswers whether each tuple that it sends leads to answers by itself, and to no more
 */
public record KeyedSteps(
    Stage own, List<String> tables, long leastRows, Optional<Seed> seed, boolean onlyAnswers) {
  /** The column is one of the arranged table. */
  public record Seed(int column, Term.Symbol constant) {}

  /** The rest of the stage is handed a tuple twice only after a restart. */
  private static final int RECENT_ROWS = 16;

  static Optional<KeyedSteps> of(Table source, Stage stage, Schema schema) {
    return stage.compactions().stream()
        .filter(one -> one.relation().equals(source.relation().name()))
        .filter(Compaction.Recomputed.class::isInstance)
        .findFirst()
        .map(one -> of(source, ((Compaction.Recomputed) one).tables(), stage, schema));
  }

  private static KeyedSteps of(Table source, List<String> tables, Stage stage, Schema schema) {
    List<List<Step>> strata = strataWhere(stage, tables::contains);
    List<Step> others =
        strataWhere(stage, head -> !tables.contains(head)).stream().flatMap(List::stream).toList();
    var used = new LinkedHashSet<String>();
    stage.sends().forEach(send -> used.add(send.relation()));
    others.forEach(step -> used.addAll(Steps.inputs(step)));
    used.retainAll(tables);
    var sends = new ArrayList<Send>();
    used.forEach(table -> sends.add(new Send.Answer(table, sends.size())));

    String stream = schema.streams().get(source.arranged().orElseThrow().stream()).name();
    List<Wait> never = List.of(new Wait.Close(stream, new Wait.Every(), List.of()));
    List<Table> ownTables =
        stage.tables().stream()
            .filter(table -> table.equals(source) || tables.contains(table.relation().name()))
            .map(table -> new Table(table.relation(), table.received(), table.row(), never, never))
            .toList();
    Map<String, Long> leastRows = leastRows(source.relation().name(), strata);
    return new KeyedSteps(
        new Stage(ownTables, strata, List.copyOf(sends), false),
        tables,
        used.stream().mapToLong(table -> leastRows.getOrDefault(table, 1L)).min().orElse(1),
        seed(source, strata.stream().flatMap(List::stream).toList(), used),
        leadOnlyToAnswers(used, others, stage));
  }

  /** Every row has the constants of the arrangement's guards, so those are of no use. */
  private static Optional<Seed> seed(Table source, List<Step> steps, Set<String> used) {
    ArrangementSpec spec = source.arranged().orElseThrow();
    return steps.stream()
        .flatMap(step -> seedsOf(step, source))
        .distinct()
        .filter(
            seed ->
                spec.guards().stream()
                    .noneMatch(guard -> guard.column() == spec.columns().get(seed.column())))
        .filter(seed -> Collections.disjoint(used, derivedWithout(seed, source, steps)))
        .findFirst();
  }

  private static Stream<Seed> seedsOf(Step step, Table source) {
    var seeds = new ArrayList<Seed>();
    for (Atom atom : Steps.atoms(step)) {
      for (int column = 0; column < atom.arguments().size(); column++) {
        if (atom.relation().equals(source.relation().name())
            && atom.arguments().get(column) instanceof Term.Symbol constant) {
          seeds.add(new Seed(column, constant));
        }
      }
    }
    return seeds.stream();
  }

  private static Set<String> derivedWithout(Seed seed, Table source, List<Step> steps) {
    var derived = new HashSet<>(Set.of(source.relation().name()));
    for (int known = 0; known < derived.size(); ) {
      known = derived.size();
      for (Step step : steps) {
        if (derived.containsAll(Steps.inputs(step))
            && seedsOf(step, source).noneMatch(seed::equals)) {
          derived.add(step.head().relation());
        }
      }
    }
    return derived;
  }

  /** The rest of the stage, which receives what these steps send. */
  public Stage applyTo(Stage stage) {
    List<String> handed = own.sends().stream().map(Send::relation).toList();
    var rest = new ArrayList<Table>();
    for (Table table : stage.tables()) {
      if (handed.contains(table.relation().name())) {
        rest.add(new Table(table.relation(), true, table.row(), table.complete(), table.spent()));
      } else if (!tables.contains(table.relation().name())) {
        rest.add(table);
      }
    }
    var compactions = new ArrayList<>(stage.compactions());
    handed.forEach(table -> compactions.add(new Compaction.Recent(table, RECENT_ROWS)));
    return new Stage(
        rest,
        strataWhere(stage, head -> !tables.contains(head)),
        stage.sends(),
        false,
        compactions);
  }

  private static List<List<Step>> strataWhere(Stage stage, Predicate<String> head) {
    return stage.strata().stream()
        .map(steps -> steps.stream().filter(step -> head.test(step.head().relation())).toList())
        .filter(steps -> !steps.isEmpty())
        .toList();
  }

  /**
   * For each table, how many rows its tuples take at least. Only a count says more than one: its
   * n-th rank takes n rows, if each row gives at most one member.
   */
  private static Map<String, Long> leastRows(String source, List<List<Step>> strata) {
    var least = new HashMap<String, Long>();
    var oneForEachRow = new HashSet<>(Set.of(source));
    var ranksOfRows = new HashSet<String>();
    var soleSteps = new HashMap<String, Step>();
    for (List<Step> stratum : strata) {
      var found = new HashMap<String, Long>();
      for (Step step : stratum) {
        long rows = 1;
        for (Atom atom : Steps.atoms(step)) {
          rows =
              Math.max(
                  rows,
                  ranksOfRows.contains(atom.relation())
                          && atom.arguments().getLast() instanceof Term.Numeric rank
                      ? rank.bits()
                      : least.getOrDefault(atom.relation(), 1L));
        }
        found.merge(step.head().relation(), rows, Math::min);
      }
      least.putAll(found);

      Step step = stratum.getFirst();
      List<Atom> atoms = Steps.atoms(step);
      if (stratum.size() == 1) {
        soleSteps.put(step.head().relation(), step);
        if (step instanceof Step.Rank rank
            && soleSteps.get(rank.members().relation()) instanceof Step.Join members
            && Steps.atoms(members).stream()
                .anyMatch(
                    atom ->
                        oneForEachRow.contains(atom.relation())
                            && namesTheMember(atom, members, rank))) {
          ranksOfRows.add(step.head().relation());
        }
      }
      if (stratum.size() == 1
          && atoms.size() == 1
          && oneForEachRow.contains(atoms.getFirst().relation())) {
        if (step instanceof Step.Rank) {
          ranksOfRows.add(step.head().relation());
        } else if (Steps.asRule(step).body().stream().noneMatch(Literal.Range.class::isInstance)) {
          oneForEachRow.add(step.head().relation());
        }
      }
    }
    return least;
  }

  /** Whether the members of one group differ in what they take from this atom. */
  private static boolean namesTheMember(Atom atom, Step.Join members, Step.Rank rank) {
    List<Variable> group = Steps.group(rank);
    List<Term> head = members.head().arguments();
    return IntStream.range(0, head.size())
        .allMatch(
            column ->
                group.contains(rank.members().arguments().get(column))
                    || atom.arguments().contains(head.get(column)));
  }

  private static boolean leadOnlyToAnswers(Set<String> handed, List<Step> others, Stage stage) {
    var fixed = new HashSet<String>();
    stage.tables().stream()
        .filter(table -> table.complete().isEmpty())
        .forEach(table -> fixed.add(table.relation().name()));
    var reached = new HashSet<>(handed);
    for (int known = 0; known < reached.size(); ) {
      known = reached.size();
      for (Step step : others) {
        List<String> read = Steps.inputs(step).stream().filter(in -> !fixed.contains(in)).toList();
        if (read.stream().anyMatch(reached::contains)) {
          if (!(step instanceof Step.Join) || read.size() > 1) {
            return false;
          }
          reached.add(step.head().relation());
        }
      }
    }
    return stage.sends().stream()
        .allMatch(send -> send instanceof Send.Answer || !reached.contains(send.relation()));
  }
}
