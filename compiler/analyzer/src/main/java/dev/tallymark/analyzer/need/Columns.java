package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/** The variables in which a relation's summary is stated. No program can spell their names. */
final class Columns {
  private Columns() {}

  static List<Variable> of(Relation relation) {
    return IntStream.range(0, relation.columns().size())
        .mapToObj(i -> new Variable("§" + i, relation.columns().get(i).type()))
        .toList();
  }

  /** The rule's body, with each column equal to its argument in the head. */
  static List<Literal> bind(List<Variable> columns, Rule rule) {
    var body = new ArrayList<>(rule.body());
    for (int i = 0; i < columns.size(); i++) {
      body.add(Literals.equal(columns.get(i), rule.head().arguments().get(i)));
    }
    return body;
  }

  /**
   * Turns a summary into a statement about one atom. Its other variables get names of their own.
   */
  static Substitution instance(Relation relation, Literal.Atom atom, Names names) {
    List<Variable> columns = of(relation);
    var arguments = new HashMap<Variable, Term>();
    for (int i = 0; i < columns.size(); i++) {
      arguments.put(columns.get(i), atom.arguments().get(i));
    }
    return names.apart(arguments);
  }
}
