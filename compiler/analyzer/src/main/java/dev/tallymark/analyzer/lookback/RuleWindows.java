package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;

/** The windows of a rule: the rows that its negations and aggregates read, for a candidate. */
final class RuleWindows {
  /** An atom inside a point, and bounds on every row of it that can matter there. */
  record Read(Literal.Atom atom, LowerBounds bounds) {}

  private final Needs needs;
  private final ImpliedBounds body;
  private final List<Literal.Point> points;
  private final List<Variable> variables;

  RuleWindows(Needs needs, Rule rule) {
    this(needs, rule, new ImpliedBounds(needs, rule.body()));
  }

  RuleWindows(Needs needs, Rule rule, ImpliedBounds body) {
    this.needs = needs;
    this.body = body;
    points =
        rule.body().stream()
            .filter(literal -> literal instanceof Literal.Point && !needs.timeless(literal))
            .map(Literal.Point.class::cast)
            .toList();
    variables =
        points.stream()
            .flatMap(point -> point.outer().stream())
            .filter(variable -> Linear.isInteger(variable.type()))
            .distinct()
            .toList();
  }

  boolean isEmpty() {
    return points.isEmpty();
  }

  /** The variables of the rule that can place a window in time. */
  List<Variable> variables() {
    return variables;
  }

  /** All that the points read for the candidates whose {@link #variables} are within the bounds. */
  List<Read> reads(LowerBounds candidates) {
    ImpliedBounds premises = body.and(variables, candidates);
    var reads = new ArrayList<Read>();
    points.forEach(point -> collect(point, premises, reads));
    return reads;
  }

  private void collect(Literal.Point point, ImpliedBounds around, List<Read> reads) {
    ImpliedBounds inside = around.and(point.body());
    for (Literal literal : point.body()) {
      if (needs.timeless(literal)) {
        continue;
      }
      if (literal instanceof Literal.Point nested) {
        collect(nested, inside, reads);
      } else if (literal instanceof Literal.Atom atom) {
        reads.add(new Read(atom, inside.lowerBounds(atom.arguments())));
      }
    }
  }
}
