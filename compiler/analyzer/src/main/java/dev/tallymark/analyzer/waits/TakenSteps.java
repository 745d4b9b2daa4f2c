package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a {@link TakeOver} adds to a plan. It shares no table with the rest, whose arrangements and
 * lifetimes therefore stay as they were planned.
 *
 * <p>Every depot has the rows, since only there can a blinded value meet a table. It sends those
 * that pass the new tests, and sends one again as refuted when it takes a witness. The shards
 * decide between the two, with the need of the step that the rows belong to.
 */
final class TakenSteps {
  private final Plan original;
  private final PlanWays ways;
  private final List<Stage> stages;
  private int relations;

  TakenSteps(Plan original, PlanWays ways) {
    this.original = original;
    this.ways = ways;
    stages = new ArrayList<>(original.stages());
  }

  Plan plan() {
    return original.with(List.copyOf(stages));
  }

  /** Whether the shards work its results out from an arrangement, and hold no candidates. */
  boolean isRecomputed(WaitingStep waiting) {
    return stages.get(waiting.stage()).compactions().stream()
        .anyMatch(
            one ->
                one instanceof Compaction.Recomputed keyed
                    && keyed.tables().contains(waiting.step().head().relation()));
  }

  /** Gives the depots these rows, and returns the atom that reads them. */
  Atom table(Relation model, List<Term> variables, List<OpenRows.Row> rows) {
    Relation table = like(model, "rows");
    atDepots(
        table,
        rows.stream()
            .map(OpenRows.Row::values)
            .distinct()
            .<Step>map(values -> new Step.Join(atom(table, values), List.of()))
            .toList());
    return atom(table, variables);
  }

  /** Has the rows that the body derives wait as that step's own candidates do. */
  void decide(WaitingStep waiting, List<Term> row, List<Literal> body, List<FactWay> witnesses) {
    Step.Decide model = waiting.step();
    Relation open = like(ways.relation(model.candidate().relation()), "" + waiting.model());
    Relation refuted = like(open, "refuted");
    bringTablesOf(body);
    atDepots(open, List.of(join(atom(open, row), body)));
    witnesses.forEach(witness -> bringTablesOf(witness.tests()));
    atDepots(
        refuted,
        witnesses.stream()
            .map(witness -> refutation(atom(refuted, row), atom(open, row), witness))
            .toList());

    List<Term> own = model.candidate().arguments();
    var unrefuted =
        new Literal.Negation(
            List.copyOf(Variables.ofTerms(own)), List.of(atom(refuted, own)), Span.NOWHERE);
    send(open, waiting.stage());
    send(refuted, waiting.stage());
    Step step =
        new Step.Decide(
            model.head(), atom(open, own), unrefuted, model.then(), model.need(), model.order());
    Stage stage = stages.get(waiting.stage());
    stages.set(
        waiting.stage(),
        stage.with(
            stage.tables(),
            stage.strata().stream()
                .map(stratum -> stratum.contains(model) ? plus(stratum, step) : stratum)
                .toList()));
  }

  /** Its equalities go into the fact's atom, so that a fact finds its row by an index. */
  private static Step refutation(Atom head, Atom open, FactWay witness) {
    Set<Variable> outer = Variables.of(open);
    var values = new HashMap<Variable, Term>();
    for (Variable column : Variables.of(witness.fact())) {
      witness.equalTo(column).stream()
          .filter(value -> outer.containsAll(Variables.of(value)))
          .findFirst()
          .ifPresent(value -> values.put(column, value));
    }
    return join(
        head,
        Substitution.of(values)
            .body(Literals.concat(List.of(witness.fact(), open), witness.tests()))
            .stream()
            .filter(test -> !PlanWays.isEquality(test, Term::equals))
            .toList());
  }

  /** With short names, since those that tell a variable's origin are long. */
  private static Step join(Atom head, List<Literal> body) {
    var names = new HashMap<Variable, Term>();
    Substitution brief =
        Substitution.by(
            one -> names.computeIfAbsent(one, _ -> new Variable("v" + names.size(), one.type())));
    return new Step.Join(brief.apply(head), brief.body(body));
  }

  /** The tables, and what follows from them, that only the shards have read so far. */
  private void bringTablesOf(List<Literal> body) {
    Set<String> needed = ways.beneath(Literals.atoms(body).stream().map(Atom::relation).toList());
    for (Stage stage : original.stages()) {
      Stage depots = stages.getFirst();
      List<Table> lacking =
          stage.tables().stream()
              .filter(table -> needed.contains(table.relation().name()) && !has(depots, table))
              .toList();
      List<String> names = lacking.stream().map(table -> table.relation().name()).toList();
      Stream<List<Step>> strata =
          stage.strata().stream()
              .map(
                  all ->
                      all.stream().filter(step -> names.contains(step.head().relation())).toList())
              .filter(all -> !all.isEmpty());
      stages.set(
          0,
          depots.with(
              Stream.concat(depots.tables().stream(), lacking.stream()).toList(),
              Stream.concat(depots.strata().stream(), strata).toList()));
    }
  }

  private static boolean has(Stage stage, Table table) {
    return stage.tables().stream()
        .anyMatch(one -> one.relation().name().equals(table.relation().name()));
  }

  private void atDepots(Relation relation, List<Step> steps) {
    Stage depots = stages.getFirst();
    stages.set(
        0,
        depots.with(
            plus(
                depots.tables(), new Table(relation, false, rowOf(relation), List.of(), List.of())),
            steps.isEmpty() ? depots.strata() : plus(depots.strata(), steps)));
  }

  /** The shards keep both tables, which are small, so no repeat can open a wait again. */
  private void send(Relation relation, int target) {
    List<Integer> key = IntStream.range(0, relation.columns().size()).boxed().toList();
    Stage depots = stages.getFirst();
    stages.set(
        0,
        new Stage(
            depots.tables(),
            depots.strata(),
            plus(depots.sends(), new Send.ByKey(relation.name(), target, key, 0)),
            depots.stateless(),
            depots.compactions()));
    List<Wait> never =
        original.streams().stream()
            .<Wait>map(stream -> new Wait.Close(stream, new Wait.Every(), List.of()))
            .toList();
    Stage stage = stages.get(target);
    stages.set(
        target,
        stage.with(
            plus(stage.tables(), new Table(relation, true, rowOf(relation), never, never)),
            stage.strata()));
  }

  private Relation like(Relation model, String kind) {
    String name = WaitingStep.TAKEN + kind + "/" + relations++;
    return new Relation(name, model.columns(), new Relation.Derived(), Span.NOWHERE);
  }

  private static List<Variable> rowOf(Relation relation) {
    return IntStream.range(0, relation.columns().size())
        .mapToObj(i -> new Variable("v" + i, relation.columns().get(i).type()))
        .toList();
  }

  private static Atom atom(Relation relation, List<Term> arguments) {
    return new Atom(relation.name(), arguments, Span.NOWHERE);
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
