package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Whose facts a stream atom can match: each value of {@code depot} for which {@code where} holds.
 * The conditions are kept even while the depot is known, for the rule above that forgets it.
 *
 * @param excluded with no {@code depot}, the names that it cannot have, in order
 */
record Owner(Optional<Term> depot, List<Literal> where, List<String> excluded) {
  static final Owner EVERY = new Owner(Optional.empty(), List.of());

  Owner(Optional<Term> depot, List<Literal> where) {
    this(depot, where, List.of());
  }

  static Owner of(Term depot) {
    return new Owner(Optional.of(depot), List.of());
  }

  Owner substitute(Substitution substitution) {
    return new Owner(depot.map(substitution::apply), substitution.body(where), excluded);
  }

  /** The same owners, or more, stated over the variables that a body knows. */
  Owner within(List<Literal> conditions, Set<Variable> known) {
    if (depot.isEmpty()) {
      return this;
    }
    var all = new ArrayList<>(where);
    all.addAll(conditions);
    Variable name = new Variable("§depot", Type.SYMBOL);
    all.add(Literals.equal(name, depot.get()));
    var definitions = new Definitions(all, known);
    Term value = definitions.apply(name);
    if (isOne(known) && !value.equals(depot.get())) {
      // Where the two differ there is no binding, and the analyst expects the depot that was named.
      return Owner.of(depot.get());
    }
    if (!(value instanceof Variable)) {
      return Owner.of(value);
    }
    List<Literal> about =
        Conditions.about(
            Conditions.evaluable(all, definitions, known), Variables.of(value), Set.of(), known);
    if (!Variables.bound(about, known).contains(value)) {
      return allBut(all, definitions, value);
    }
    return new Owner(Optional.of(value), about).substitute(new Names("§o").keeping(known));
  }

  /** Every depot but the constants from which the conditions say that the value differs. */
  private static Owner allBut(List<Literal> conditions, Definitions definitions, Term value) {
    var names = new TreeSet<String>();
    for (Literal literal : conditions) {
      if (literal instanceof Literal.Comparison test
          && test.operator() == Literal.Operator.NOT_EQUAL) {
        Term left = definitions.apply(test.left());
        Term right = definitions.apply(test.right());
        if ((left.equals(value) ? right : right.equals(value) ? left : value)
            instanceof Term.Symbol(String name)) {
          names.add(name);
        }
      }
    }
    return new Owner(Optional.empty(), List.of(), List.copyOf(names));
  }

  /** Only what the engine needs to find the depots: no conditions on a depot that is known. */
  Owner trimmed(Set<Variable> known) {
    if (depot.isEmpty() || isOne(known)) {
      return new Owner(depot, List.of(), excluded);
    }
    List<Literal> about = Conditions.about(where, Variables.of(depot.get()), known, known);
    if (!Variables.bound(about, known).contains(depot.get())) {
      return EVERY;
    }
    return new Owner(depot, about).substitute(new Names("§d").keeping(known));
  }

  boolean covers(Owner other, Set<Variable> known) {
    if (!excluded.isEmpty()) {
      return other.excluded.containsAll(excluded)
          || (other.depot.orElse(null) instanceof Term.Symbol(String name)
              && !excluded.contains(name));
    }
    if (depot.isPresent() && other.isWholeTable(known)) {
      // That may stand for every depot, even where this group has some.
      return isWholeTable(known) && includes(other, known) && other.includes(this, known);
    }
    return includes(other, known);
  }

  private boolean isWholeTable(Set<Variable> known) {
    return depot.isPresent() && !isOne(known) && Wait.Group.isWholeTable(where, known::contains);
  }

  private boolean includes(Owner other, Set<Variable> known) {
    if (depot.isEmpty() || other.depot.isEmpty()) {
      return depot.isEmpty();
    }
    if (isOne(known)) {
      return depot.equals(other.depot) && Conditions.implies(other.where, where, known, Map.of());
    }
    return Conditions.implies(
        other.where, where, known, Map.of((Variable) depot.get(), other.depot.get()));
  }

  Wait.Owners toOwners(Set<Variable> known) {
    if (depot.isEmpty()) {
      return excluded.isEmpty() ? new Wait.Every() : new Wait.AllBut(excluded);
    }
    return isOne(known) ? new Wait.One(depot.get()) : new Wait.Group((Variable) depot.get(), where);
  }

  boolean isOne(Set<Variable> known) {
    return depot.isPresent() && known.containsAll(Variables.of(depot.get()));
  }
}
