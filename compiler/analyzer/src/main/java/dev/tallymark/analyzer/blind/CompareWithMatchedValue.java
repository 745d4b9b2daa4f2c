package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Turns {@code packed{item: "X", container: c}, packed{item: q, container: c}, q != "X"} into a
 * comparison of two tokens. The first atom supplies the token of "X". The second then needs no test
 * at the depots, and can be read from an arrangement that all programs share.
 */
public final class CompareWithMatchedValue {
  private CompareWithMatchedValue() {}

  public static Clause apply(Clause clause, Namespace names) {
    var body = new ArrayList<>(clause.rule().body());
    for (int i = 0; i < clause.rule().body().size(); i++) {
      if (body.get(i)
              instanceof Comparison(var operator, Variable tested, Term.Symbol value, var span)
          && operator == Operator.NOT_EQUAL
          && inBlindedColumn(tested, body, names).isPresent()
          && inBlindedColumn(value, body, names).orElse(null) instanceof Atom matched
          && !matched.arguments().contains(tested)) {
        Variable token = names.fresh("matched", Type.SYMBOL);
        var arguments = new ArrayList<>(matched.arguments());
        arguments.set(blindedColumnOf(value, matched, names), token);
        body.set(
            body.indexOf(matched),
            new Atom(matched.relation(), List.copyOf(arguments), matched.span()));
        body.set(i, new Comparison(operator, tested, token, span));
        body.add(Literals.equal(token, value));
      }
    }
    return body.size() == clause.rule().body().size()
        ? clause
        : clause.part(clause.rule().head(), body);
  }

  private static Optional<Literal> inBlindedColumn(Term term, List<Literal> body, Namespace names) {
    return body.stream()
        .filter(literal -> literal instanceof Atom atom && blindedColumnOf(term, atom, names) >= 0)
        .findFirst();
  }

  private static int blindedColumnOf(Term term, Atom atom, Namespace names) {
    return Arrays.stream(names.relation(atom.relation()).columnsWith(Column.Role.BLINDED))
        .filter(column -> atom.arguments().get(column).equals(term))
        .findFirst()
        .orElse(-1);
  }
}
