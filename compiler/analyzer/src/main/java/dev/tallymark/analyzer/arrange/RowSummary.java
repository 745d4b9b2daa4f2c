package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A {@link Compaction.Summarized} in terms of the arranged rows that its relation is selected from.
 * A row that passes the filters is wanted only if its group has too few members so far, or if it
 * has a new extreme. All terms are sums, products and the like of the row's variables.
 *
 * <p>Whatever else the selection tests or computes, such as a join with a static table, depends
 * only on terms of the group. So it has the same outcome for a row and for those that stand in for
 * it.
 *
 * @param row a variable for each column of the arranged table
 * @param member rows that differ in these give different tuples
 */
public record RowSummary(
    String relation,
    List<Variable> row,
    List<Comparison> filters,
    List<Term> group,
    List<Term> member,
    long enough,
    List<Term> least,
    List<Term> greatest) {
  /** The functors of two signed integers that are evaluated a batch at a time. */
  public static final Set<Functor> ARITHMETIC =
      Set.of(
          Functor.ADD,
          Functor.SUBTRACT,
          Functor.MULTIPLY,
          Functor.DIVIDE,
          Functor.MIN,
          Functor.MAX,
          Functor.BUCKET);

  private static final int MAX_NODES = 64;
  private static final int MAX_TERMS = 32;

  /** Empty unless one step reads the table, and the stage summarizes what that selects. */
  static Optional<RowSummary> of(Table arranged, List<Step> readers, Stage stage, Schema schema) {
    if (readers.size() != 1 || !(readers.getFirst() instanceof Step.Join selection)) {
      return Optional.empty();
    }
    return stage.compactions().stream()
        .filter(
            one ->
                one instanceof Compaction.Summarized
                    && one.relation().equals(selection.head().relation()))
        .filter(
            _ ->
                Steps.inputs(selection).getFirst().equals(arranged.relation().name())
                    && stage.tables().stream()
                        .allMatch(
                            table ->
                                table.equals(arranged)
                                    || table.complete().isEmpty()
                                    || !Steps.inputs(selection).contains(table.relation().name())))
        .findFirst()
        .flatMap(
            wanted ->
                of(
                    selection,
                    arranged.arranged().orElseThrow(),
                    (Compaction.Summarized) wanted,
                    rowOf(wanted.relation(), stage),
                    schema));
  }

  private static List<Variable> rowOf(String relation, Stage stage) {
    return stage.tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow()
        .row();
  }

  /**
   * Empty if nearly every row would be a group by itself.
   *
   * @param selection its body begins with the arranged table, and reads nothing else that changes
   * @param columns the variables by which {@code wanted} names the selection's columns
   */
  public static Optional<RowSummary> of(
      Step.Join selection,
      ArrangementSpec spec,
      Compaction.Summarized wanted,
      List<Variable> columns,
      Schema schema) {
    if (!(selection.body().getFirst() instanceof Atom atom)) {
      return Optional.empty();
    }
    var terms =
        new RowTerms(atom, spec.keyIndex(), selection.body().subList(1, selection.body().size()));
    var inHead =
        Substitution.by(
            column ->
                terms.defined().apply(selection.head().arguments().get(columns.indexOf(column))));
    inHead.terms(wanted.group()).forEach(terms::groupBy);
    List<Term> least = terms.computedOrGroupedBy(inHead.terms(wanted.least()));
    List<Term> greatest = terms.computedOrGroupedBy(inHead.terms(wanted.greatest()));
    List<Term> member =
        wanted.enough() <= 1
            ? List.of()
            : inHead.terms(columns).stream()
                .filter(
                    term ->
                        !terms.group.contains(term)
                            && (term.equals(terms.key) || terms.isComputed(term)))
                .toList();
    var summary =
        new RowSummary(
            wanted.relation(),
            List.copyOf(terms.row),
            terms.filtersBeside(
                Stream.of(terms.group, member, least, greatest)
                    .flatMap(Collection::stream)
                    .toList()),
            List.copyOf(terms.group),
            member,
            wanted.enough(),
            least,
            greatest);
    return terms.group.contains(terms.key)
            || terms.group.contains(terms.row.get(spec.clockIndex(schema)))
            || summary.values().size() + summary.filters.size() > MAX_TERMS
        ? Optional.empty()
        : Optional.of(summary);
  }

  /** The group, the member, and the terms that are wanted least and greatest, in that order. */
  public List<Term> values() {
    return Stream.of(group, member, least, greatest).flatMap(List::stream).toList();
  }

  /**
   * Sorts a selection's literals into definitions, filters, and those that only an engine can
   * evaluate.
   */
  private static final class RowTerms {
    final List<Variable> row = new ArrayList<>();
    final Variable key;
    final Set<Term> group = new LinkedHashSet<>();
    private final List<Comparison> filters = new ArrayList<>();
    private final Map<Variable, Term> definitions = new LinkedHashMap<>();

    /** What an aggregate or a range binds, which an equality only tests. */
    private final Set<Variable> results = new HashSet<>();

    RowTerms(Atom atom, int keyIndex, List<Literal> others) {
      for (Literal literal : others) {
        switch (literal) {
          case Aggregate aggregate -> results.add(aggregate.result());
          case Literal.Range range -> results.add(range.value());
          default -> {}
        }
      }
      var left = new ArrayList<>(others);
      for (Term argument : atom.arguments()) {
        if (argument instanceof Variable variable && !row.contains(variable)) {
          row.add(variable);
        } else {
          row.add(new Variable("column " + row.size(), argument.type()));
          left.add(Literals.equal(row.getLast(), argument));
        }
      }
      key = row.get(keyIndex);
      while (left.removeIf(this::define)) {
        // Each definition may make another possible.
      }
      for (Literal literal : defined().body(left)) {
        if (literal instanceof Comparison test && isComputed(test)) {
          filters.add(
              new Comparison(
                  test.operator(), plain(test.left()), plain(test.right()), test.span()));
        } else {
          groupBy(literal);
        }
      }
    }

    Substitution defined() {
      return Substitution.of(definitions);
    }

    /**
     * A definition fails where it has no value, so one that is not among these becomes a filter.
     */
    List<Comparison> filtersBeside(List<Term> evaluated) {
      return Stream.concat(
              filters.stream(),
              definitions.values().stream()
                  .filter(term -> term instanceof Term.Call && !evaluated.contains(term))
                  .distinct()
                  .map(term -> Literals.equal(term, term)))
          .toList();
    }

    List<Term> computedOrGroupedBy(List<Term> targets) {
      targets.stream().filter(target -> !isInteger(target)).forEach(this::groupBy);
      return targets.stream().filter(this::isInteger).map(RowTerms::plain).toList();
    }

    /** Adds the largest parts of the term that are computed. */
    void groupBy(Term term) {
      if (row.contains(term) || (isComputed(term) && !Variables.of(term).isEmpty())) {
        group.add(plain(term));
      } else if (term instanceof Term.Call call) {
        call.arguments().forEach(this::groupBy);
      }
    }

    private void groupBy(Literal literal) {
      switch (literal) {
        case Atom atom -> atom.arguments().forEach(this::groupBy);
        case Comparison test -> List.of(test.left(), test.right()).forEach(this::groupBy);
        default -> Variables.of(literal).forEach(this::groupBy);
      }
    }

    boolean isComputed(Term term) {
      return switch (plain(term)) {
        case Variable variable ->
            row.contains(variable) && !variable.equals(key) && variable.type() != Type.FLOAT;
        case Term.Call(Functor functor, List<Term> arguments, _) ->
            ARITHMETIC.contains(functor)
                && arguments.size() == 2
                && arguments.stream().allMatch(this::isInteger)
                && nodesOf(term) <= MAX_NODES;
        case Term.Symbol _, Term.Numeric _ -> term.type() != Type.FLOAT;
      };
    }

    private boolean isComputed(Comparison test) {
      return switch (test.operator()) {
        case EQUAL, NOT_EQUAL -> isComputed(test.left()) && isComputed(test.right());
        case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
            isInteger(test.left()) && isInteger(test.right());
        default -> false;
      };
    }

    private boolean isInteger(Term term) {
      return Linear.isInteger(term.type()) && isComputed(term);
    }

    private boolean define(Literal literal) {
      return literal instanceof Comparison(Operator operator, Term left, Term right, _)
          && operator == Operator.EQUAL
          && (define(left, right) || define(right, left));
    }

    private boolean define(Term name, Term term) {
      Term value = defined().apply(term);
      return name instanceof Variable variable
          && !row.contains(variable)
          && !results.contains(variable)
          && isComputed(value)
          && definitions.putIfAbsent(variable, plain(value)) == null;
    }

    /**
     * Without the marks that say what an overflow means. A batch with one is left to the engine.
     */
    private static Term plain(Term term) {
      if (!(term instanceof Term.Call(Functor functor, List<Term> arguments, Type type))) {
        return term;
      }
      return functor == Functor.WAIT_TIME || functor == Functor.WRAPPING
          ? plain(arguments.getFirst())
          : new Term.Call(functor, arguments.stream().map(RowTerms::plain).toList(), type);
    }

    private static int nodesOf(Term term) {
      return term instanceof Term.Call call
          ? 1 + call.arguments().stream().mapToInt(RowTerms::nodesOf).sum()
          : 1;
    }
  }
}
