package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.stream.Stream;

/** Recognizes the decisions that a single witness makes false. */
final class Refutations {
  private Refutations() {}

  /** True of a negation, and of a count that must be zero. */
  static boolean isRefutedByAnyBinding(Step.Decide decide) {
    if (!(decide.point() instanceof Literal.Aggregate aggregate)) {
      return true;
    }
    List<Comparison> tests = ArrangedReads.comparisonsOf(decide.then());
    Stream<Term> counts =
        Stream.concat(
            Stream.of(aggregate.result()),
            tests.stream().flatMap(test -> opposite(test, Operator.EQUAL, aggregate.result())));
    return aggregate.fold() == Literal.Fold.COUNT
        && counts.anyMatch(count -> tests.stream().anyMatch(test -> forcesZero(test, count)));
  }

  private static boolean forcesZero(Comparison test, Term count) {
    Term zero = new Term.Numeric(0, Type.NUMBER);
    Term one = new Term.Numeric(1, Type.NUMBER);
    return opposite(test, Operator.EQUAL, count).anyMatch(zero::equals)
        || opposite(test, Operator.LESS_OR_EQUAL, count).anyMatch(zero::equals)
        || opposite(test, Operator.LESS, count).anyMatch(one::equals);
  }

  /** The {@code x} for which the test says {@code term operator x}, if it does. */
  private static Stream<Term> opposite(Comparison test, Operator operator, Term term) {
    if (test.operator() == operator && test.left().equals(term)) {
      return Stream.of(test.right());
    }
    return test.operator().turned() == operator && test.right().equals(term)
        ? Stream.of(test.left())
        : Stream.empty();
  }
}
