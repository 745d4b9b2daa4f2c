package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Follows the symbols of some columns of the streams into the heads of rules. */
final class SymbolFlow {
  private final Map<String, Relation> relations;
  private final Predicate<Column> isSource;
  private final Map<String, BitSet> derived = new HashMap<>();

  private final boolean followsNumbers;

  /**
   * {@code followsNumbers} takes in the symbols that are made of numbers, as by {@code to_string}.
   */
  SymbolFlow(
      Map<String, Relation> relations,
      List<Rule> rules,
      Predicate<Column> isSource,
      boolean followsNumbers) {
    this.followsNumbers = followsNumbers;
    this.relations = relations;
    this.isSource = isSource;
    for (boolean grown = true; grown; ) {
      grown = false;
      for (Rule rule : rules) {
        BitSet columns = derived.computeIfAbsent(rule.head().relation(), _ -> new BitSet());
        int before = columns.cardinality();
        columns.or(columnsOf(rule));
        grown |= columns.cardinality() > before;
      }
    }
  }

  /** The columns of its head that can have such a symbol. */
  BitSet columnsOf(Rule rule) {
    var reached = new HashSet<Term>();
    for (int known = -1; known < reached.size(); ) {
      known = reached.size();
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Atom atom) {
          for (int i = 0; i < atom.arguments().size(); i++) {
            if (atom.arguments().get(i) instanceof Term.Variable && isReached(atom.relation(), i)) {
              reached.add(atom.arguments().get(i));
            }
          }
        } else if (literal instanceof Literal.Comparison equal
            && equal.operator() == Literal.Operator.EQUAL) {
          pass(equal.left(), equal.right(), reached);
          pass(equal.right(), equal.left(), reached);
        }
      }
    }
    var columns = new BitSet();
    for (int i = 0; i < rule.head().arguments().size(); i++) {
      columns.set(i, isReached(rule.head().arguments().get(i), reached));
    }
    return columns;
  }

  private void pass(Term from, Term to, Set<Term> reached) {
    if (to instanceof Term.Variable && isReached(from, reached)) {
      reached.add(to);
    }
  }

  private boolean isReached(Term term, Set<Term> reached) {
    return term.type() == Type.SYMBOL
        && Variables.of(term).stream()
            .anyMatch(
                one -> reached.contains(one) || (followsNumbers && one.type() != Type.SYMBOL));
  }

  private boolean isReached(String name, int column) {
    Relation relation = requireNonNull(relations.get(name));
    return relation.kind() instanceof Relation.Derived
        ? derived.getOrDefault(name, new BitSet()).get(column)
        : relation.kind() instanceof Relation.Stream
            && isSource.test(relation.columns().get(column));
  }
}
