package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Recognizes the decisions that a single witness makes false. */
final class Refutations {
  private Refutations() {}

  /**
   * What a binding of the point must also satisfy to make the decision false, if one binding can.
   * In {@code l = min u : { ... }, l > t + 5}, that is {@code u <= t + 5}.
   */
  static Optional<List<Comparison>> conditions(Step.Decide decide) {
    if (isRefutedByAnyBinding(decide)) {
      return Optional.of(List.of());
    }
    var extreme = (Literal.Aggregate) decide.point();
    if ((extreme.fold() != Literal.Fold.MIN && extreme.fold() != Literal.Fold.MAX)
        || (extreme.result().type() != Type.TIME && extreme.result().type() != Type.NUMBER)) {
      return Optional.empty();
    }
    Substitution asTarget =
        Substitution.of(Map.of(extreme.result(), extreme.target().orElseThrow()));
    for (Comparison test : ArrangedReads.comparisonsOf(decide.then())) {
      for (Comparison turned :
          List.of(
              test,
              new Comparison(test.operator().turned(), test.right(), test.left(), test.span()))) {
        Set<Variable> others = Variables.of(turned);
        others.remove(extreme.result());
        boolean falls = fallsWith(extreme.result(), turned.left());
        if ((falls || risesWith(extreme.result(), turned.left()))
            && !Variables.of(turned.right()).contains(extreme.result())
            && decide.candidate().arguments().containsAll(others)
            && failure(extreme.fold(), falls ? turned.operator().turned() : turned.operator())
                    .orElse(null)
                instanceof Operator failed) {
          return Optional.of(
              List.of(
                  new Comparison(
                      falls ? failed.turned() : failed,
                      asTarget.apply(turned.left()),
                      turned.right(),
                      test.span())));
        }
      }
    }
    return Optional.empty();
  }

  /** The opposite of a test that only fails more surely as the extreme gets further bindings. */
  private static Optional<Operator> failure(Literal.Fold extreme, Operator test) {
    return Optional.ofNullable(
        extreme == Literal.Fold.MIN
            ? Map.of(
                    Operator.GREATER,
                    Operator.LESS_OR_EQUAL,
                    Operator.GREATER_OR_EQUAL,
                    Operator.LESS)
                .get(test)
            : Map.of(
                    Operator.LESS,
                    Operator.GREATER_OR_EQUAL,
                    Operator.LESS_OR_EQUAL,
                    Operator.GREATER)
                .get(test));
  }

  /** Sums of numbers wrap around, but sums of times do not. */
  private static boolean risesWith(Variable result, Term term) {
    return term.equals(result)
        || (term instanceof Term.Call sum
            && (sum.functor() == Functor.ADD || sum.functor() == Functor.SUBTRACT)
            && sum.sumsTimes()
            && sum.arguments().getFirst().equals(result)
            && !Variables.of(sum.arguments().getLast()).contains(result));
  }

  private static boolean fallsWith(Variable result, Term term) {
    return term instanceof Term.Call difference
        && difference.functor() == Functor.SUBTRACT
        && difference.sumsTimes()
        && difference.arguments().getLast().equals(result)
        && !Variables.of(difference.arguments().getFirst()).contains(result);
  }

  /** True of a negation, and of a count that must be zero. */
  private static boolean isRefutedByAnyBinding(Step.Decide decide) {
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
