package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A wait for a fact's own deadline can outlast the fact. The next version then has only the
 * candidate to go by, so that keeps the deadline's column and those by which tables are read.
 */
final class ColumnsForChanges {
  private ColumnsForChanges() {}

  /** {@code waits} are the body's points that wait. Private columns stay at their depot. */
  static Set<Variable> in(List<Literal> body, List<Literal> waits, Feeds feeds, Namespace names) {
    List<Literal> inputs =
        body.stream().filter(literal -> literal instanceof Atom && !feeds.fixed(literal)).toList();
    if (inputs.size() != 1
        || waits.size() != 1
        || !(waits.getFirst() instanceof Literal.Negation wait)
        || !(inputs.getFirst() instanceof Atom fact)
        || !names.isStream(LateUnions.writtenName(fact.relation()))) {
      return Set.of();
    }
    var open = new LinkedHashSet<Variable>();
    var deadlines = new LinkedHashSet<Variable>();
    var hidden = new LinkedHashSet<Variable>();
    Relation read = names.relation(fact.relation());
    Relation stream = names.relation(LateUnions.writtenName(fact.relation()));
    // A narrowed union may have worked the deadline out already.
    boolean readsAComputedTime = false;
    int ownClock = names.schema().ownClockOf(stream);
    for (int i = 0; i < read.columns().size(); i++) {
      Term value = fact.arguments().get(i);
      int column = stream.columnNames().indexOf(read.columns().get(i).name());
      Column.Role role = column < 0 ? Column.Role.PRIVATE : stream.columns().get(column).role();
      readsAComputedTime |= column < 0 && value.type() == Type.TIME && wait.outer().contains(value);
      (role == Column.Role.PRIVATE ? hidden : open).addAll(Variables.of(value));
      if (value.type() == Type.TIME && role == Column.Role.PLAIN && column != ownClock) {
        deadlines.addAll(Variables.of(value));
      }
    }
    if (!readsAComputedTime) {
      deadlines.retainAll(withSources(Variables.of(wait), body));
    }
    if (deadlines.isEmpty()) {
      return Set.of();
    }
    List<Literal> ofTables =
        body.stream()
            .filter(literal -> feeds.fixed(literal) && !Literals.atoms(List.of(literal)).isEmpty())
            .toList();
    deadlines.addAll(withSources(Variables.of(ofTables), body));
    // A narrowed union has made some of those tests, and has only the columns that are needed.
    if (read.columns().size() == stream.columns().size()) {
      open.retainAll(deadlines);
    }
    open.removeAll(hidden);
    return open;
  }

  /** With the variables that they are computed from. */
  private static Set<Variable> withSources(Set<Variable> variables, List<Literal> body) {
    for (int known = -1; known < variables.size(); ) {
      known = variables.size();
      for (Literal literal : body) {
        if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
            && operator == Literal.Operator.EQUAL
            && variables.stream().anyMatch(List.of(left, right)::contains)) {
          variables.addAll(Variables.of(literal));
        }
      }
    }
    return variables;
  }
}
