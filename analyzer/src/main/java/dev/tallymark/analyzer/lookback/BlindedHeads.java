package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Sorts a relation's rules by the columns in which they give blinded values. An output may have
 * rules of several sorts, but a relation that is kept away from the depots may not.
 */
final class BlindedHeads {
  private final Map<String, Relation> relations;
  private final List<Rule> rules;
  private final Map<String, BitSet> derived = new HashMap<>();

  BlindedHeads(Map<String, Relation> relations, List<Rule> rules) {
    this.relations = relations;
    this.rules = rules;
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

  SequencedMap<BitSet, List<Rule>> rulesOf(String relation) {
    var sorted = new LinkedHashMap<BitSet, List<Rule>>();
    for (Rule rule : rules) {
      if (rule.head().relation().equals(relation)) {
        sorted.computeIfAbsent(columnsOf(rule), _ -> new ArrayList<>()).add(rule);
      }
    }
    return sorted;
  }

  private BitSet columnsOf(Rule rule) {
    var blinded = new HashSet<Term>();
    for (int known = -1; known < blinded.size(); ) {
      known = blinded.size();
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Atom atom) {
          for (int i = 0; i < atom.arguments().size(); i++) {
            if (atom.arguments().get(i) instanceof Term.Variable && isBlinded(atom.relation(), i)) {
              blinded.add(atom.arguments().get(i));
            }
          }
        } else if (literal instanceof Literal.Comparison equal
            && equal.operator() == Literal.Operator.EQUAL) {
          pass(equal.left(), equal.right(), blinded);
          pass(equal.right(), equal.left(), blinded);
        }
      }
    }
    var columns = new BitSet();
    for (int i = 0; i < rule.head().arguments().size(); i++) {
      columns.set(i, isBlinded(rule.head().arguments().get(i), blinded));
    }
    return columns;
  }

  private static void pass(Term from, Term to, Set<Term> blinded) {
    if (to instanceof Term.Variable && isBlinded(from, blinded)) {
      blinded.add(to);
    }
  }

  private static boolean isBlinded(Term term, Set<Term> blinded) {
    return term.type() == Type.SYMBOL && Variables.of(term).stream().anyMatch(blinded::contains);
  }

  private boolean isBlinded(String name, int column) {
    Relation relation = requireNonNull(relations.get(name));
    return relation.kind() instanceof Relation.Derived
        ? derived.getOrDefault(name, new BitSet()).get(column)
        : relation.columns().get(column).role() == Column.Role.BLINDED;
  }
}
