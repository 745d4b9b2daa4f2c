package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.ProjectInputs;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes one selection of those that differ only in a test against a constant, as the alternatives
 * of {@code (s = "depart"; s = "out")} do. One selection can be searched and counted in place, and
 * a union cannot.
 */
final class MergeAlternatives {
  /** A selection but for one test, whose variable is on its left. */
  private record Alternative(Step.Join step, List<Literal> rest, Comparison test) {}

  private MergeAlternatives() {}

  static List<Step> apply(List<Step> steps, Namespace names) {
    Map<String, Long> rules =
        steps.stream()
            .collect(Collectors.groupingBy(step -> step.head().relation(), Collectors.counting()));
    var byShape = new LinkedHashMap<String, List<Alternative>>();
    for (Step step : steps) {
      if (step instanceof Step.Join join && rules.getOrDefault(step.head().relation(), 0L) > 1) {
        alternativesOf(join, names)
            .forEach(one -> byShape.computeIfAbsent(shapeOf(one), _ -> new ArrayList<>()).add(one));
      }
    }
    var merged = new ArrayList<>(steps);
    for (List<Alternative> alike : byShape.values()) {
      List<Step.Join> replaced = alike.stream().map(Alternative::step).toList();
      if (alike.stream()
                  .map(one -> List.of(one.test.operator(), one.test.right()))
                  .distinct()
                  .count()
              > 1
          && merged.containsAll(replaced)) {
        merged.removeAll(replaced);
        var body = new ArrayList<>(alike.getFirst().rest);
        body.add(anyOf(alike, merged, names));
        merged.add(new Step.Join(replaced.getFirst().head(), List.copyOf(body)));
      }
    }
    return merged;
  }

  private static Stream<Alternative> alternativesOf(Step.Join join, Namespace names) {
    List<Atom> facts =
        Literals.atoms(join.body()).stream()
            .filter(atom -> names.isStream(atom.relation()))
            .toList();
    if (facts.size() != 1 || !Literals.points(join.body()).isEmpty()) {
      return Stream.empty();
    }
    return join.body().stream()
        .filter(
            literal ->
                literal instanceof Comparison test && isMergeable(test, facts.getFirst(), names))
        .map(
            test ->
                new Alternative(
                    join,
                    join.body().stream().filter(other -> !other.equals(test)).toList(),
                    (Comparison) test));
  }

  private static boolean isMergeable(Comparison test, Atom fact, Namespace names) {
    int column = fact.arguments().indexOf(test.left());
    Column.Role role =
        column < 0
            ? Column.Role.PLAIN
            : names.relation(fact.relation()).columns().get(column).role();
    return test.left() instanceof Variable
        && role != Column.Role.PRIVATE
        && role != Column.Role.BLINDED
        && role != Column.Role.CLOCK
        && switch (test.right()) {
          case Term.Symbol _ -> test.operator() == Operator.EQUAL && column >= 0;
          // An equality could be what binds the variable.
          case Term.Numeric number ->
              Linear.isInteger(number.type())
                  && test.operator() != Operator.NOT_EQUAL
                  && (test.operator() != Operator.EQUAL || column >= 0);
          default -> false;
        };
  }

  private static String shapeOf(Alternative one) {
    return ProjectInputs.shape(
        Stream.concat(one.rest.stream(), Stream.of(one.step.head())).toList(),
        List.of((Variable) one.test.left()));
  }

  /** It adds a list of symbols to the steps. */
  private static Literal anyOf(List<Alternative> alike, List<Step> steps, Namespace names) {
    Alternative first = alike.getFirst();
    var tested = (Variable) first.test.left();
    if (tested.type() != Type.SYMBOL) {
      Term any =
          alike.stream()
              .map(one -> asNumber(tested, one.test))
              .reduce((a, b) -> number(Functor.LOGICAL_OR, a, b))
              .orElseThrow();
      return Literals.equal(any, new Term.Numeric(1, Type.NUMBER));
    }
    Atom list =
        names.declare(
            first.step.head().relation() + "/one of",
            List.of(tested),
            first.rest,
            first.step.head().span());
    alike.forEach(
        one ->
            steps.add(
                new Step.Join(
                    new Atom(list.relation(), List.of(one.test.right()), list.span()), List.of())));
    return list;
  }

  private static Term asNumber(Variable tested, Comparison test) {
    return switch (test.operator()) {
      case LESS -> number(Functor.IS_LESS, tested, test.right());
      case LESS_OR_EQUAL -> number(Functor.IS_AT_MOST, tested, test.right());
      case GREATER -> number(Functor.IS_LESS, test.right(), tested);
      case GREATER_OR_EQUAL -> number(Functor.IS_AT_MOST, test.right(), tested);
      default -> number(Functor.IS_EQUAL, tested, test.right());
    };
  }

  private static Term number(Functor functor, Term left, Term right) {
    return new Term.Call(functor, List.of(left, right), Type.NUMBER);
  }
}
