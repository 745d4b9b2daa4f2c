package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.ColumnRanges;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate that is only compared so that more input cannot undo it.
 *
 * @param tests all that reads the result, if each is a plain comparison with a limit; else none
 */
public record Threshold(Literal.Aggregate aggregate, List<Test> tests) {

  /**
   * One comparison, turned so that it reads {@code result operator limit}.
   *
   * @param written the literal as the body has it
   * @param operator {@code >} or {@code >=} for a count or a maximum, {@code <} or {@code <=} for a
   *     minimum
   */
  public record Test(Literal.Comparison written, Operator operator, Term limit) {}

  /** The threshold that an aggregate of this rule's own body is, going by the rule alone. */
  public static Optional<Threshold> of(
      Literal.Aggregate aggregate, Rule rule, ColumnRanges columns) {
    return of(aggregate, rule, Optional.of(columns.within(rule.body())));
  }

  /** Whether it holds with no member, as {@code count >= 0} does, so that nobody waits for one. */
  public boolean alwaysHolds() {
    return aggregate.fold() == Literal.Fold.COUNT
        && !tests.isEmpty()
        && tests.stream()
            .allMatch(
                test ->
                    Linear.isInteger(test.limit.type())
                        && Linear.of(test.limit).isConstant()
                        && Linear.of(test.limit).constant()
                            < (test.operator == Operator.GREATER ? 0 : 1));
  }

  /** Whether the aggregate would be a threshold if no arithmetic could overflow. */
  static boolean ifNothingOverflows(Literal.Aggregate aggregate, Rule rule) {
    return of(aggregate, rule, Optional.empty()).isPresent();
  }

  private static Optional<Threshold> of(
      Literal.Aggregate aggregate, Rule rule, Optional<ValueRanges> ranges) {
    if (aggregate.fold() == Literal.Fold.SUM || !aggregate.fold().isDistributive()) {
      return Optional.empty();
    }
    var trends = new Monotonicity(aggregate, ranges);
    var uses = new ArrayList<>(rule.body());
    uses.remove(aggregate);
    while (uses.removeIf(trends::define)) {
      // A name for `result - 1` moves with the result, and may be compared in its place.
    }
    uses.removeIf(literal -> Collections.disjoint(Variables.of(literal), trends.moving()));
    // A count that nothing reads, as in one branch of a `;`, is there from the start.
    if (!Collections.disjoint(Variables.of(rule.head()), trends.moving())
        || (uses.isEmpty() && aggregate.fold() != Literal.Fold.COUNT)) {
      return Optional.empty();
    }
    var tests = new ArrayList<Test>();
    for (Literal use : uses) {
      if (!(use instanceof Literal.Comparison written)
          || !trends.lasts(ordering(aggregate, written))) {
        return Optional.empty();
      }
      test(written, aggregate.result())
          .map(
              test ->
                  test.operator() == Operator.NOT_EQUAL
                      ? new Test(written, Operator.GREATER, test.limit())
                      : test)
          .ifPresent(tests::add);
    }
    boolean plain = trends.moving().size() == 1 && tests.size() == uses.size();
    return Optional.of(new Threshold(aggregate, plain ? List.copyOf(tests) : List.of()));
  }

  /** A count is never negative, so {@code count != 0} is {@code count > 0}. */
  private static Literal.Comparison ordering(Literal.Aggregate aggregate, Literal.Comparison test) {
    Term zero = new Term.Numeric(0, Type.NUMBER);
    boolean nonZero =
        aggregate.fold() == Literal.Fold.COUNT
            && test.operator() == Operator.NOT_EQUAL
            && List.of(test.left(), test.right()).containsAll(List.of(aggregate.result(), zero));
    return nonZero
        ? new Literal.Comparison(Operator.GREATER, aggregate.result(), zero, test.span())
        : test;
  }

  private static Optional<Test> test(Literal.Comparison written, Term.Variable result) {
    if (written.left().equals(result) && !Variables.of(written.right()).contains(result)) {
      return Optional.of(new Test(written, written.operator(), written.right()));
    }
    if (written.right().equals(result) && !Variables.of(written.left()).contains(result)) {
      return Optional.of(new Test(written, written.operator().turned(), written.left()));
    }
    return solved(written, result);
  }

  /** Turns {@code result - t > 1h} into {@code result > t + 1h}. */
  private static Optional<Test> solved(Literal.Comparison written, Term.Variable result) {
    if (!Linear.isInteger(result.type()) || !Linear.isInteger(written.left().type())) {
      return Optional.empty();
    }
    List<Term> sides = List.of(written.left(), written.right());
    Linear difference = Linear.of(new Term.Call(Functor.SUBTRACT, sides, result.type()));
    long factor = difference.parts().getOrDefault(new Linear.Leaf(result), 0L);
    if (Math.abs(factor) != 1) {
      return Optional.empty();
    }
    Term limit = Linear.of(result).minus(difference.times(factor)).toTerm();
    Operator operator = factor > 0 ? written.operator() : written.operator().turned();
    return Optional.of(new Test(written, operator, limit))
        .filter(_ -> !Variables.of(limit).contains(result));
  }
}
