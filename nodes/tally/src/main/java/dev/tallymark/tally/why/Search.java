package dev.tallymark.tally.why;

import dev.tallymark.analyzer.Threshold;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * A body whose bindings a probe is to find, so that the tree can show some of its subgoals.
 *
 * @param shown the subgoals that become nodes
 * @param columns the public variables that those nodes take their values from
 * @param rule the rule that the body stands for, if it derives a row
 */
record Search(
    List<Literal> body, List<Literal> shown, List<Variable> columns, Optional<Rule> rule) {

  /** A threshold's value is left out, since asking for it would make the probe wait. */
  static Search of(Subject subject, List<Literal> body, List<Literal> shown, Optional<Rule> rule) {
    var columns = new LinkedHashSet<Variable>();
    for (Literal literal : shown) {
      switch (literal) {
        case Literal.Atom atom -> columns.addAll(Variables.of(atom));
        case Literal.Point point -> columns.addAll(point.outer());
        default -> {}
      }
    }
    var head = new Literal.Atom("", List.copyOf(columns), Span.NOWHERE);
    for (Literal literal : shown) {
      if (literal instanceof Literal.Aggregate aggregate
          && Threshold.of(aggregate, new Rule(head, body, Span.NOWHERE), subject.needs().ranges())
              .isEmpty()) {
        columns.add(aggregate.result());
      }
    }
    columns.removeAll(subject.privateVariables(body));
    return new Search(body, shown, List.copyOf(columns), rule);
  }

  /** Whether a binding may explain a row by that row itself. */
  boolean isRecursive(Subject subject) {
    return rule.filter(one -> subject.recursiveAtoms(one) > 0).isPresent();
  }

  /** With the values of all the aggregates that it shows. */
  Search withResults() {
    var all = new LinkedHashSet<>(columns);
    for (Literal literal : shown) {
      if (literal instanceof Literal.Aggregate aggregate) {
        all.add(aggregate.result());
      }
    }
    return new Search(body, shown, List.copyOf(all), rule);
  }
}
