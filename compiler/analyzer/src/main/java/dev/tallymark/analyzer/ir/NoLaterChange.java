package dev.tallymark.analyzer.ir;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The negation that the checker makes of each read of a reference: {@code !{ later, changed <
 * later's clock, later's clock < time }}.
 */
public record NoLaterChange(Negation negation, Term changed, Atom later, Comparison isEarlier) {
  public static Optional<NoLaterChange> in(Literal literal, Function<String, Relation> relations) {
    if (!(literal instanceof Negation negation
        && negation.body().size() == 3
        && negation.body().get(0) instanceof Atom later
        && relations.apply(later.relation()).isReference()
        && negation.body().get(1) instanceof Comparison(var above, var changed, Variable again, _)
        && negation.body().get(2) instanceof Comparison isEarlier)) {
      return Optional.empty();
    }
    Reference reference = Reference.of(relations.apply(later.relation()));
    return Optional.of(new NoLaterChange(negation, changed, later, isEarlier))
        .filter(_ -> above == Operator.LESS && isEarlier.operator() == Operator.LESS)
        .filter(_ -> again.equals(later.arguments().get(reference.clock())))
        .filter(_ -> isEarlier.left().equals(again));
  }

  /** As of which it reads. */
  public Term time() {
    return isEarlier.right();
  }

  /** The same read as of another time. */
  public Negation asOf(Variable other) {
    var moved = new Comparison(Operator.LESS, isEarlier.left(), other, isEarlier.span());
    List<Literal> body = List.of(later, negation.body().get(1), moved);
    var used = Variables.of(body);
    return new Negation(
        Stream.concat(negation.outer().stream().filter(used::contains), Stream.of(other)).toList(),
        body,
        negation.span());
  }

  /** The variables of its key and its time. */
  public List<Variable> given() {
    var used = Variables.of(List.of(later, isEarlier));
    return negation.outer().stream().filter(used::contains).toList();
  }

  /** Binds the result to the clock of the key's last change before the time. */
  public Literal.Aggregate latest(Variable result) {
    var again = (Variable) isEarlier.left();
    return new Literal.Aggregate(
        result,
        Literal.Fold.MAX,
        Optional.of(again),
        List.of(again),
        given(),
        List.of(later, isEarlier),
        negation.span());
  }
}
