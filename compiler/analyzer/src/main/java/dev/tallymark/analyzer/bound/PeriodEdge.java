package dev.tallymark.analyzer.bound;

import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Optional;

/**
 * A call of {@code start_of} or {@code end_of}, as the analysis of bounds sees it: a rising
 * function of a time, from which it is never further than the longest period.
 */
record PeriodEdge(Term.Call call) {
  static Optional<PeriodEdge> of(Linear.Unit unit) {
    return unit instanceof Linear.Leaf(Term.Call call) && CalendarPeriods.areUsedBy(call)
        ? Optional.of(new PeriodEdge(call))
        : Optional.empty();
  }

  boolean isStart() {
    return call.functor() == Functor.START_OF;
  }

  Linear time() {
    return Linear.of(call.arguments().getFirst());
  }

  /** A line that it never exceeds. */
  Linear lineAbove() {
    return isStart() ? time() : time().plus(CalendarPeriods.of(call).longest() - 1);
  }

  /** A line that it is never below. */
  Linear lineBelow() {
    return isStart() ? time().plus(1 - CalendarPeriods.of(call).longest()) : time();
  }

  /** The same edge of the period that holds another time. */
  Linear at(Linear time) {
    return edge(call.functor(), time);
  }

  /** The other edge of the period that holds a time. */
  Linear oppositeAt(Linear time) {
    return edge(isStart() ? Functor.END_OF : Functor.START_OF, time);
  }

  private Linear edge(Functor functor, Linear time) {
    Term.Call edge = withTime(functor, time.toTerm());
    if (time.isConstant()) {
      return Linear.of(CalendarPeriods.function(edge).applyAsLong(time.constant()));
    }
    // Either edge of a period lies in that period.
    if (time.toTerm() instanceof Term.Call inner
        && CalendarPeriods.areUsedBy(inner)
        && inner.arguments().subList(1, 3).equals(call.arguments().subList(1, 3))) {
      edge = withTime(functor, inner.arguments().getFirst());
    }
    return Linear.of(new Linear.Leaf(edge));
  }

  private Term.Call withTime(Functor functor, Term time) {
    return new Term.Call(
        functor, List.of(time, call.arguments().get(1), call.arguments().get(2)), Type.TIME);
  }
}
