package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A wait, in the form in which it is carried up through rules.
 *
 * @param stream empty for ticks
 * @param through its least is the time; none means for ever
 * @param source the stream or tick atom that causes it
 */
record Demand(Optional<String> stream, Owner owner, List<Linear> through, Literal.Atom source) {
  private static final int MAX_BOUNDS = 8;

  Demand substitute(Substitution substitution) {
    return with(
        owner.substitute(substitution),
        through.stream().map(time -> time.substitute(substitution)).toList());
  }

  /** The same demand, or a greater one, over the variables that the context knows. */
  Demand within(Context context) {
    List<Linear> bounds =
        Order.least(through.stream().flatMap(time -> context.above(time).stream()).toList());
    return with(context.lift(owner), bounds.stream().limit(MAX_BOUNDS).toList());
  }

  /** The same demand, or a greater one, with at most so many buckets within one another. */
  Demand relaxedTo(int depth) {
    try {
      return with(owner, Order.least(through.stream().map(t -> t.relaxedTo(depth)).toList()));
    } catch (ArithmeticException tooLarge) {
      return this;
    }
  }

  Demand with(Owner owner, List<Linear> through) {
    return new Demand(stream, owner, through, source);
  }

  /** Whether the other is met whenever this one is. */
  boolean covers(Demand other, Set<Variable> known) {
    return stream.equals(other.stream)
        && Order.leastAtMost(other.through, through)
        && PartialCalls.haveValuesWith(through, other.through)
        && owner.covers(other.owner, known);
  }

  Wait toWait(Set<Variable> known) {
    List<Term> times = through.stream().map(Linear::toTerm).toList();
    return stream.isEmpty()
        ? new Wait.Ticks(times)
        : new Wait.Close(stream.get(), owner.toOwners(known), times);
  }
}
