package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the constants that edits have only spelt anew, as when the level "unknown" becomes "none".
 * A row that catches up is then no news if it has come with an earlier spelling.
 *
 * <p>Only the head of an output's own rule counts, if it rests on facts and is otherwise unchanged.
 * Anywhere else, another constant may be another parcel.
 */
public final class Respellings {
  /** A constant in one column of an output. */
  public record Label(String output, int column, String text) {}

  /** A rule, and apart from it the constants in its head. */
  private record Shown(Rule rest, List<Label> labels) {}

  private Respellings() {}

  /** For each label of the last of these texts, those that stood in its place. */
  public static Map<Label, Set<String>> in(List<Program> texts) {
    var former = new LinkedHashMap<Label, Set<String>>();
    List<Shown> before = List.of();
    for (Program text : texts) {
      Dependencies dependencies = Dependencies.of(text);
      List<Shown> rules =
          text.rules().stream()
              .filter(rule -> text.outputs().contains(rule.head().relation()))
              .filter(rule -> !rule.body().stream().allMatch(dependencies::timeless))
              .map(Respellings::shownBy)
              .toList();
      Set<Label> had = labelsOf(before);
      Set<Label> has = labelsOf(rules);
      for (Shown rule : rules) {
        for (Shown old : before) {
          for (int i = 0; old.rest.equals(rule.rest) && i < rule.labels.size(); i++) {
            Label gone = old.labels.get(i);
            if (!has.contains(gone) && !had.contains(rule.labels.get(i))) {
              Set<String> spellings =
                  former.computeIfAbsent(rule.labels.get(i), _ -> new TreeSet<>());
              spellings.add(gone.text);
              spellings.addAll(former.getOrDefault(gone, Set.of()));
            }
          }
        }
      }
      former.keySet().retainAll(has);
      former.forEach(
          (label, spellings) ->
              spellings.removeIf(one -> has.contains(new Label(label.output, label.column, one))));
      before = rules;
    }
    return former;
  }

  private static Set<Label> labelsOf(List<Shown> rules) {
    return rules.stream().flatMap(rule -> rule.labels.stream()).collect(Collectors.toSet());
  }

  private static Shown shownBy(Rule rule) {
    String output = rule.head().relation();
    var labels = new ArrayList<Label>();
    var blank = new ArrayList<Term>();
    for (Term term : rule.head().arguments()) {
      if (term instanceof Term.Symbol(String value)) {
        labels.add(new Label(output, blank.size(), value));
      }
      blank.add(term instanceof Term.Symbol ? new Term.Symbol("") : term);
    }
    var head = new Literal.Atom(output, blank, Span.NOWHERE);
    return new Shown(RuleTexts.plain(new Rule(head, rule.body(), Span.NOWHERE)), labels);
  }
}
