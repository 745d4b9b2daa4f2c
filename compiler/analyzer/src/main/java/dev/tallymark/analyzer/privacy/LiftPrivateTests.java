package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.Draft;
import dev.tallymark.analyzer.rewrite.Homes;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes a test of the rule's own private values out of a point that a shard must decide. The rule
 * becomes two, one for each outcome, so that the depot makes the test and the shard knows the
 * result.
 */
final class LiftPrivateTests {
  /** Each doubles the rule. Any beyond these stay where they are, and are refused. */
  private static final int MOST_TESTS = 4;

  private final PrivateColumns columns;
  private final Homes homes;
  private final List<Clause> clauses = new ArrayList<>();
  private final Map<Point, Point> written;

  private LiftPrivateTests(Draft draft, PrivateColumns columns, Homes homes) {
    this.columns = columns;
    this.homes = homes;
    this.written = new HashMap<>(draft.written());
  }

  static Draft apply(Draft draft, PrivateColumns columns, Homes homes) {
    var pass = new LiftPrivateTests(draft, columns, homes);
    for (Clause clause : draft.clauses()) {
      pass.lift(clause, pass.tests(clause.rule().body()));
    }
    return new Draft(pass.clauses, draft.ranks(), pass.written);
  }

  private List<Comparison> tests(List<Literal> body) {
    if (homes.local(body)) {
      return List.of();
    }
    Set<Variable> secrets = Variables.of(body);
    secrets.retainAll(columns.variables(body).keySet());
    return Literals.points(body).stream()
        .flatMap(point -> point.body().stream())
        .filter(Comparison.class::isInstance)
        .map(Comparison.class::cast)
        .filter(test -> !Variables.of(test).isEmpty() && secrets.containsAll(Variables.of(test)))
        // A computed operand may have no value, and then neither outcome holds.
        .filter(test -> !(test.left() instanceof Term.Call || test.right() instanceof Term.Call))
        .distinct()
        .limit(MOST_TESTS)
        .toList();
  }

  private void lift(Clause clause, List<Comparison> tests) {
    if (tests.isEmpty()) {
      clauses.add(clause);
      return;
    }
    Comparison test = tests.getFirst();
    Operator opposite = test.operator() == Operator.EQUAL ? Operator.NOT_EQUAL : Operator.EQUAL;
    for (boolean holds : List.of(true, false)) {
      List<Literal> body = assume(test, holds, clause.rule().body());
      body.add(holds ? test : new Comparison(opposite, test.left(), test.right(), test.span()));
      lift(clause.part(clause.rule().head(), body), tests.subList(1, tests.size()));
    }
  }

  /**
   * A point whose test fails is kept, so that its answers have the need that {@code explain} gave.
   */
  private List<Literal> assume(Comparison test, boolean holds, List<Literal> body) {
    var assumed = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Point point) {
        assumed.add(replace(point, assume(test, holds, point.body()), Variables.of(test)));
      } else if (!literal.equals(test)) {
        assumed.add(literal);
      } else if (!holds) {
        assumed.add(
            Literals.equal(new Term.Numeric(0, Type.NUMBER), new Term.Numeric(1, Type.NUMBER)));
      }
    }
    return assumed;
  }

  private Point replace(Point point, List<Literal> body, Set<Variable> tested) {
    tested.removeAll(Variables.of(body));
    List<Variable> outer = point.outer().stream().filter(v -> !tested.contains(v)).toList();
    Point replaced =
        switch (point) {
          case Literal.Negation _ -> new Literal.Negation(outer, body, point.span());
          case Aggregate(var result, var fold, var target, var over, _, _, var span) ->
              new Aggregate(result, fold, target, over, outer, body, span);
        };
    if (!replaced.equals(point)) {
      written.put(replaced, point);
    }
    return replaced;
  }
}
