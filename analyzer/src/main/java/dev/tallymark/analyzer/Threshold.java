package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  public static Optional<Threshold> of(Literal.Aggregate aggregate, Rule rule) {
    if (aggregate.fold() == Literal.Fold.SUM || aggregate.fold() == Literal.Fold.MEAN) {
      return Optional.empty();
    }
    Term.Variable result = aggregate.result();
    var moving = new HashMap<Term.Variable, Trend>();
    moving.put(result, aggregate.fold() == Literal.Fold.MIN ? Trend.FALLS : Trend.RISES);
    var uses = new ArrayList<>(rule.body());
    uses.remove(aggregate);
    while (uses.removeIf(literal -> defines(literal, moving))) {
      // A name for `result - 1` moves with the result, and may be compared in its place.
    }
    uses.removeIf(literal -> Collections.disjoint(Variables.of(literal), moving.keySet()));
    // A count that nothing reads, as in one branch of a `;`, is there from the start.
    if (!Collections.disjoint(Variables.of(rule.head()), moving.keySet())
        || (uses.isEmpty() && aggregate.fold() != Literal.Fold.COUNT)) {
      return Optional.empty();
    }
    var tests = new ArrayList<Test>();
    for (Literal use : uses) {
      Optional<Test> test =
          test(use, result)
              .filter(t -> Collections.disjoint(Variables.of(t.limit()), moving.keySet()))
              .map(t -> nonZero(aggregate, t))
              .filter(t -> lasts(aggregate.fold(), t));
      test.ifPresent(tests::add);
      if (test.isEmpty() && !(use instanceof Literal.Comparison c && Trend.lasts(c, moving))) {
        return Optional.empty();
      }
    }
    boolean plain = moving.size() == 1 && tests.size() == uses.size();
    return Optional.of(new Threshold(aggregate, plain ? List.copyOf(tests) : List.of()));
  }

  /** Whether the literal names a value that moves one way, which is then noted. */
  private static boolean defines(Literal literal, Map<Term.Variable, Trend> moving) {
    return literal instanceof Literal.Comparison(var operator, var left, var right, _)
        && operator == Operator.EQUAL
        && (defines(left, right, moving) || defines(right, left, moving));
  }

  private static boolean defines(Term name, Term value, Map<Term.Variable, Trend> moving) {
    Trend trend = Trend.of(value, moving);
    return name instanceof Term.Variable variable
        && !Variables.of(value).contains(variable)
        && (trend == Trend.RISES || trend == Trend.FALLS)
        && moving.putIfAbsent(variable, trend) == null;
  }

  private static Optional<Test> test(Literal literal, Term.Variable result) {
    if (literal instanceof Literal.Comparison written) {
      if (written.left().equals(result) && !Variables.of(written.right()).contains(result)) {
        return Optional.of(new Test(written, written.operator(), written.right()));
      }
      if (written.right().equals(result) && !Variables.of(written.left()).contains(result)) {
        return Optional.of(new Test(written, written.operator().turned(), written.left()));
      }
      return solved(written, result);
    }
    return Optional.empty();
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

  /** A count is never negative, so {@code count != 0} is {@code count > 0}. */
  private static Test nonZero(Literal.Aggregate aggregate, Test test) {
    boolean nonZero =
        aggregate.fold() == Literal.Fold.COUNT
            && test.operator() == Operator.NOT_EQUAL
            && test.limit() instanceof Term.Numeric limit
            && limit.bits() == 0;
    return nonZero ? new Test(test.written(), Operator.GREATER, test.limit()) : test;
  }

  private static boolean lasts(Literal.Fold fold, Test test) {
    Operator operator = test.operator();
    return switch (fold) {
      case COUNT, MAX -> operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL;
      case MIN -> operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
      case SUM, MEAN -> false;
    };
  }
}
