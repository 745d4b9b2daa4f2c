package dev.tallymark.tally.why;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * A report's key keeps its first total. A probe knows only one version, so it also derives, or
 * waits for, the totals that the answer log drops.
 *
 * @param key the columns that this version takes for the report's key
 * @param firstTotal explains what an earlier version gives for a root's key, by column, if anything
 */
record SecondTotals(
    Relation output,
    List<Integer> key,
    BiFunction<Reason, SortedMap<Integer, Term>, Optional<Explanation>> firstTotal) {

  /** What is left of one version's explanation of a row without them. */
  Explanation removeFrom(Explanation found, Map<Integer, Term> asked) {
    if (found.verdict() != Verdict.DERIVED && found.verdict() != Verdict.WAITING) {
      return found;
    }
    var own = new ArrayList<Reason>();
    var firsts = new ArrayList<Explanation>();
    for (Reason root : found.tree()) {
      SortedMap<Integer, Term> given = valuesOf(root);
      given.keySet().retainAll(key);
      (given.size() == key.size() ? firstTotal.apply(root, given) : Optional.<Explanation>empty())
          .ifPresentOrElse(firsts::add, () -> own.add(root));
    }
    if (!own.isEmpty() || firsts.isEmpty()) {
      return found.with(found.verdict(), own);
    }
    for (Explanation first : firsts) {
      List<Reason> matching =
          first.tree().stream()
              .filter(root -> valuesOf(root).entrySet().containsAll(asked.entrySet()))
              .toList();
      if (!matching.isEmpty() || first.verdict() != Verdict.DERIVED) {
        return matching.isEmpty() ? first : first.with(first.verdict(), matching);
      }
    }
    if (!asked.keySet().containsAll(key)) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "The rows that were found are new totals of keys that keep their first. Give more of this row's columns.");
    }
    Explanation first = firsts.getFirst();
    return first.with(Verdict.REFUTED, List.of(refuted(found.tree().getFirst(), first)));
  }

  private static Reason refuted(Reason second, Explanation first) {
    Reason refutation =
        new Reason(Reason.Kind.REFUTATION, Optional.empty(), Map.of())
            .withText("the key keeps its first total, from version " + first.version());
    first.tree().forEach(refutation::add);
    var candidate = new Reason(Reason.Kind.CANDIDATE, second.relation(), second.row());
    second.text().ifPresent(candidate::withText);
    candidate.add(refutation);
    return candidate;
  }

  private SortedMap<Integer, Term> valuesOf(Reason root) {
    var values = new TreeMap<Integer, Term>();
    if (root.relation().filter(output.name()::equals).isPresent()) {
      root.row().forEach((name, value) -> values.put(output.columnNames().indexOf(name), value));
    }
    return values;
  }
}
