package dev.tallymark.language.rules;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.declare.Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lowers {@code held(k) @ t}. With deletes it says that the last insert before {@code t} has no
 * delete after it: "last" changes no answer, but puts the inserts beneath a point as well, which is
 * what the language promises of needs.
 */
record StateReads(Set<String> withDeletes, Names names) {

  List<Literal> lower(Signature state, List<Term> key, Term time, Span span) {
    var inserted = new Term.Variable(names.like("inserted"), Type.TIME);
    var literals =
        new ArrayList<Literal>(
            List.of(change(state.inserts(), key, inserted, span), before(inserted, time, span)));
    if (withDeletes.contains(state.name())) {
      literals.add(noneBetween(state.inserts(), "again", key, inserted, time, span));
      literals.add(noneBetween(state.deletes(), "deleted", key, inserted, time, span));
    }
    return literals;
  }

  private Literal noneBetween(
      Relation changes, String name, List<Term> key, Term from, Term to, Span span) {
    var at = new Term.Variable(names.like(name), Type.TIME);
    List<Term.Variable> outer =
        Stream.concat(key.stream(), Stream.of(from, to))
            .filter(Term.Variable.class::isInstance)
            .map(Term.Variable.class::cast)
            .distinct()
            .toList();
    return new Literal.Negation(
        outer,
        List.of(change(changes, key, at, span), before(from, at, span), before(at, to, span)),
        span);
  }

  static Literal.Atom change(Relation changes, List<Term> key, Term time, Span span) {
    return new Literal.Atom(
        changes.name(), Stream.concat(key.stream(), Stream.of(time)).toList(), span);
  }

  private static Literal before(Term earlier, Term later, Span span) {
    return new Literal.Comparison(Operator.LESS, earlier, later, span);
  }
}
