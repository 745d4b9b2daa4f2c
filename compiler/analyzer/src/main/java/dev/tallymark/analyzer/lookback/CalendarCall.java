package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.PinnedZones;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Optional;

/**
 * A call that reads the calendar, whether its zone is a constant or not.
 *
 * @param call without the bounds that {@link dev.tallymark.language.core.PinnedZones#call} adds
 */
record CalendarCall(Term.Call call) {
  static Optional<CalendarCall> of(Term term) {
    if (!(term instanceof Term.Call call)) {
      return Optional.empty();
    }
    if (call.functor().readsCalendar() || call.functor() == Functor.IN_ZONE) {
      return Optional.of(new CalendarCall(call));
    }
    return call.arguments().getLast() instanceof Term.Call inner
            && inner.arguments().getLast() instanceof Term.Call zoned
            && zoned.functor() == Functor.IN_ZONE
        ? Optional.of(new CalendarCall(zoned)).filter(one -> one.term().equals(term))
        : Optional.empty();
  }

  Functor functor() {
    return call.functor() == Functor.IN_ZONE ? PinnedZones.functorOf(call) : call.functor();
  }

  Term time() {
    return call.arguments().getFirst();
  }

  /** The unit, or the pattern. */
  String what() {
    return ((Term.Symbol) call.arguments().get(1)).value();
  }

  Term zone() {
    return call.arguments().get(2);
  }

  boolean isAnEdge() {
    return functor() == Functor.START_OF || functor() == Functor.END_OF;
  }

  /** A time as the clocks of this call's zone show it. */
  Term format(Term time, String pattern) {
    return inThisZone(
        Functor.FORMAT_TIME, List.of(time, new Term.Symbol(pattern), zone()), Type.SYMBOL);
  }

  /** The last millisecond of the period that holds a time, for a call that is an edge. */
  Term endOf(Term time) {
    return inThisZone(Functor.END_OF, List.of(time, call.arguments().get(1), zone()), Type.TIME);
  }

  private Term term() {
    return inThisZone(functor(), call.arguments().subList(0, 3), call.type());
  }

  private Term inThisZone(Functor functor, List<Term> arguments, Type type) {
    return call.functor() == Functor.IN_ZONE
        ? PinnedZones.call(functor, arguments, type)
        : new Term.Call(functor, arguments, type);
  }
}
