package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A test of whether two symbols are in one row of a static table, as {@code !route_stop(r, d)} is.
 * Where the table has one partner for each symbol, as {@code region(d, g)} may, it also gives that
 * partner.
 */
public record ListedPairs(Atom rows, Variable first, Variable second, boolean negated) {
  private static final int MAX_TESTS = 4;

  static List<ListedPairs> in(List<Literal> body, Set<Variable> usedOutside, Schema schema) {
    return body.stream()
        .flatMap(literal -> of(literal, body, usedOutside, schema).stream())
        .limit(MAX_TESTS)
        .toList();
  }

  private static Optional<ListedPairs> of(
      Literal literal, List<Literal> body, Set<Variable> usedOutside, Schema schema) {
    List<Literal> inside =
        literal instanceof Negation negation ? negation.body() : List.of(literal);
    if (inside.size() != 1
        || !(inside.getFirst() instanceof Atom atom)
        || !ListedSymbols.isTable(atom, schema)) {
      return Optional.empty();
    }
    Set<Variable> elsewhere =
        Variables.of(body.stream().filter(other -> !other.equals(literal)).toList());
    List<Variable> shared =
        Variables.of(literal).stream()
            .filter(one -> elsewhere.contains(one) || usedOutside.contains(one))
            .toList();
    return shared.size() == 2
            && shared.stream()
                .allMatch(one -> ListedSymbols.columnOf(atom, one, schema).isPresent())
        ? Optional.of(
            new ListedPairs(atom, shared.getFirst(), shared.getLast(), literal instanceof Negation))
        : Optional.empty();
  }

  public ListedPairs turned() {
    return new ListedPairs(rows, second, first, negated);
  }
}
