package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The variables of terms and literals, always in order of first appearance. */
public final class Variables {
  private Variables() {}

  public static Set<Variable> of(Term term) {
    return ofTerms(List.of(term));
  }

  public static Set<Variable> ofTerms(Collection<? extends Term> terms) {
    var found = new LinkedHashSet<Variable>();
    terms.forEach(term -> collect(term, found));
    return found;
  }

  /** Those that the literal shares with its body. A point's own variables are not among them. */
  public static Set<Variable> of(Literal literal) {
    return of(List.of(literal));
  }

  public static Set<Variable> of(Collection<? extends Literal> body) {
    var found = new LinkedHashSet<Variable>();
    for (Literal literal : body) {
      switch (literal) {
        case Literal.Atom atom -> atom.arguments().forEach(term -> collect(term, found));
        case Literal.Comparison comparison -> {
          collect(comparison.left(), found);
          collect(comparison.right(), found);
        }
        case Literal.Range range -> {
          found.add(range.value());
          collect(range.from(), found);
          collect(range.to(), found);
          range.step().ifPresent(step -> collect(step, found));
        }
        case Literal.Negation negation -> found.addAll(negation.outer());
        case Literal.Aggregate aggregate -> {
          found.addAll(aggregate.outer());
          found.add(aggregate.result());
        }
      }
    }
    return found;
  }

  /** Every variable, those inside points too. */
  public static Set<Variable> deep(Collection<? extends Literal> body) {
    Set<Variable> found = of(body);
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        found.addAll(deep(point.body()));
      }
    }
    return found;
  }

  /** The variables that have values once {@code given} do and the body has been evaluated. */
  public static Set<Variable> bound(Collection<? extends Literal> body, Set<Variable> given) {
    var bound = new LinkedHashSet<>(given);
    for (int before = -1; before != bound.size(); ) {
      before = bound.size();
      body.forEach(literal -> bind(literal, bound));
    }
    return bound;
  }

  private static void bind(Literal literal, Set<Variable> bound) {
    switch (literal) {
      case Literal.Atom atom -> bound.addAll(of(atom));
      case Literal.Comparison(var operator, var left, var right, _) -> {
        if (operator == Literal.Operator.EQUAL) {
          if (left instanceof Variable variable && bound.containsAll(of(right))) {
            bound.add(variable);
          } else if (right instanceof Variable variable && bound.containsAll(of(left))) {
            bound.add(variable);
          }
        }
      }
      case Literal.Range(var value, var from, var to, var step, _) -> {
        if (bound.containsAll(ofTerms(List.of(from, to, step.orElse(to))))) {
          bound.add(value);
        }
      }
      case Literal.Aggregate aggregate -> {
        if (bound.containsAll(aggregate.outer())) {
          bound.add(aggregate.result());
        }
      }
      case Literal.Negation _ -> {}
    }
  }

  private static void collect(Term term, Set<Variable> found) {
    CompileBudget.spend(2);
    if (term instanceof Variable variable) {
      found.add(variable);
    } else if (term instanceof Term.Call call) {
      call.arguments().forEach(argument -> collect(argument, found));
    }
  }
}
