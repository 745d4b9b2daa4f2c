package dev.tallymark.engine.query;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A loop over a window of time that wants only the rows whose value reaches a known bound, as the
 * one for the witnesses of a {@code top} or a {@code max} does.
 *
 * @param value computed from the row alone
 * @param operator with the value on its left
 * @param key the known variables that say which rows there are
 * @param rows finds those from {@link SlidingWindow#FROM} through {@link SlidingWindow#THROUGH}
 */
record SoughtValues(
    Term value, Operator operator, Term bound, List<Variable> key, List<Literal> rows) {
  /**
   * @param others the rest of the body
   * @param indexed the columns that the loop finds its rows by
   */
  static Optional<SoughtValues> of(
      Atom atom, Variable time, List<Literal> others, Set<Integer> indexed, Scope scope) {
    List<Term> arguments = atom.arguments();
    for (int column = 0; column < arguments.size(); column++) {
      if (arguments.get(column) instanceof Variable bound
          && scope.knows(bound)
          && bound.type() != Type.SYMBOL
          && !indexed.contains(column)) {
        var value = new Variable("sought value", bound.type());
        var freed = new ArrayList<>(arguments);
        freed.set(column, value);
        var any = new Atom(atom.relation(), List.copyOf(freed), atom.span());
        return Optional.of(of(any, time, others, scope, value, Operator.EQUAL, bound));
      }
    }
    for (Literal literal : others) {
      if (literal instanceof Comparison test && test.operator() != Operator.NOT_EQUAL) {
        Operator operator = test.operator();
        Term left = spelledOut(test.left(), atom, others, scope);
        Term right = spelledOut(test.right(), atom, others, scope);
        if (isValueOf(atom, time, left, scope) && isBound(right, scope)) {
          return Optional.of(of(atom, time, others, scope, left, operator, right));
        }
        if (isValueOf(atom, time, right, scope) && isBound(left, scope)) {
          return Optional.of(of(atom, time, others, scope, right, operator.turned(), left));
        }
      }
    }
    return Optional.empty();
  }

  private static SoughtValues of(
      Atom atom,
      Variable time,
      List<Literal> others,
      Scope scope,
      Term value,
      Operator operator,
      Term bound) {
    Set<String> own = Variables.of(atom).collect(Collectors.toSet());
    var rows = new ArrayList<Literal>(List.of(atom));
    for (Literal literal : others) {
      if (literal instanceof Comparison test && Variables.of(test).allMatch(own::contains)) {
        rows.add(test);
      }
    }
    rows.add(new Comparison(Operator.LESS_OR_EQUAL, SlidingWindow.FROM, time, Span.NOWHERE));
    rows.add(new Comparison(Operator.LESS_OR_EQUAL, time, SlidingWindow.THROUGH, Span.NOWHERE));
    List<Variable> key =
        atom.arguments().stream()
            .filter(one -> one instanceof Variable && scope.knows(one))
            .map(Variable.class::cast)
            .distinct()
            .toList();
    return new SoughtValues(value, operator, bound, key, List.copyOf(rows));
  }

  /** What the body computes a further variable from, or else the term itself. */
  private static Term spelledOut(Term term, Atom atom, List<Literal> others, Scope scope) {
    if (term instanceof Variable && !scope.knows(term) && !atom.arguments().contains(term)) {
      for (Literal literal : others) {
        if (literal instanceof Comparison(Operator operator, Term name, Term.Call value, _)
            && operator == Operator.EQUAL
            && name.equals(term)) {
          return value;
        }
      }
    }
    return term;
  }

  private static boolean isBound(Term term, Scope scope) {
    return term instanceof Variable && scope.knows(term);
  }

  private static boolean isValueOf(Atom atom, Variable time, Term term, Scope scope) {
    Set<String> own = Variables.of(atom).collect(Collectors.toSet());
    return term.type() != Type.SYMBOL
        && Variables.of(List.of(term)).allMatch(name -> own.contains(name) && !scope.knows(name))
        && Variables.of(List.of(term)).anyMatch(name -> !name.equals(time.name()));
  }

  /** Whether each of these variables is equal to the value, by these literals. */
  boolean gives(List<String> names, List<Literal> literals) {
    var equal = new HashSet<>(List.of(value));
    for (int known = 0; known < equal.size(); ) {
      known = equal.size();
      for (Literal literal : literals) {
        if (literal instanceof Comparison(Operator test, Term left, Term right, _)
            && test == Operator.EQUAL
            && (equal.contains(left) || equal.contains(right))) {
          equal.addAll(List.of(left, right));
        }
      }
    }
    return equal.stream()
        .<String>mapMulti(
            (term, found) -> {
              if (term instanceof Variable variable) {
                found.accept(variable.name());
              }
            })
        .toList()
        .containsAll(names);
  }
}
