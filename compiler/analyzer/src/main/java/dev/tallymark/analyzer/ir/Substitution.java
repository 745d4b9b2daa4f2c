package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Replaces variables, all at once and inside points too. A variable that a range or an aggregate
 * binds can only be renamed.
 */
public final class Substitution {
  private final Function<Variable, Term> image;

  private Substitution(Function<Variable, Term> image) {
    this.image = image;
  }

  /** Leaves alone the variables that the map lacks. */
  public static Substitution of(Map<Variable, ? extends Term> map) {
    return new Substitution(
        variable -> {
          Term term = map.get(variable);
          return term == null ? variable : term;
        });
  }

  public static Substitution by(Function<Variable, Term> image) {
    return new Substitution(image);
  }

  public Term apply(Term term) {
    return switch (term) {
      case Variable variable -> image.apply(variable);
      case Term.Call call -> new Term.Call(call.functor(), terms(call.arguments()), call.type());
      case Term.Symbol _, Term.Numeric _ -> term;
    };
  }

  public List<Term> terms(List<? extends Term> terms) {
    return terms.stream().map(this::apply).toList();
  }

  public Literal.Atom apply(Literal.Atom atom) {
    return new Literal.Atom(atom.relation(), terms(atom.arguments()), atom.span());
  }

  public Literal apply(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> apply(atom);
      case Literal.Comparison(var operator, var left, var right, var span) ->
          new Literal.Comparison(operator, apply(left), apply(right), span);
      case Literal.Range(var value, var from, var to, var step, var span) ->
          new Literal.Range(rename(value), apply(from), apply(to), step.map(this::apply), span);
      case Literal.Negation(var outer, var body, var span) ->
          new Literal.Negation(variables(outer), body(body), span);
      case Literal.Aggregate aggregate ->
          new Literal.Aggregate(
              rename(aggregate.result()),
              aggregate.fold(),
              aggregate.target().map(this::apply),
              variables(aggregate.over()),
              variables(aggregate.outer()),
              body(aggregate.body()),
              aggregate.span());
    };
  }

  public List<Literal> body(List<? extends Literal> body) {
    return body.stream().map(literal -> apply((Literal) literal)).toList();
  }

  public Rule apply(Rule rule) {
    return new Rule(apply(rule.head()), body(rule.body()), rule.span());
  }

  private List<Variable> variables(List<Variable> variables) {
    return List.copyOf(Variables.ofTerms(terms(variables)));
  }

  private Variable rename(Variable variable) {
    if (image.apply(variable) instanceof Variable renamed) {
      return renamed;
    }
    throw new IllegalArgumentException(variable.name() + " is bound here and can only be renamed");
  }
}
