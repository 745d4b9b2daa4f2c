package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate that is only compared so that more input cannot undo it.
 *
 * @param tests all of them must hold; there is at least one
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
    Term.Variable result = aggregate.result();
    if (Variables.of(rule.head()).contains(result)) {
      return Optional.empty();
    }
    var tests = new ArrayList<Test>();
    for (Literal literal : rule.body()) {
      if (!literal.equals(aggregate) && Variables.of(literal).contains(result)) {
        Optional<Test> test =
            test(literal, result)
                .map(t -> nonZero(aggregate, t))
                .filter(t -> lasts(aggregate.fold(), t));
        if (test.isEmpty()) {
          return Optional.empty();
        }
        tests.add(test.get());
      }
    }
    return tests.isEmpty()
        ? Optional.empty()
        : Optional.of(new Threshold(aggregate, List.copyOf(tests)));
  }

  private static Optional<Test> test(Literal literal, Term.Variable result) {
    if (literal instanceof Literal.Comparison written) {
      if (written.left().equals(result) && !Variables.of(written.right()).contains(result)) {
        return Optional.of(new Test(written, written.operator(), written.right()));
      }
      if (written.right().equals(result) && !Variables.of(written.left()).contains(result)) {
        return Optional.of(new Test(written, turned(written.operator()), written.left()));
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
    Operator operator = factor > 0 ? written.operator() : turned(written.operator());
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

  private static Operator turned(Operator operator) {
    return switch (operator) {
      case LESS -> Operator.GREATER;
      case LESS_OR_EQUAL -> Operator.GREATER_OR_EQUAL;
      case GREATER -> Operator.LESS;
      case GREATER_OR_EQUAL -> Operator.LESS_OR_EQUAL;
      default -> operator;
    };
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
