package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Reference;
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

  /** The last change of the key before the time is this row, and so no deletion. */
  List<Literal> lower(Reference reference, List<Term> arguments, Term time, Span span) {
    List<Column> columns = reference.relation().columns();
    Term asked = arguments.get(reference.clock());
    Term.Variable changed =
        asked instanceof Term.Variable any && Names.isWildcard(any.name())
            ? any
            : new Term.Variable(names.like("changed"), Type.TIME);
    var again = new Term.Variable(names.like("again"), Type.TIME);
    var row = new ArrayList<>(arguments);

    row.set(reference.clock(), changed);
    var later = new ArrayList<Term>();
    for (int column = 0; column < columns.size(); column++) {
      later.add(
          reference.key().contains(column)
              ? row.get(column)
              : column == reference.clock()
                  ? again
                  : new Term.Variable(names.like("_"), columns.get(column).type()));
    }
    String name = reference.relation().name();
    var literals =
        new ArrayList<Literal>(
            List.of(
                new Literal.Atom(name, List.copyOf(row), span),
                new Literal.Comparison(
                    Operator.EQUAL,
                    row.get(reference.deleted()),
                    new Term.Numeric(0, Type.NUMBER),
                    span),
                before(changed, time, span),
                noneBetween(
                    new Literal.Atom(name, List.copyOf(later), span),
                    reference.key().stream().map(row::get).toList(),
                    changed,
                    again,
                    time)));
    if (!asked.equals(changed)) {
      literals.add(new Literal.Comparison(Operator.EQUAL, asked, changed, span));
    }
    return literals;
  }

  private Literal noneBetween(
      Relation changes, String name, List<Term> key, Term from, Term to, Span span) {
    var at = new Term.Variable(names.like(name), Type.TIME);
    return noneBetween(change(changes, key, at, span), key, from, at, to);
  }

  private static Literal noneBetween(
      Literal.Atom change, List<Term> key, Term from, Term at, Term to) {
    Span span = change.span();
    List<Term.Variable> outer =
        Stream.concat(key.stream(), Stream.of(from, to))
            .filter(Term.Variable.class::isInstance)
            .map(Term.Variable.class::cast)
            .distinct()
            .toList();
    return new Literal.Negation(
        outer, List.of(change, before(from, at, span), before(at, to, span)), span);
  }

  static Literal.Atom change(Relation changes, List<Term> key, Term time, Span span) {
    return new Literal.Atom(
        changes.name(), Stream.concat(key.stream(), Stream.of(time)).toList(), span);
  }

  private static Literal before(Term earlier, Term later, Span span) {
    return new Literal.Comparison(Operator.LESS, earlier, later, span);
  }
}
