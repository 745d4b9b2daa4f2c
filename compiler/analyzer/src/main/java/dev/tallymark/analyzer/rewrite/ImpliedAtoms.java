package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/**
 * Drops from a negation's body the atoms that its rule has already found. In {@code scan(p, t), !{
 * scan(p, t), scan(p, u), t < u }} the inner {@code scan(p, t)} holds for every candidate.
 */
final class ImpliedAtoms {
  private ImpliedAtoms() {}

  /**
   * @param outer the variables that the negation takes from its rule
   * @param around the body of that rule
   */
  static List<Literal> drop(List<Literal> negated, List<Variable> outer, List<Literal> around) {
    var kept = new ArrayList<>(negated);
    for (Literal literal : negated) {
      if (literal instanceof Atom atom) {
        Set<Variable> own = Variables.of(atom);
        outer.forEach(own::remove);
        List<Literal> group =
            kept.stream()
                .filter(l -> l.equals(atom) || !Collections.disjoint(Variables.of(l), own))
                .toList();
        if (around.stream()
            .anyMatch(l -> l instanceof Atom found && implies(found, atom, own, group, around))) {
          kept.removeAll(group);
        }
      }
    }
    return kept;
  }

  /**
   * Whether the rule states the whole group, once the atom's own variables take their values from
   * the atom that was found. The group is the atom and all else that uses those variables.
   */
  private static boolean implies(
      Atom found, Atom atom, Set<Variable> own, List<Literal> group, List<Literal> around) {
    if (!found.relation().equals(atom.relation())
        || !group.stream().allMatch(l -> l instanceof Atom || l instanceof Comparison)) {
      return false;
    }
    var values = new HashMap<Variable, Term>();
    for (Variable variable : own) {
      values.put(variable, found.arguments().get(atom.arguments().indexOf(variable)));
    }
    return Substitution.of(values).body(group).stream()
        .allMatch(wanted -> around.stream().anyMatch(stated -> isSame(stated, wanted)));
  }

  private static boolean isSame(Literal one, Literal other) {
    return switch (one) {
      case Atom a when other instanceof Atom b ->
          a.relation().equals(b.relation()) && a.arguments().equals(b.arguments());
      case Comparison a when other instanceof Comparison b ->
          a.operator() == b.operator() && a.left().equals(b.left()) && a.right().equals(b.right());
      default -> false;
    };
  }
}
