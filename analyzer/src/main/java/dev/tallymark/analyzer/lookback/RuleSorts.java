package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An output may have blinded values from one rule, and open values of the facts from another. Away
 * from the depots no relation can hold both, and they cannot be compared. So its rules are sorted
 * by the columns in which they give the open ones.
 */
final class RuleSorts {
  private final List<Rule> rules;
  private final SymbolFlow blinded;
  private final SymbolFlow open;

  RuleSorts(Map<String, Relation> relations, List<Rule> rules) {
    this.rules = rules;
    blinded =
        new SymbolFlow(relations, rules, column -> column.role() == Column.Role.BLINDED, false);
    open = new SymbolFlow(relations, rules, column -> column.role() != Column.Role.BLINDED, true);
  }

  /** Only the columns count in which this relation or the other has blinded values. */
  Map<BitSet, List<Rule>> of(String relation, String other) {
    var anyBlinded = new BitSet();
    rulesOf(relation).forEach(rule -> anyBlinded.or(blinded.columnsOf(rule)));
    rulesOf(other).forEach(rule -> anyBlinded.or(blinded.columnsOf(rule)));
    var sorted = new LinkedHashMap<BitSet, List<Rule>>();
    for (Rule rule : rulesOf(relation)) {
      BitSet sort = open.columnsOf(rule);
      sort.andNot(blinded.columnsOf(rule));
      sort.and(anyBlinded);
      sorted.computeIfAbsent(sort, _ -> new ArrayList<>()).add(rule);
    }
    return sorted;
  }

  private List<Rule> rulesOf(String relation) {
    return rules.stream().filter(rule -> rule.head().relation().equals(relation)).toList();
  }
}
