package dev.tallymark.engine.query;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the comparisons that limit an unknown variable by what is known. */
final class Limits {
  private static final Term ZERO = new Term.Numeric(0, Type.NUMBER);
  private static final int DEEPEST_DEFINITION = 3;

  /** This is worked out again for each loop of a query, and pays for the garbage that it leaves. */
  private static final long STEPS_PER_TEST = 32;

  /** A {@link Limit} before it has registers. */
  record Found(Limit.Shape shape, Operator operator, Term operand, Term value) {
    Limit compile(Scope scope) {
      var checks = new ArrayList<Check>();
      int operandRegister = scope.compile(operand, checks);
      int valueRegister = scope.compile(value, checks);
      return new Limit(
          checks.toArray(Check[]::new), shape, operator, operandRegister, valueRegister);
    }
  }

  private record Side(Limit.Shape shape, Term operand) {}

  private record Test(Term unknown, Operator operator, Term value) {}

  private final Scope scope;
  private final List<Test> tests = new ArrayList<>();
  private final Map<String, List<Test>> testsByVariable = new HashMap<>();

  private final Map<Variable, List<Term>> definitions = new HashMap<>();

  /** It holds for as long as the scope learns no new variable. */
  Limits(Scope scope, List<Literal> literals) {
    this.scope = scope;
    for (Literal literal : literals) {
      if (literal instanceof Comparison(Operator operator, Term left, Term right, _)
          && isSigned(left)
          && operator != Operator.NOT_EQUAL) {
        note(left, operator, right);
        note(right, operator.turned(), left);
      }
    }
    CompileBudget.spend(STEPS_PER_TEST * ((long) tests.size() + definitions.size()));
    for (Test test : tests) {
      if (test.unknown instanceof Variable variable && !definitions.containsKey(variable)) {
        if (!scope.knows(variable)) {
          file(variable.name(), test);
        }
      } else {
        CompileBudget.spend(3 * STEPS_PER_TEST);
        var names = new HashSet<String>();
        collectUnknowns(test.unknown, names);
        names.forEach(name -> file(name, test));
      }
    }
  }

  private void file(String variable, Test test) {
    testsByVariable.computeIfAbsent(variable, _ -> new ArrayList<>(2)).add(test);
  }

  private void note(Term term, Operator operator, Term other) {
    if (scope.knows(other)) {
      tests.add(new Test(term, operator, other));
    }
    if (operator == Operator.EQUAL && term instanceof Variable variable) {
      definitions.computeIfAbsent(variable, _ -> new ArrayList<>()).add(other);
    }
  }

  /** The variables that a test of this term might limit. */
  private void collectUnknowns(Term term, Set<String> names) {
    var open = new ArrayDeque<>(List.of(term));
    while (!open.isEmpty()) {
      switch (open.remove()) {
        case Term.Call call -> open.addAll(call.arguments());
        case Variable variable when !scope.knows(variable) && names.add(variable.name()) ->
            open.addAll(definitions.getOrDefault(variable, List.of()));
        default -> {}
      }
    }
  }

  static Found exactly(Term value) {
    return new Found(Limit.Shape.SHIFTED, Operator.EQUAL, ZERO, value);
  }

  List<Found> on(Term argument) {
    if (!(argument instanceof Variable column)
        || !isSigned(column)
        || !(testsByVariable.get(column.name()) instanceof List<Test> limiting)) {
      return List.of();
    }

    CompileBudget.spend(STEPS_PER_TEST * limiting.size());
    var found = new ArrayList<Found>();
    for (Test test : limiting) {
      side(column, test.unknown, DEEPEST_DEFINITION)
          .ifPresent(
              side -> found.add(new Found(side.shape, test.operator, side.operand, test.value)));
    }
    return found;
  }

  private Optional<Side> side(Variable column, Term term, int depth) {
    if (term instanceof Variable variable) {
      return variable.name().equals(column.name())
          ? Optional.of(new Side(Limit.Shape.SHIFTED, ZERO))
          : defined(column, variable, depth);
    }
    if (term instanceof Term.Call call && call.functor() == Functor.START_OF) {
      return side(column, call.arguments().getFirst(), depth)
          .filter(new Side(Limit.Shape.SHIFTED, ZERO)::equals)
          .map(_ -> new Side(Limit.Shape.PERIOD_START, ZERO));
    }
    if (!(term instanceof Term.Call(Functor functor, List<Term> arguments, Type _))
        || arguments.size() != 2) {
      return Optional.empty();
    }
    boolean onLeft = scope.knows(arguments.get(1));
    Term other = arguments.get(onLeft ? 1 : 0);
    return scope.knows(other)
        ? side(column, arguments.get(onLeft ? 0 : 1), depth)
            .flatMap(inner -> around(inner, functor, onLeft, other))
        : Optional.empty();
  }

  // Sums wrap around in the same way however they are grouped, so their known parts can be merged.
  private static Optional<Side> around(Side inner, Functor functor, boolean onLeft, Term other) {
    boolean shifted = inner.shape == Limit.Shape.SHIFTED;
    if (functor == Functor.BUCKET && onLeft && shifted && inner.operand.equals(ZERO)) {
      return Optional.of(new Side(Limit.Shape.BUCKETED, other));
    }
    if (inner.shape == Limit.Shape.BUCKETED
        || inner.shape == Limit.Shape.PERIOD_START
        || (functor != Functor.ADD && functor != Functor.SUBTRACT)) {
      return Optional.empty();
    }
    if (functor == Functor.ADD && inner.operand.equals(ZERO)) {
      return Optional.of(new Side(inner.shape, other));
    }
    List<Term> parts = onLeft ? List.of(inner.operand, other) : List.of(other, inner.operand);
    boolean negated = functor == Functor.SUBTRACT && !onLeft;
    return Optional.of(
        new Side(
            shifted != negated ? Limit.Shape.SHIFTED : Limit.Shape.MIRRORED,
            new Term.Call(functor, parts, Type.NUMBER)));
  }

  // Looks through v in "v = t + 1h, u <= v".
  private Optional<Side> defined(Variable column, Variable variable, int depth) {
    if (depth == 0 || scope.knows(variable)) {
      return Optional.empty();
    }
    return definitions.getOrDefault(variable, List.of()).stream()
        .flatMap(definition -> side(column, definition, depth - 1).stream())
        .findFirst();
  }

  private static boolean isSigned(Term term) {
    return term.type() == Type.NUMBER || term.type() == Type.TIME;
  }
}
