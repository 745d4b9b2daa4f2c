package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A test of whether a symbol is in one column of a static relation, as {@code region(d, "north")}
 * is.
 *
 * @param written the symbols that the program lists itself
 * @param columns where the others are, in the schema's tables
 * @param isWhole whether it says all that its literal does. If not, it is only a necessary
 *     condition.
 */
public record ListedSymbols(
    Variable value,
    boolean negated,
    List<String> written,
    List<TableColumn> columns,
    boolean isWhole) {
  /**
   * One column of those rows of a table that have the atom's symbols, and pass tests of its
   * variables.
   */
  public record TableColumn(Atom rows, int column, List<ListedSymbols> tests) {}

  private static final int MAX_TESTS = 4;

  /** {@code rulesOf} gives the steps that derive a relation. */
  static List<ListedSymbols> in(
      List<Literal> body,
      Set<Variable> usedOutside,
      Schema schema,
      Function<String, List<Step>> rulesOf) {
    var found = new ArrayList<ListedSymbols>();
    for (Literal literal : body) {
      if (found.size() < MAX_TESTS) {
        of(literal, body, usedOutside, schema, rulesOf).forEach(found::add);
      }
    }
    var tests = new ArrayList<>(found);
    for (Comparison test : ArrangedReads.comparisonsOf(body)) {
      boolean turned = test.left() instanceof Term.Symbol;
      if ((test.operator() == Operator.EQUAL || test.operator() == Operator.NOT_EQUAL)
          && (turned ? test.right() : test.left()) instanceof Variable value
          && (turned ? test.left() : test.right()) instanceof Term.Symbol(String symbol)) {
        tests.add(
            new ListedSymbols(
                value, test.operator() == Operator.NOT_EQUAL, List.of(symbol), List.of(), true));
      }
    }
    return found.stream().map(one -> one.isWhole ? one : one.narrowedBy(tests)).toList();
  }

  /** In {@code region(d, g), ours(g)}, only the depots of our regions pass. */
  private ListedSymbols narrowedBy(List<ListedSymbols> tests) {
    TableColumn source = columns.getFirst();
    List<ListedSymbols> ofOthers =
        tests.stream()
            .filter(
                test ->
                    !test.value.equals(value)
                        && source.rows.arguments().contains(test.value)
                        && test.columns.stream().noneMatch(same -> same.rows.equals(source.rows)))
            .limit(MAX_TESTS)
            .toList();
    return new ListedSymbols(
        value,
        false,
        written,
        List.of(new TableColumn(source.rows, source.column, ofOthers)),
        false);
  }

  private static Stream<ListedSymbols> of(
      Literal literal,
      List<Literal> body,
      Set<Variable> usedOutside,
      Schema schema,
      Function<String, List<Step>> rulesOf) {
    if (literal instanceof Literal.Negation(var outer, var inside, _)) {
      return outer.size() == 1 && inside.size() == 1 && inside.getFirst() instanceof Atom atom
          ? of(atom, outer.getFirst(), true, true, schema, rulesOf).stream()
          : Stream.empty();
    }
    if (!(literal instanceof Atom atom)
        || (!isTable(atom, schema) && atom.arguments().size() > 1)) {
      return Stream.empty();
    }
    Set<Variable> elsewhere =
        Variables.of(body.stream().filter(other -> !other.equals(atom)).toList());
    List<Variable> shared =
        Variables.of(atom).stream()
            .filter(one -> elsewhere.contains(one) || usedOutside.contains(one))
            .toList();
    return shared.stream()
        .limit(MAX_TESTS)
        .flatMap(value -> of(atom, value, false, shared.size() == 1, schema, rulesOf).stream());
  }

  private static Optional<ListedSymbols> of(
      Atom atom,
      Variable value,
      boolean negated,
      boolean isWhole,
      Schema schema,
      Function<String, List<Step>> rulesOf) {
    if (isTable(atom, schema)) {
      return columnOf(atom, value, schema)
          .map(column -> new ListedSymbols(value, negated, List.of(), List.of(column), isWhole));
    }
    List<Step> rules =
        atom.arguments().equals(List.of(value)) ? rulesOf.apply(atom.relation()) : List.of();
    var written = new ArrayList<String>();
    var columns = new ArrayList<TableColumn>();
    for (Step rule : rules) {
      Term listed = rule.head().arguments().getFirst();
      List<Literal> body = Steps.asRule(rule).body();
      if (body.isEmpty() && listed instanceof Term.Symbol(String symbol)) {
        written.add(symbol);
      } else if (body.size() == 1
          && body.getFirst() instanceof Atom table
          && columns.size() < MAX_TESTS
          && columnOf(table, listed, schema).orElse(null) instanceof TableColumn column) {
        columns.add(column);
      } else {
        return Optional.empty();
      }
    }
    return rules.isEmpty()
        ? Optional.empty()
        : Optional.of(new ListedSymbols(value, negated, written, columns, isWhole));
  }

  /** Empty unless the atom has nothing but symbols and distinct variables. */
  static Optional<TableColumn> columnOf(Atom atom, Term value, Schema schema) {
    long others = atom.arguments().stream().filter(term -> !(term instanceof Term.Symbol)).count();
    return isTable(atom, schema)
            && value.type() == Type.SYMBOL
            && atom.arguments().contains(value)
            && others
                == atom.arguments().stream().filter(Variable.class::isInstance).distinct().count()
        ? Optional.of(new TableColumn(atom, atom.arguments().indexOf(value), List.of()))
        : Optional.empty();
  }

  static boolean isTable(Atom atom, Schema schema) {
    return schema.statics().stream()
        .anyMatch(one -> one.name().equals(RunScope.relationOf(atom.relation())));
  }
}
