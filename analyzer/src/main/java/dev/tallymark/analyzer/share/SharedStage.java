package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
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
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A stage of a twin, made ready to be handed some of its tuples late or never.
 *
 * <p>An engine takes a tuple that comes when it is complete for a repeat. So a table that may be
 * filtered is complete only once it is spent too, and a silence's survivors get a table of their
 * own, which is complete only once they are due.
 *
 * @param extracted the tables that receive one extract and nothing else, with its id
 * @param filterable those of them that some filter can do without rows of, and when a row is spent
 */
public record SharedStage(
    Stage stage,
    Map<String, Long> extracted,
    Map<String, Optional<Lag>> filterable,
    List<Lineage> lineages,
    Optional<Silence> silence) {

  public static SharedStage of(Plan plan, List<Extract> extracts, int number) {
    Stage original = plan.stages().get(number);
    Map<String, Long> extracted = extracted(plan, extracts, number);
    Optional<Silence> silence =
        FindSilence.in(plan.stages().getFirst(), original, extracted.keySet());
    Stage stage = silence.map(one -> withSurvivors(original, one)).orElse(original);
    // Where nearly every fact is a candidate, nearly every key would be wanted.
    boolean broad = silence.filter(one -> !one.pattern().alsoWitness().isEmpty()).isPresent();
    List<Lineage> lineages = broad ? List.of() : lineages(plan, stage, extracted.keySet());
    var filterable = new LinkedHashMap<String, Optional<Lag>>();
    var tables = new ArrayList<Table>();
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      List<Wait> spent = table.spent();
      for (Lineage lineage : lineages) {
        spent = both(spent, lineage.keptUntil().getOrDefault(name, List.of()));
      }
      if (extracted.containsKey(name)
          && !table.complete().isEmpty()
          && FindFilter.of(stage, lineages, List.of(name), _ -> 0).isPresent()) {
        spent = both(spent, needs(stage, table));
        filterable.put(name, Lag.of(spent, table.row()));
        tables.add(completeOnce(table, table.relation(), spent));
      } else {
        tables.add(
            new Table(table.relation(), table.received(), table.row(), table.complete(), spent));
      }
    }
    return new SharedStage(
        new Stage(tables, stage.strata(), stage.sends(), stage.stateless()),
        extracted,
        filterable,
        lineages,
        silence);
  }

  /** Only those that can be filtered, since it costs to keep their links longer. */
  private static List<Lineage> lineages(Plan plan, Stage stage, Collection<String> extracted) {
    return stage.tables().stream()
        .filter(table -> extracted.contains(table.relation().name()))
        .flatMap(table -> Lineage.of(plan, stage, table, extracted).stream())
        .filter(
            one -> FindFilter.of(stage, List.of(one), List.of(one.relation()), _ -> 0).isPresent())
        .toList();
  }

  /** Whether the send leads to that stage. */
  public static boolean reaches(Send send, int stage) {
    return (send instanceof Send.ByKey byKey && byKey.stage() == stage)
        || (send instanceof Send.Broadcast broadcast && broadcast.stage() == stage);
  }

  private static Map<String, Long> extracted(Plan plan, List<Extract> extracts, int number) {
    List<String> received =
        plan.stages().stream()
            .flatMap(stage -> stage.sends().stream())
            .filter(send -> reaches(send, number))
            .map(Send::relation)
            .toList();
    var extracted = new LinkedHashMap<String, Long>();
    for (Extract extract : extracts) {
      Send send = plan.stages().getFirst().sends().get(extract.send());
      if (reaches(send, number) && Collections.frequency(received, send.relation()) == 1) {
        extracted.put(send.relation(), extract.id());
      }
    }
    return extracted;
  }

  /**
   * A survivor passes the same step, with its need and its seal, under a point that always holds.
   */
  private static Stage withSurvivors(Stage stage, Silence silence) {
    var tables = new ArrayList<>(stage.tables());
    for (Table table : stage.tables()) {
      Relation old = table.relation();
      if (old.name().equals(silence.candidates())) {
        var relation = new Relation(silence.survivors(), old.columns(), old.kind(), old.span());
        tables.add(completeOnce(table, relation, needs(stage, table)));
      }
    }
    var never = Literals.equal(new Term.Numeric(0, Type.NUMBER), new Term.Numeric(1, Type.NUMBER));
    var strata = new ArrayList<List<Step>>();
    for (List<Step> stratum : stage.strata()) {
      var steps = new ArrayList<>(stratum);
      for (Step step : stratum) {
        if (step instanceof Step.Decide(var head, Atom candidate, _, var then, var need, var order)
            && candidate.relation().equals(silence.candidates())) {
          var survivor = new Atom(silence.survivors(), candidate.arguments(), candidate.span());
          var holds = new Literal.Negation(List.of(), List.of(never), Span.NOWHERE);
          steps.add(new Step.Decide(head, survivor, holds, then, need, order));
        }
      }
      strata.add(steps);
    }
    return new Stage(tables, strata, stage.sends(), stage.stateless());
  }

  private static Table completeOnce(Table table, Relation relation, List<Wait> spent) {
    return new Table(relation, true, table.row(), both(table.complete(), spent), List.of());
  }

  /** What the table's rows wait for as candidates. {@link Table#spent} leaves that out. */
  private static List<Wait> needs(Stage stage, Table table) {
    var needs = new ArrayList<Wait>();
    for (Step step : stage.strata().stream().flatMap(List::stream).toList()) {
      if (step instanceof Step.Decide decide
          && decide.candidate().relation().equals(table.relation().name())) {
        Function<Variable, Term> overRow =
            variable -> {
              int column = decide.candidate().arguments().indexOf(variable);
              return column >= 0
                  ? table.row().get(column)
                  : new Variable(variable.name() + "'", variable.type());
            };
        decide.need().forEach(wait -> needs.add(renamed(wait, Substitution.by(overRow))));
      }
    }
    return needs;
  }

  private static Wait renamed(Wait wait, Substitution names) {
    if (!(wait instanceof Wait.Close close)) {
      return new Wait.Ticks(names.terms(wait.through()));
    }
    Wait.Owners owners =
        switch (close.owners()) {
          case Wait.Every every -> every;
          case Wait.One(Term depot) -> new Wait.One(names.apply(depot));
          case Wait.Group(Variable depot, List<Literal> body) ->
              new Wait.Group((Variable) names.apply(depot), names.body(body));
        };
    return new Wait.Close(close.stream(), owners, names.terms(close.through()));
  }

  static List<Wait> both(List<Wait> some, List<Wait> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }
}
