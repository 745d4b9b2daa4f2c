package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns {@code x = y} into one variable, so that later passes see a shared owner or key by its name
 * alone.
 */
public final class UnifyEqualVariables {
  private UnifyEqualVariables() {}

  /** A body without one of its equations, and the substitution that makes up for it. */
  private record Unifier(List<Literal> rest, Substitution substitution) {}

  public static Program apply(Program program) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> apply(new Clause(rule, rule, Optional.empty())).rule())
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  public static Clause apply(Clause clause) {
    Rule rule = clause.rule();
    Optional<Term> order = clause.order();
    for (var found = find(rule.body(), List.of());
        found.isPresent();
        found = find(rule.body(), List.of())) {
      Substitution substitution = found.get().substitution();
      rule = substitution.apply(new Rule(rule.head(), found.get().rest(), rule.span()));
      order = order.map(substitution::apply);
    }
    return new Clause(
        new Rule(rule.head(), inside(rule.body()), rule.span()), clause.source(), order);
  }

  private static List<Literal> inside(List<Literal> body) {
    return body.stream()
        .map(literal -> literal instanceof Literal.Point point ? apply(point) : literal)
        .toList();
  }

  private static Literal apply(Literal.Point point) {
    Optional<Unifier> found = find(point.body(), point.outer());
    if (found.isEmpty()) {
      return Points.with(point, inside(point.body()));
    }
    Substitution substitution = found.get().substitution();
    return apply(
        Points.with(
            (Literal.Point) substitution.apply(point), substitution.body(found.get().rest())));
  }

  private static Optional<Unifier> find(List<Literal> body, List<Variable> outer) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, Variable x, Variable y, _)
          && operator == Literal.Operator.EQUAL
          && x.type() == y.type()
          // Equal floats need not be the same value: there are two zeros.
          && x.type() != Type.FLOAT
          && !(outer.contains(x) && outer.contains(y))
          && !isResult(x, body)
          && !isResult(y, body)) {
        var rest = new ArrayList<>(body);
        rest.remove(literal);
        var map = outer.contains(y) ? Map.of(x, y) : Map.of(y, x);
        return Optional.of(new Unifier(rest, Substitution.of(map)));
      }
    }
    return Optional.empty();
  }

  private static boolean isResult(Variable variable, List<Literal> body) {
    return body.stream()
        .anyMatch(literal -> literal instanceof Literal.Aggregate a && a.result().equals(variable));
  }
}
