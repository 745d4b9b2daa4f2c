package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds what the rules do with blinded values besides passing them on and matching them with stored
 * values. Anything else shows in which rows there are, and no depot can count that.
 *
 * <p>Variables and columns of derived relations that are ever matched with each other form one
 * class. It does not matter which way a value flows, since a computed value that is matched with a
 * blinded one tells as much as a computation on it.
 */
final class BlindedUses {
  private static final int LONGEST_TEXT = 200;

  private sealed interface Place {}

  private record Blinded() implements Place {}

  private record InRule(int rule, String variable) implements Place {}

  private record InRelation(String relation, int column) implements Place {}

  private record Constant(Place place, Term term) {}

  /** What is there is computed, or goes into a computation. */
  private record Computed(Place place, Span span) {}

  private final Program program;
  private final Set<String> read = new HashSet<>();
  private final Map<Place, Place> parents = new HashMap<>();
  private final List<Constant> constants = new ArrayList<>();
  private final List<Computed> computed = new ArrayList<>();
  private final List<Place> open = new ArrayList<>();
  private int rule;

  BlindedUses(Program program) {
    this.program = program;
    List<Rule> rules = program.rules();
    rules.forEach(one -> Literals.atoms(one.body()).forEach(atom -> read.add(atom.relation())));
    for (; rule < rules.size(); rule++) {
      Literal.Atom head = rules.get(rule).head();
      if (read.contains(head.relation())) {
        atom(head);
      } else {
        // Nothing is matched with its columns, so they may mix blinded values with others.
        head.arguments().stream()
            .filter(Term.Call.class::isInstance)
            .forEach(call -> compute(call, head.span()));
      }
      rules.get(rule).body().forEach(this::literal);
    }
  }

  /** Those that a blinded value may be matched with. */
  List<Term> constants() {
    return constants.stream().filter(one -> isBlinded(one.place)).map(Constant::term).toList();
  }

  boolean meetsOpenValues() {
    return open.stream().anyMatch(this::isBlinded);
  }

  Optional<String> takesApart() {
    return computed.stream()
        .filter(one -> isBlinded(one.place))
        .findFirst()
        .map(one -> one.span.text())
        .map(
            text -> text.length() > LONGEST_TEXT ? text.substring(0, LONGEST_TEXT) + " ..." : text);
  }

  private void literal(Literal literal) {
    switch (literal) {
      case Literal.Atom atom -> atom(atom);
      case Literal.Comparison comparison -> comparison(comparison);
      case Literal.Range range -> Variables.of(range).forEach(one -> compute(one, range.span()));
      case Literal.Negation negation -> negation.body().forEach(this::literal);
      case Literal.Aggregate aggregate -> {
        compute(aggregate.result(), aggregate.span());
        aggregate.target().ifPresent(target -> compute(target, aggregate.span()));
        aggregate.body().forEach(this::literal);
      }
    }
  }

  private void atom(Literal.Atom atom) {
    Relation relation = program.relation(atom.relation());
    List<Term> arguments = atom.arguments();
    for (int column = 0; column < arguments.size(); column++) {
      Term argument = arguments.get(column);
      boolean stored =
          relation.kind() instanceof Relation.Stream || relation.kind() instanceof Relation.Static;
      if (stored && relation.columns().get(column).role() == Column.Role.BLINDED) {
        match(new Blinded(), argument, atom.span());
      } else if (relation.kind() instanceof Relation.Derived) {
        match(new InRelation(relation.name(), column), argument, atom.span());
      } else if (!stored || argument instanceof Term.Call) {
        compute(argument, atom.span());
      } else if (argument instanceof Term.Variable variable) {
        open.add(placeOf(variable));
      }
    }
  }

  private void comparison(Literal.Comparison comparison) {
    boolean whole =
        comparison.operator() == Literal.Operator.EQUAL
            || comparison.operator() == Literal.Operator.NOT_EQUAL;
    if (whole && comparison.left() instanceof Term.Variable left) {
      match(placeOf(left), comparison.right(), comparison.span());
    } else if (whole && comparison.right() instanceof Term.Variable right) {
      match(placeOf(right), comparison.left(), comparison.span());
    } else {
      compute(comparison.left(), comparison.span());
      compute(comparison.right(), comparison.span());
    }
  }

  private void match(Place place, Term term, Span span) {
    if (term instanceof Term.Variable variable) {
      Place one = root(place);
      Place other = root(placeOf(variable));
      if (!one.equals(other)) {
        parents.put(other, one);
      }
    } else if (Variables.of(term).isEmpty()) {
      constants.add(new Constant(place, term));
    } else {
      computed.add(new Computed(place, span));
      compute(term, span);
    }
  }

  private void compute(Term term, Span span) {
    Variables.of(term).forEach(variable -> computed.add(new Computed(placeOf(variable), span)));
  }

  private Place placeOf(Term.Variable variable) {
    return new InRule(rule, variable.name());
  }

  private boolean isBlinded(Place place) {
    return root(place).equals(root(new Blinded()));
  }

  private Place root(Place place) {
    Place at = place;
    while (parents.get(at) instanceof Place parent) {
      Place grandparent = parents.getOrDefault(parent, parent);
      parents.put(at, grandparent);
      at = grandparent;
    }
    return at;
  }
}
