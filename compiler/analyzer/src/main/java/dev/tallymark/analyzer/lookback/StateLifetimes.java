package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds how long a state's tuple can hold after its insertion. There is a limit if each rule that
 * inserts has a twin that deletes a fixed time later. The tuples that hold then follow from the
 * facts of that time, and a new version need not read all history.
 */
final class StateLifetimes {
  private StateLifetimes() {}

  static OptionalLong of(Program program, String state) {
    List<Rule> deletes = rulesOf(program, "-" + state);
    long longest = 0;
    for (Rule insert : rulesOf(program, "+" + state)) {
      OptionalLong least =
          deletes.stream().flatMapToLong(delete -> between(insert, delete).stream()).min();
      if (least.isEmpty()) {
        return least;
      }
      longest = Math.max(longest, least.getAsLong());
    }
    return OptionalLong.of(longest);
  }

  private static List<Rule> rulesOf(Program program, String relation) {
    return program.rules().stream()
        .filter(rule -> rule.head().relation().equals(relation))
        .map(RuleTexts::plain)
        .toList();
  }

  /** On a tie the insertion wins, so the deletion must be later. */
  private static OptionalLong between(Rule insert, Rule delete) {
    List<Term> inserted = insert.head().arguments();
    List<Term> deleted = delete.head().arguments();
    int key = inserted.size() - 1;
    Linear span = Linear.of(deleted.getLast()).minus(Linear.of(inserted.getLast()));
    return insert.body().equals(delete.body())
            && inserted.subList(0, key).equals(deleted.subList(0, key))
            && span.isConstant()
            && span.constant() > 0
            && span.constant() < LookBack.LAST_CLOCK
        ? OptionalLong.of(span.constant())
        : OptionalLong.empty();
  }
}
