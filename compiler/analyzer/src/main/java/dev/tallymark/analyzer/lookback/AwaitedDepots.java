package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shows that a wait names some depot. One for the depots of a table may name none, as for a route
 * with no stops. So may one whose name is computed. Then it neither delays an answer nor shows in
 * its stamp.
 */
final class AwaitedDepots {
  private static final int MAX_STEPS = 1_000;

  private final List<Literal> group;
  private final Needs needs;
  private int steps;

  private AwaitedDepots(List<Literal> group, Needs needs) {
    this.group = group;
    this.needs = needs;
  }

  /** What must have a binding for the wait to name a depot. It is empty if the wait always does. */
  static List<Literal> bodyOf(Wait wait, Collection<Variable> given) {
    return switch (wait) {
      case Wait.Close(_, Wait.Group group, _) ->
          Wait.Group.isWholeTable(group.body(), given::contains) ? List.of() : group.body();
      case Wait.Close(_, Wait.One(Term.Call name), _) ->
          List.of(Literals.equal(new Variable("awaited depot", name.type()), name));
      default -> List.of();
    };
  }

  /**
   * Whether the wait names a depot for every binding of the body, with which it shares the given
   * variables. False if that cannot be shown.
   */
  static boolean exist(Wait wait, Collection<Variable> given, List<Literal> body, Needs needs) {
    List<Literal> group = bodyOf(wait, given);
    var images = new HashMap<Variable, Term>();
    Variables.of(group).stream().filter(given::contains).forEach(one -> images.put(one, one));
    return new AwaitedDepots(group, needs).followsFrom(body, images, Set.of());
  }

  private boolean followsFrom(List<Literal> body, Map<Variable, Term> images, Set<String> above) {
    return isFoundIn(body, 0, images)
        || body.stream()
            .anyMatch(one -> one instanceof Literal.Atom atom && followsFrom(atom, images, above));
  }

  private boolean followsFrom(Literal.Atom atom, Map<Variable, Term> images, Set<String> above) {
    List<Rule> rules = needs.dependencies().rules(atom.relation());
    var path = new HashSet<>(above);
    if (rules.isEmpty()
        || !path.add(atom.relation())
        || !atom.arguments().containsAll(images.values())) {
      return false;
    }
    for (Rule rule : rules) {
      var inside = new HashMap<>(images);
      inside.replaceAll((_, term) -> rule.head().arguments().get(atom.arguments().indexOf(term)));
      if (++steps > MAX_STEPS || !followsFrom(rule.body(), inside, path)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the body has each atom of the group from {@code next} on, and all its other parts. */
  private boolean isFoundIn(List<Literal> body, int next, Map<Variable, Term> images) {
    if (next == group.size()) {
      return group.stream().allMatch(one -> one instanceof Literal.Atom || has(body, one, images));
    }
    if (!(group.get(next) instanceof Literal.Atom wanted)) {
      return isFoundIn(body, next + 1, images);
    }
    for (Literal literal : body) {
      var more = new HashMap<>(images);
      if (literal instanceof Literal.Atom atom
          && ++steps <= MAX_STEPS
          && matches(wanted, atom, more)
          && isFoundIn(body, next + 1, more)) {
        return true;
      }
    }
    return false;
  }

  private static boolean has(List<Literal> body, Literal wanted, Map<Variable, Term> images) {
    if (!(wanted instanceof Literal.Comparison(var operator, var left, var right, _))
        || !images.keySet().containsAll(Variables.of(wanted))) {
      return false;
    }
    List<Term> sides = Substitution.of(images).terms(List.of(left, right));
    return body.stream()
        .anyMatch(
            literal ->
                literal instanceof Literal.Comparison found
                    && found.operator() == operator
                    && sides.equals(List.of(found.left(), found.right())));
  }

  private static boolean matches(
      Literal.Atom wanted, Literal.Atom atom, Map<Variable, Term> images) {
    if (!wanted.relation().equals(atom.relation())) {
      return false;
    }
    for (int i = 0; i < wanted.arguments().size(); i++) {
      Term found = atom.arguments().get(i);
      Term term = wanted.arguments().get(i);
      if (!found.equals(
          term instanceof Variable one ? images.computeIfAbsent(one, _ -> found) : term)) {
        return false;
      }
    }
    return true;
  }
}
