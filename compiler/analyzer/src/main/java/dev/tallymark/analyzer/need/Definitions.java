package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Bounds;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a body's equalities make of each variable: a constant or a known term where they can. */
final class Definitions {
  private final Set<Variable> known;
  private final Map<Variable, Term> values = new HashMap<>();
  private final Substitution substitution = Substitution.by(this::resolve);

  Definitions(List<Literal> literals, Set<Variable> known) {
    this.known = known;
    var equalities = new ArrayList<Literal.Comparison>();
    for (Literal literal : literals) {
      // Equal floats need not be the same value: 0.0 and -0.0 print differently.
      if (literal instanceof Literal.Comparison comparison
          && comparison.operator() == Literal.Operator.EQUAL
          && comparison.left().type() != Type.FLOAT) {
        equalities.add(comparison);
      }
    }
    for (int before = -1; before != values.size(); ) {
      before = values.size();
      for (Literal.Comparison equality : equalities) {
        define(apply(equality.left()), apply(equality.right()));
        define(apply(equality.right()), apply(equality.left()));
      }
    }
  }

  Substitution substitution() {
    return substitution;
  }

  Term apply(Term term) {
    return substitution.apply(term);
  }

  /** The term over known variables alone, if they fix its value. */
  Optional<Term> known(Term term) {
    if (known.containsAll(Variables.of(term))) {
      return Optional.of(term);
    }
    return Optional.of(apply(term)).filter(value -> known.containsAll(Variables.of(value)));
  }

  private Term resolve(Variable variable) {
    Term value = variable;
    while (value instanceof Variable next && values.containsKey(next)) {
      value = values.get(next);
    }
    // A call holds only known variables, so it is final but for those that have become constants.
    return value instanceof Term.Call ? apply(value) : value;
  }

  private void define(Term target, Term value) {
    if (target instanceof Variable variable && !target.equals(value) && better(value, variable)) {
      values.put(variable, value);
    }
  }

  private boolean better(Term value, Variable variable) {
    return switch (value) {
      case Term.Symbol _, Term.Numeric _ -> true;
      case Variable other ->
          !known.contains(variable)
              || (known.contains(other) && other.name().compareTo(variable.name()) < 0);
      case Term.Call call ->
          !known.contains(variable)
              && known.containsAll(Variables.of(call))
              && Linear.size(call) <= Bounds.MAX_SIZE;
    };
  }
}
