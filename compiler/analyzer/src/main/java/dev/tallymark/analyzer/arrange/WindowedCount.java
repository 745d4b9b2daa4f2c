package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Depots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A count or a sum of the distinct <i>members</i> that a rule selects from an arranged table, for
 * each window of its clock and each group. Every member has its row's key, so one operator can tell
 * repeats from the key's other rows, and the engine needs no set of them. It is handed one row of
 * each group with the group's total, instead.
 *
 * @param evaluator for a row that the operator cannot evaluate alone. It sends each member as
 *     {@link Question#values} and the labels, and then each depot that the member's total waits
 *     for, followed by the labels. <i>Labels</i> are the columns of a group that only an engine can
 *     derive.
 * @param counted the table that receives the totals: the arranged table's columns, the labels, and
 *     the total
 * @param replaced the three steps that the engine would count with
 * @param replacement the step that derives the same results from {@code counted}
 */
public record WindowedCount(
    Question question, Stage evaluator, Table counted, List<Step> replaced, Step.Join replacement) {

  /**
   * What is counted, in {@linkplain RowTerms computed terms} over the row.
   *
   * @param identity with the key, these tell the members of a group apart
   * @param weight what a member adds to the total
   * @param inputs present if the evaluator is needed: rows that agree in these have the same labels
   *     and depots
   * @param depot present if a total waits only for the depot that this names
   * @param others whom it waits for if neither that nor the evaluator names any
   */
  public record Question(
      List<Variable> row,
      List<Comparison> filters,
      Term.Call window,
      List<Term> group,
      List<Term> identity,
      Term weight,
      Optional<List<Term>> inputs,
      Optional<Term> depot,
      Depots others) {
    /** The group, the identity and the weight. */
    public List<Term> values() {
      return Stream.of(group, identity, List.of(weight)).flatMap(List::stream).toList();
    }
  }

  /**
   * What the operator could make of a rule that selects members.
   *
   * @param columns for each of the head's, its computed term, or nothing for a label
   * @param windows the head's columns that are windows of the clock
   * @param isPlain whether it only copies columns, tests them against constants, and takes one
   *     bucket
   */
  public record Members(List<Optional<Term>> columns, List<Integer> windows, boolean isPlain) {}

  /** The rule's body begins with the arranged table, and reads nothing else that changes. */
  public static Members membersOf(Step.Join rule, ArrangementSpec spec, Schema schema) {
    RowTerms terms = termsOf(rule.body(), spec, schema);
    Variable clock = terms.clock;
    List<Optional<Term>> columns =
        rule.head().arguments().stream().map(column -> computed(column, terms)).toList();
    List<Integer> windows =
        IntStream.range(0, columns.size())
            .filter(
                column ->
                    columns.get(column).filter(term -> Windows.divides(term, clock)).isPresent())
            .boxed()
            .toList();
    List<Term> values = columns.stream().flatMap(Optional::stream).toList();
    boolean isPlain =
        !terms.needsEngine
            && !values.contains(clock)
            && values.stream().filter(term -> !(term instanceof Variable)).count() == 1
            && terms.filtersBeside(values).stream().allMatch(WindowedCount::testsAConstant);
    return new Members(columns, windows, isPlain);
  }

  private static boolean testsAConstant(Comparison test) {
    return (test.operator() == Operator.EQUAL || test.operator() == Operator.NOT_EQUAL)
        && test.left() instanceof Variable
        && Variables.of(test.right()).isEmpty();
  }

  private static RowTerms termsOf(List<Literal> body, ArrangementSpec spec, Schema schema) {
    return new RowTerms((Atom) body.getFirst(), spec, schema, body.subList(1, body.size()));
  }

  private static Optional<Term> computed(Term column, RowTerms terms) {
    return Optional.of(terms.defined().apply(column))
        .filter(term -> terms.row.contains(term) || terms.isComputed(term));
  }

  /** Finds the steps that the planner makes for such a count. Any others are left to the engine. */
  static Optional<WindowedCount> of(Table arranged, Stage stage, Schema schema) {
    List<Step> selecting = readersOf(arranged.relation().name(), stage);
    if (selecting.size() != 1
        || !(selecting.getFirst() instanceof Step.Join rule)
        || !(rule.body().getLast() instanceof Comparison(_, Variable shard, Term.Call call, _))
        || call.functor() != Functor.SHARD_OF) {
      return Optional.empty();
    }
    List<Step> counting = readersOf(rule.head().relation(), stage);
    return counting.stream()
        .filter(step -> counting.size() == 2 && step instanceof Step.Decide)
        .findFirst()
        .map(
            decide ->
                new Recognized(arranged, stage, rule, (Step.Decide) decide, shard)
                    .count(counting, schema));
  }

  /**
   * The planner's steps: a rule that selects members and ends by finding their shard, and their
   * aggregate.
   */
  private record Recognized(
      Table arranged, Stage stage, Step.Join rule, Step.Decide decide, Variable shard) {
    WindowedCount count(List<Step> counting, Schema schema) {
      ArrangementSpec spec = arranged.arranged().orElseThrow();
      RowTerms terms = termsOf(rule.body().subList(0, rule.body().size() - 1), spec, schema);
      var total = (Aggregate) decide.point();
      var need = (Wait.Close) decide.need().getFirst();
      Variable window = Variables.ofTerms(need.through()).iterator().next();
      List<Variable> grouping =
          total.outer().stream().filter(one -> !one.equals(shard) && !one.equals(window)).toList();
      List<Variable> labels =
          grouping.stream().filter(one -> computed(one, terms).isEmpty()).toList();
      List<Variable> group = grouping.stream().filter(one -> !labels.contains(one)).toList();
      List<Variable> identity =
          total.over().stream().filter(one -> !one.equals(terms.key)).toList();
      Term weight = total.target().orElse(new Term.Numeric(1, Type.NUMBER));
      Substitution defined = terms.defined();
      if (need.owners() instanceof Wait.Group owners) {
        terms.needsEngine = true;
        defined
            .terms(total.outer().stream().filter(Variables.deep(owners.body())::contains).toList())
            .forEach(terms::addInputsOf);
      }
      var values = new ArrayList<Term>(group);
      values.addAll(identity);
      values.add(weight);
      var question =
          new Question(
              List.copyOf(terms.row),
              terms.filtersBeside(
                  defined.terms(Stream.concat(values.stream(), Stream.of(window)).toList())),
              (Term.Call) defined.apply(window),
              defined.terms(group),
              defined.terms(identity),
              defined.apply(weight),
              Optional.of(List.copyOf(terms.inputs)).filter(_ -> terms.needsEngine),
              need.owners() instanceof Wait.One(Term depot)
                  ? Optional.of(defined.apply(depot))
                  : Optional.empty(),
              need.owners() instanceof Wait.AllBut(var excluded)
                  ? new Depots.AllBut(excluded)
                  : Depots.ALL);
      List<Variable> added = Stream.concat(labels.stream(), Stream.of(total.result())).toList();
      Table counted = counted(added);
      var body = new ArrayList<>(rule.body());
      body.set(0, atom(counted.relation().name(), ((Atom) body.getFirst()).arguments(), added));
      return new WindowedCount(
          question,
          evaluator(values, labels, need.owners()),
          counted,
          Stream.concat(Stream.of(rule), counting.stream()).toList(),
          new Step.Join(decide.head(), body));
    }

    private Table counted(List<Variable> added) {
      Relation rows = arranged.relation();
      var columns = new ArrayList<>(rows.columns());
      var row = new ArrayList<>(arranged.row());
      for (Variable variable : added) {
        String name = variable.equals(added.getLast()) ? "count" : "label " + columns.size();
        columns.add(new Column(name, variable.type(), Column.Role.PLAIN));
        row.add(new Variable(name + "'", variable.type()));
      }
      return new Table(
          new Relation(rows.name() + "/counted", columns, rows.kind(), rows.span()),
          true,
          row,
          arranged.complete(),
          List.of());
    }

    private Stage evaluator(List<Term> values, List<Variable> labels, Wait.Owners owners) {
      String name = rule.head().relation();
      var sent =
          new ArrayList<Step>(List.of(new Step.Join(atom(name, values, labels), rule.body())));
      if (owners instanceof Wait.Group group) {
        var apart =
            Substitution.by(
                one ->
                    decide.candidate().arguments().contains(one)
                        ? one
                        : new Variable(one.name() + " awaited", one.type()));
        sent.add(
            new Step.Join(
                atom(name + "/awaited", List.of(apart.apply(group.depot())), labels),
                Stream.concat(rule.body().stream(), apart.body(group.body()).stream()).toList()));
      }
      var read = new HashSet<String>();
      sent.forEach(step -> read.addAll(Steps.inputs(step)));
      var strata = new ArrayList<List<Step>>(sent.stream().map(List::of).toList());
      for (List<Step> stratum : stage.strata().reversed()) {
        if (stratum.stream().anyMatch(step -> read.contains(step.head().relation()))) {
          strata.addFirst(stratum);
          stratum.forEach(step -> read.addAll(Steps.inputs(step)));
        }
      }
      List<Table> tables =
          Stream.concat(
                  stage.tables().stream()
                      .map(Table::relation)
                      .filter(one -> read.contains(one.name())),
                  sent.stream().map(step -> relationOf(step.head())))
              .map(
                  one ->
                      new Table(
                          one, one.equals(arranged.relation()), List.of(), List.of(), List.of()))
              .toList();
      List<Send> sends =
          sent.stream()
              .<Send>map(step -> new Send.Answer(step.head().relation(), sent.indexOf(step)))
              .toList();
      return new Stage(tables, strata, sends, true);
    }

    private Atom atom(String relation, List<Term> first, List<Variable> last) {
      return new Atom(
          relation, Stream.concat(first.stream(), last.stream()).toList(), rule.head().span());
    }

    private static Relation relationOf(Atom head) {
      return new Relation(
          head.relation(),
          head.arguments().stream()
              .map(term -> new Column("value", term.type(), Column.Role.PLAIN))
              .toList(),
          new Relation.Derived(),
          head.span());
    }
  }

  public boolean waitsForEveryDepot() {
    return question.depot.isEmpty()
        && question.others.equals(Depots.ALL)
        && evaluator.sends().size() == 1;
  }

  /** The stage as an engine runs it when the operator does this count. */
  public Stage applyTo(Stage stage) {
    var strata = new ArrayList<List<Step>>();
    for (List<Step> stratum : stage.strata()) {
      List<Step> kept =
          stratum.stream()
              .filter(step -> step instanceof Step.Decide || !replaced.contains(step))
              .map(step -> replaced.contains(step) ? replacement : step)
              .toList();
      if (!kept.isEmpty()) {
        strata.add(kept);
      }
    }
    return stage.with(Stream.concat(stage.tables().stream(), Stream.of(counted)).toList(), strata);
  }

  private static List<Step> readersOf(String relation, Stage stage) {
    return stage.strata().stream()
        .flatMap(List::stream)
        .filter(step -> Steps.inputs(step).contains(relation))
        .toList();
  }
}
