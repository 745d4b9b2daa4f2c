package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;

/**
 * A negation of the form {@code !{ r(k, b), from < b, b < to }}, as the read of a state has.
 *
 * @param time the atom's only variable of its own
 */
public record NoneBetween(Negation negation, Atom atom, Variable time, Variable from, Term to) {

  public static Optional<NoneBetween> of(Literal literal) {
    if (literal instanceof Negation negation
        && negation.body().size() == 3
        && negation.body().get(0) instanceof Atom atom
        && negation.body().get(1) instanceof Comparison(var above, Variable from, Variable time, _)
        && negation.body().get(2) instanceof Comparison(var below, var same, var to, _)
        && above == Operator.LESS
        && below == Operator.LESS
        && same.equals(time)
        && !negation.outer().contains(time)
        && negation.outer().contains(from)
        && Collections.frequency(atom.arguments(), time) == 1
        && Variables.of(atom).stream().allMatch(v -> v.equals(time) || negation.outer().contains(v))
        && negation.outer().containsAll(Variables.of(to))
        && !Variables.of(atom).contains(from)
        && !Variables.of(to).contains(from)) {
      return Optional.of(new NoneBetween(negation, atom, time, from, to));
    }
    return Optional.empty();
  }

  /** Whether the other atom has the same arguments, with its own variable for the time. */
  public boolean hasTheKeyOf(Atom other, Variable itsTime) {
    return Substitution.of(Map.of(time, itsTime)).terms(atom.arguments()).equals(other.arguments());
  }
}
