package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the constants that edits have only spelt anew, as when the level "unknown" becomes "none".
 * A row that catches up is then no news if it has come with an earlier spelling.
 */
public final class Respellings {
  /** A rule, and apart from it the symbols that it does nothing with but show. */
  private record Shown(Rule rest, List<String> symbols) {}

  private Respellings() {}

  /** For each symbol that the last of these texts shows, those that stood in its place. */
  public static SortedMap<String, Set<String>> in(List<Program> texts) {
    var former = new TreeMap<String, Set<String>>();
    List<Shown> before = List.of();
    for (Program text : texts) {
      List<Shown> rules = text.rules().stream().map(Respellings::shownBy).toList();
      Set<String> had = symbolsOf(before);
      Set<String> has = symbolsOf(rules);
      for (Shown rule : rules) {
        for (Shown old : before) {
          for (int i = 0; old.rest.equals(rule.rest) && i < rule.symbols.size(); i++) {
            String gone = old.symbols.get(i);
            if (!has.contains(gone) && !had.contains(rule.symbols.get(i))) {
              Set<String> spellings =
                  former.computeIfAbsent(rule.symbols.get(i), _ -> new TreeSet<>());
              spellings.add(gone);
              spellings.addAll(former.getOrDefault(gone, Set.of()));
            }
          }
        }
      }
      former.keySet().retainAll(has);
      former.values().forEach(spellings -> spellings.removeAll(has));
      before = rules;
    }
    return former;
  }

  private static Set<String> symbolsOf(List<Shown> rules) {
    return rules.stream().flatMap(rule -> rule.symbols.stream()).collect(Collectors.toSet());
  }

  private static Shown shownBy(Rule rule) {
    var body = new ArrayList<>(rule.body());
    List<Term> row = rule.head().arguments();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Comparison(var operator, Variable name, Term.Symbol value, _)
          && operator == Literal.Operator.EQUAL
          && body.stream().filter(one -> Variables.of(one).contains(name)).count() == 1) {
        body.remove(literal);
        row = Substitution.of(Map.of(name, value)).terms(row);
      }
    }
    var symbols = new ArrayList<String>();
    var blank = new ArrayList<Term>();
    for (Term term : row) {
      if (term instanceof Term.Symbol(String value)) {
        symbols.add(value);
      }
      blank.add(term instanceof Term.Symbol ? new Term.Symbol("") : term);
    }
    var head = new Literal.Atom(rule.head().relation(), blank, Span.NOWHERE);
    return new Shown(RuleTexts.plain(new Rule(head, body, Span.NOWHERE)), symbols);
  }
}
