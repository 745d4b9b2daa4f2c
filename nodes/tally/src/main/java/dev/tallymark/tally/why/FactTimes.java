package dev.tallymark.tally.why;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a row's values show of the clocks of its candidates, whatever the tables hold.
 *
 * @param first each candidate has a fact or tick that is no earlier
 * @param last none has one that is later
 */
record FactTimes(long first, long last) {
  static FactTimes of(Subject subject, String relation, Map<Integer, Term> row) {
    List<Term.Variable> columns = subject.freshColumns(relation);
    var given = new ArrayList<Literal>();
    row.forEach((column, value) -> given.add(Literals.equal(columns.get(column), value)));
    return new Unfolding(
            subject, name -> subject.isDerived(name) && !subject.needs().timeless(name))
        .rulesOf(new Literal.Atom(relation, List.copyOf(columns), Span.NOWHERE), given).stream()
            .map(rule -> of(subject, rule))
            .reduce(
                new FactTimes(Time.FOR_EVER, Time.NEVER),
                (one, other) ->
                    new FactTimes(
                        Math.min(one.first, other.first), Math.max(one.last, other.last)));
  }

  private static FactTimes of(Subject subject, Rule rule) {
    Function<Linear, List<Linear>> above = subject.needs().upperBounds(rule.body());
    long first = Time.NEVER;
    long last = Time.NEVER;
    for (Literal literal : rule.body()) {
      Optional<Linear> clock = subject.clockOf(literal).map(Linear::of);
      if (clock.isPresent()) {
        first = Math.max(first, -TickArithmetic.leastConstant(above.apply(clock.get().times(-1))));
        last = Math.max(last, TickArithmetic.leastConstant(above.apply(clock.get())));
      } else if (literal instanceof Literal.Atom && !subject.needs().timeless(literal)) {
        last = Time.FOR_EVER;
      }
    }
    // A table may give a candidate with no fact any deadline.
    return new FactTimes(first, last == Time.NEVER ? Time.FOR_EVER : last);
  }
}
