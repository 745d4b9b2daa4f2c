package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Makes up variables that no program can spell. */
final class Names {
  private final String prefix;
  private int count;

  Names(String prefix) {
    this.prefix = prefix;
  }

  Variable fresh(Type type) {
    return new Variable(prefix + count++, type);
  }

  /** Replaces the given variables as the map says, and every other by a fresh one. */
  Substitution apart(Map<Variable, ? extends Term> given) {
    var images = new HashMap<Variable, Term>(given);
    return Substitution.by(
        variable -> images.computeIfAbsent(variable, _ -> fresh(variable.type())));
  }

  /** Replaces every variable but these by a fresh one. */
  Substitution keeping(Collection<Variable> kept) {
    var same = new HashMap<Variable, Term>();
    kept.forEach(variable -> same.put(variable, variable));
    return apart(same);
  }
}
