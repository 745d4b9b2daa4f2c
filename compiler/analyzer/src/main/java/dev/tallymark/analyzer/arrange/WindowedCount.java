package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.RunScope;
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
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * A count of the distinct keys of an arranged table, for each window of its clock and each value of
 * some other columns. One operator can make it from the arrangement, and then the engine needs no
 * set of what has been counted. It is handed one row of each group with the group's count, instead.
 *
 * @param depotColumn present if a count waits only for the depot in this column of its rows
 * @param filter present if the members have conditions. It sends a tuple for each row that meets
 *     them.
 * @param counted the table that receives those: the arranged table's columns, and then the count
 * @param replaced the three steps that the engine would count with
 * @param replacement the step that derives the same results from {@code counted}
 */
public record WindowedCount(
    Members members,
    OptionalInt depotColumn,
    Optional<Stage> filter,
    Table counted,
    List<Step> replaced,
    Step.Join replacement) {

  /** A column of the arranged table must equal a constant, or must differ from it. */
  public record Test(int column, boolean equal, Term constant) {}

  /**
   * Which rows are counted, and by what they are grouped.
   *
   * @param hasConditions whether a row must also meet conditions that only an engine can evaluate
   * @param groups the arranged table's columns that, with the window, make a group
   * @param windowColumn where the rule's head has the window
   */
  public record Members(
      List<Test> tests,
      boolean hasConditions,
      List<Integer> groups,
      long width,
      int windowColumn) {}

  /** No window ends beyond the range of a number, since clocks lie within this of zero too. */
  private static final long WIDEST = 1L << 53;

  /**
   * Empty unless the rule selects rows of the arranged table by comparisons and static relations,
   * and keeps their key, their window and some other columns.
   *
   * @param ofKey variables that the rule computes from the key alone
   */
  public static Optional<Members> membersOf(
      Step.Join rule, ArrangementSpec spec, Schema schema, List<Term> ofKey) {
    if (!(rule.body().getFirst() instanceof Atom row)
        || Variables.of(row).size()
            != row.arguments().stream().filter(Variable.class::isInstance).count()) {
      return Optional.empty();
    }
    List<Term> columns = row.arguments();
    Term key = columns.get(spec.keyIndex());
    Term clock = columns.get(spec.clockIndex(schema));
    var tests = new ArrayList<Test>();
    for (int column = 0; column < columns.size(); column++) {
      if (!(columns.get(column) instanceof Variable)) {
        tests.add(new Test(column, true, columns.get(column)));
      }
    }
    Term window = null;
    long width = 0;
    boolean hasConditions = false;
    for (Literal literal : rule.body().subList(1, rule.body().size())) {
      if (!(literal instanceof Comparison(Operator operator, Term left, Term right, _))) {
        if (!(literal instanceof Atom atom)
            || schema.statics().stream()
                .noneMatch(one -> one.name().equals(RunScope.relationOf(atom.relation())))) {
          return Optional.empty();
        }
        hasConditions = true;
      } else if (window == null
          && operator == Operator.EQUAL
          && !columns.contains(left)
          && widthOf(right, clock) > 0) {
        window = left;
        width = widthOf(right, clock);
      } else if ((operator == Operator.EQUAL || operator == Operator.NOT_EQUAL)
          && columns.contains(left)
          && left instanceof Variable
          && !left.equals(key)
          && isConstant(right)) {
        tests.add(new Test(columns.indexOf(left), operator == Operator.EQUAL, right));
      } else if (!ofKey.contains(left)) {
        hasConditions = true;
      }
    }
    var others = new ArrayList<>(rule.head().arguments());
    others.removeAll(ofKey);
    if (!(window instanceof Variable)
        || !others.remove(window)
        || !others.remove(key)
        || !columns.containsAll(others)
        || others.contains(key)) {
      return Optional.empty();
    }
    return tests.stream()
            .allMatch(test -> test.column != spec.keyIndex() && isConstant(test.constant))
        ? Optional.of(
            new Members(
                tests,
                hasConditions,
                others.stream().map(columns::indexOf).toList(),
                width,
                rule.head().arguments().indexOf(window)))
        : Optional.empty();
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
    Optional<Step.Decide> decide =
        counting.stream()
            .filter(Step.Decide.class::isInstance)
            .map(Step.Decide.class::cast)
            .findFirst();
    if (counting.size() != 2
        || decide.isEmpty()
        || !(decide.get().point() instanceof Literal.Aggregate count)) {
      return Optional.empty();
    }
    Relation rows = arranged.relation();
    var columns = new ArrayList<>(rows.columns());
    columns.add(new Column("count", Type.NUMBER, Column.Role.PLAIN));
    var relation = new Relation(rows.name() + "/counted", columns, rows.kind(), rows.span());
    var row = new ArrayList<>(arranged.row());
    row.add(count.result());

    var arguments = new ArrayList<>(((Atom) rule.body().getFirst()).arguments());
    arguments.add(count.result());
    var body = new ArrayList<>(rule.body());
    body.set(0, new Atom(relation.name(), arguments, rule.head().span()));
    ArrangementSpec spec = arranged.arranged().orElseThrow();
    int owner = schema.streams().get(spec.stream()).indexOf(Column.Role.OWNER);
    OptionalInt depotColumn =
        decide.get().need().getFirst() instanceof Wait.Close(_, Wait.One _, _)
            ? OptionalInt.of(spec.columns().indexOf(owner))
            : OptionalInt.empty();
    return membersOf(rule, spec, schema, List.of(shard))
        .map(
            members ->
                new WindowedCount(
                    members,
                    depotColumn,
                    members.hasConditions()
                        ? Optional.of(filter(rule, arranged, stage))
                        : Optional.empty(),
                    new Table(relation, true, row, arranged.complete(), List.of()),
                    Stream.concat(Stream.of(rule), counting.stream()).toList(),
                    new Step.Join(decide.get().head(), body)));
  }

  private static Stage filter(Step.Join rule, Table arranged, Stage stage) {
    List<String> read = Steps.inputs(rule);
    var tables =
        new ArrayList<>(
            List.of(new Table(arranged.relation(), true, List.of(), List.of(), List.of())));
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      if (!table.equals(arranged) && (read.contains(name) || name.equals(rule.head().relation()))) {
        tables.add(new Table(table.relation(), false, List.of(), List.of(), List.of()));
      }
    }
    return new Stage(
        tables, List.of(List.of(rule)), List.of(new Send.Answer(rule.head().relation(), 0)), true);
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

  /** The width of the buckets that the term puts the clock in, or 0. */
  private static long widthOf(Term term, Term clock) {
    return term instanceof Term.Call(Functor functor, List<Term> arguments, _)
            && functor == Functor.BUCKET
            && clock instanceof Variable
            && arguments.getFirst().equals(clock)
            && arguments.getLast() instanceof Term.Numeric(long width, _)
            && width <= WIDEST
        ? width
        : 0;
  }

  private static boolean isConstant(Term term) {
    return term instanceof Term.Symbol
        || (term instanceof Term.Numeric && term.type() != Type.FLOAT);
  }
}
