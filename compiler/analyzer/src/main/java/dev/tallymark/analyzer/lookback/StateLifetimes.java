package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds how long a state's tuple can hold after its insertion. There is a limit if each rule that
 * inserts has a twin that deletes a fixed time later. The tuples that hold then follow from the
 * facts of that time, and neither a new version nor a reader of the state need read all history.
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

  /** Has each read of such a state say how old its insertion can be. A state's own rules stay. */
  static Program boundingReads(Program program) {
    List<Rule> rules =
        program.rules().stream()
            .map(
                rule ->
                    isOfAState(rule, program)
                        ? rule
                        : new Rule(rule.head(), bounded(rule.body(), program), rule.span()))
            .toList();
    return rules.equals(program.rules())
        ? program
        : new Program(
            program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  private static boolean isOfAState(Rule rule, Program program) {
    String head = rule.head().relation();
    return head.startsWith("+") || head.startsWith("-") || StateOutput.is(program.relation(head));
  }

  /** A read is an insertion, and a negation of the deletions between that and the read's time. */
  private static List<Literal> bounded(List<Literal> body, Program program) {
    var all = new ArrayList<Literal>();
    for (Literal literal : body) {
      all.add(
          literal instanceof Literal.Point point
              ? Points.with(point, bounded(point.body(), program))
              : literal);
      if (literal instanceof Literal.Negation(_, List<Literal> none, _)
          && none.size() == 3
          && none.get(0) instanceof Literal.Atom(String deletes, _, _)
          && deletes.startsWith("-")
          && none.get(1) instanceof Literal.Comparison(_, Term inserted, _, _)
          && none.get(2) instanceof Literal.Comparison(_, _, Term time, _)) {
        of(program, deletes.substring(1))
            .ifPresent(
                millis ->
                    all.add(
                        Literals.compare(
                            Literal.Operator.GREATER_OR_EQUAL,
                            inserted,
                            Linear.of(time).plus(-millis).toTerm())));
      }
    }
    return List.copyOf(all);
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
