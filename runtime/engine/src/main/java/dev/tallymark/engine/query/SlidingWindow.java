package dev.tallymark.engine.query;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A point over an interval of one of its times, some of whose outer variables do nothing but place
 * that interval. So the candidates of one key read many of the same members.
 *
 * @param time that of a member
 * @param key the other outer variables
 * @param ends say exactly which times are in the interval, unless their arithmetic overflows
 * @param body the point's, with {@link #FROM} and {@link #THROUGH} in place of those ends
 */
record SlidingWindow(
    Variable time, List<Variable> key, List<Limits.Found> ends, List<Literal> body) {
  static final Variable FROM = new Variable("window from", Type.TIME);
  static final Variable THROUGH = new Variable("window through", Type.TIME);

  /** The scope knows the outer variables, and no others. */
  static Optional<SlidingWindow> of(Aggregate aggregate, Scope scope) {
    Literal.Fold fold = aggregate.fold();
    boolean takesRepeats = fold.witnessTest().isPresent() || fold == Literal.Fold.COUNT;
    return timesOf(aggregate, scope)
        // Else a member must lie at one time.
        .filter(time -> takesRepeats || aggregate.over().contains(time))
        .sorted(Comparator.comparing(time -> !aggregate.over().contains(time)))
        .flatMap(time -> along(time, aggregate, aggregate.target(), scope).stream())
        .findFirst();
  }

  static Optional<SlidingWindow> of(Literal.Negation negation, Scope scope) {
    return timesOf(negation, scope)
        .flatMap(time -> along(time, negation, Optional.empty(), scope).stream())
        .findFirst();
  }

  private static Stream<Variable> timesOf(Literal.Point point, Scope scope) {
    return point.body().stream()
        .flatMap(
            one -> one instanceof Literal.Atom atom ? atom.arguments().stream() : Stream.empty())
        .filter(time -> time.type() == Type.TIME && !scope.knows(time))
        .map(Variable.class::cast);
  }

  /** Whether each row of the key in the window is a member, so that a search ends at the first. */
  boolean findsAWitnessAtOnce() {
    return body.size() == 3
        && key.size() <= 1
        && body.getFirst() instanceof Literal.Atom atom
        && atom.arguments().stream().allMatch(Variable.class::isInstance);
  }

  /** Whether the results for parts of the window give the result for all of it. */
  boolean addsUp(Aggregate aggregate) {
    return aggregate.fold() == Literal.Fold.COUNT
        ? aggregate.over().contains(time)
        : aggregate.fold() != Literal.Fold.PERCENTILE && !aggregate.fold().isCutoff();
  }

  private static Optional<SlidingWindow> along(
      Variable time, Literal.Point point, Optional<Term> target, Scope scope) {
    var ends = new ArrayList<Limits.Found>();
    var body = new ArrayList<Literal>();
    for (Literal literal : point.body()) {
      if (literal instanceof Comparison test
          && test.operator() != Operator.EQUAL
          && (isShifted(test.left(), time, scope) || isShifted(test.right(), time, scope))
          && new Limits(scope, List.of(test)).on(time) instanceof List<Limits.Found> found
          && found.size() == 1) {
        ends.addAll(found);
      } else {
        body.add(literal);
      }
    }
    Set<String> read =
        Stream.concat(body.stream().flatMap(Variables::of), Variables.of(target.stream().toList()))
            .collect(Collectors.toSet());
    List<Variable> key = point.outer().stream().filter(one -> read.contains(one.name())).toList();
    body.add(new Comparison(Operator.LESS_OR_EQUAL, FROM, time, Span.NOWHERE));
    body.add(new Comparison(Operator.LESS_OR_EQUAL, time, THROUGH, Span.NOWHERE));
    return key.size() < point.outer().size() && !ends.isEmpty()
        ? Optional.of(new SlidingWindow(time, key, List.copyOf(ends), List.copyOf(body)))
        : Optional.empty();
  }

  /** Whether it is the time, or its sum with or difference from what is known. */
  private static boolean isShifted(Term term, Variable time, Scope scope) {
    return term.equals(time)
        || (term instanceof Term.Call call
            && (call.functor() == Functor.ADD || call.functor() == Functor.SUBTRACT)
            && call.arguments().contains(time)
            && call.arguments().stream().anyMatch(scope::knows));
  }
}
