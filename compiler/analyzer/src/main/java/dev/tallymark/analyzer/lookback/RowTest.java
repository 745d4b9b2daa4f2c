package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A test of one row or one fact, which reads nothing else but tables. It holds if its conditions
 * do, and a wait ends after the change.
 *
 * @param conditions name the row's values by {@link #column}
 * @param ends the wait ends by the least of these. With none, it may end at any time.
 */
record RowTest(List<Literal> conditions, List<Term> ends) {
  static Variable column(int position, Type type) {
    return new Variable("column " + position, type);
  }

  static List<Term> rowOf(Relation relation) {
    return IntStream.range(0, relation.columns().size())
        .<Term>mapToObj(i -> column(i, relation.columns().get(i).type()))
        .toList();
  }

  static boolean isColumn(Variable variable) {
    return variable.name().startsWith("column ");
  }

  /**
   * Leaves out the definitions that nothing uses, and names the other variables in order. So the
   * same test from two ways is equal.
   */
  RowTest tidied() {
    var kept = new ArrayList<>(new LinkedHashSet<>(conditions));
    while (kept.removeIf(literal -> isUnusedDefinition(literal, kept))) {}
    var numbers = new HashMap<Variable, Term>();
    Substitution inOrder =
        Substitution.by(
            one ->
                isColumn(one)
                    ? one
                    : numbers.computeIfAbsent(
                        one, _ -> new Variable("value " + numbers.size(), one.type())));
    return new RowTest(inOrder.body(kept), inOrder.terms(ends));
  }

  /** With only what its ends are computed from, and with no name for a term. */
  RowTest withoutFilters() {
    for (Literal literal : conditions) {
      if (literal instanceof Literal.Comparison(var operator, Variable name, var value, _)
          && operator == Literal.Operator.EQUAL
          && !isColumn(name)
          && !Variables.of(value).contains(name)
          && conditions.stream()
              .noneMatch(
                  one ->
                      !(one instanceof Literal.Comparison) && Variables.of(one).contains(name))) {
        Substitution inPlace = Substitution.of(Map.of(name, value));
        List<Literal> rest = conditions.stream().filter(one -> !one.equals(literal)).toList();
        return new RowTest(inPlace.body(rest), inPlace.terms(ends)).withoutFilters();
      }
    }
    Set<Variable> used = Variables.ofTerms(ends);
    used.removeIf(RowTest::isColumn);
    List<Literal> lookups =
        conditions.stream()
            .filter(one -> !(one instanceof Literal.Comparison || one instanceof Literal.Negation))
            .filter(one -> !Collections.disjoint(Variables.of(one), used))
            .map(RuleTexts::plain)
            .toList();
    return new RowTest(lookups, ends).tidied();
  }

  private boolean isUnusedDefinition(Literal literal, List<Literal> all) {
    List<Term> defined =
        switch (literal) {
          case Literal.Aggregate aggregate -> List.of(aggregate.result());
          case Literal.Comparison(var operator, var left, var right, _)
              when operator == Literal.Operator.EQUAL ->
              List.of(left, right);
          default -> List.of();
        };
    Set<Variable> used = Variables.of(all.stream().filter(one -> !one.equals(literal)).toList());
    used.addAll(Variables.ofTerms(ends));
    return defined.stream()
        .anyMatch(term -> term instanceof Variable one && !isColumn(one) && !used.contains(one));
  }

  /** Leaves out each test that holds only where another does. */
  static List<RowTest> widest(Collection<RowTest> tests, Needs needs) {
    var kept = new ArrayList<RowTest>();
    for (RowTest test : new LinkedHashSet<>(tests)) {
      if (kept.stream().noneMatch(other -> other.covers(test, needs))) {
        kept.removeIf(other -> test.covers(other, needs));
        kept.add(test);
      }
    }
    return kept;
  }

  boolean covers(RowTest other, Needs needs) {
    return other.conditions.containsAll(conditions)
        && ends.stream()
            .allMatch(
                high ->
                    other.ends.stream()
                        .anyMatch(
                            low ->
                                low.equals(high)
                                    || needs.provesOfWaits(other.conditions, low, high)));
  }

  /** The analysis of the look-back can take bounds from these, as it cannot from a stamp. */
  List<Literal> after(long time) {
    return Literals.concat(
        conditions, ends.stream().map(end -> ImpliedBounds.atLeast(end, time + 1)).toList());
  }
}
