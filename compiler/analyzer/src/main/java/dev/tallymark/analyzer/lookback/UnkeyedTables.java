package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Takes out of a test the tables that its row gives no key for. Each row would else be joined with
 * all of their rows.
 */
record UnkeyedTables(TableQuestions questions, Needs needs) {
  /** A longer table counts only by the range of its numbers, which lets more rows pass. */
  private static final int MOST_ROWS = 100;

  /**
   * @param test a body over {@link RowTest#column}
   * @return empty if no row can pass it
   */
  Optional<List<Literal>> without(List<Literal> test) {
    List<Literal> linked = linkedToColumns(test, _ -> true);
    List<Literal> apart = test.stream().filter(one -> !linked.contains(one)).toList();
    if (!apart.isEmpty() && questions.ranges(List.of(), apart).filter(List::isEmpty).isPresent()) {
      return Optional.empty();
    }
    List<Literal> keyed =
        evaluable(
            linked, linkedToColumns(linked, Literal.Atom.class::isInstance), columnsOf(linked));
    List<Literal> others = linked.stream().filter(one -> !keyed.contains(one)).toList();
    if (others.stream().noneMatch(this::isLong)) {
      return Optional.of(linked);
    }
    List<Literal> tables = evaluable(others, others, Set.of());
    List<Variable> numbers = numbersOf(Variables.of(tables));
    var premises =
        new ArrayList<>(linked.stream().filter(Literal.Comparison.class::isInstance).toList());
    if (questions.ranges(numbers, tables).orElse(null)
        instanceof List<LongSummaryStatistics> ranges) {
      if (ranges.isEmpty()) {
        return Optional.empty();
      }
      for (int i = 0; i < numbers.size(); i++) {
        premises.add(ImpliedBounds.atLeast(numbers.get(i), ranges.get(i).getMin()));
        premises.add(ImpliedBounds.atMost(numbers.get(i), ranges.get(i).getMax()));
      }
    }
    Set<Variable> known = Variables.of(keyed);
    known.addAll(columnsOf(linked));
    List<Variable> bounded = numbersOf(known);
    LowerBounds least = new ImpliedBounds(needs, premises).lowerBounds(bounded);
    return Optional.of(Literals.concat(keyed, ImpliedBounds.atLeast(bounded, least)));
  }

  private boolean isLong(Literal literal) {
    return literal instanceof Literal.Atom atom && questions.rowsOf(atom) > MOST_ROWS;
  }

  /** Those literals that have values for all their variables, if only these atoms are read. */
  private static List<Literal> evaluable(
      List<Literal> body, List<Literal> atoms, Set<Variable> given) {
    List<Literal> usable =
        body.stream().filter(one -> !(one instanceof Literal.Atom) || atoms.contains(one)).toList();
    Set<Variable> bound = Variables.bound(usable, given);
    return usable.stream().filter(one -> bound.containsAll(Variables.of(one))).toList();
  }

  private static List<Literal> linkedToColumns(List<Literal> body, Predicate<Literal> links) {
    Set<Variable> linked = columnsOf(body);
    Predicate<Literal> isLinked = literal -> !Collections.disjoint(Variables.of(literal), linked);
    List<Literal> computing = body.stream().filter(one -> !(one instanceof Literal.Atom)).toList();
    for (int known = -1; known < linked.size(); ) {
      known = linked.size();
      linked.addAll(Variables.of(body.stream().filter(isLinked.and(links)).toList()));
      linked.addAll(Variables.bound(computing.stream().filter(isLinked).toList(), linked));
    }
    return body.stream().filter(isLinked).toList();
  }

  private static Set<Variable> columnsOf(List<Literal> body) {
    Set<Variable> columns = Variables.of(body);
    columns.removeIf(variable -> !RowTest.isColumn(variable));
    return columns;
  }

  private static List<Variable> numbersOf(Set<Variable> variables) {
    return variables.stream().filter(one -> Linear.isInteger(one.type())).toList();
  }
}
