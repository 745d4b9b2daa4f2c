package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What follows for a rule's variables from one of its waits having ended by a time. */
final class EndedWait {
  private record Limit(Term term, long most) {}

  private EndedWait() {}

  /** The wait ends at the least of its times, so only a limit that each of them implies holds. */
  static Optional<Literal> implies(Wait wait, long time) {
    List<Limit> limits = wait.through().stream().map(one -> solved(Linear.of(one), time)).toList();
    return limits.stream().map(Limit::term).distinct().count() == 1
        ? limits.stream()
            .max(Comparator.comparingLong(Limit::most))
            .map(limit -> ImpliedBounds.atMost(limit.term, limit.most))
        : Optional.empty();
  }

  /** Undoes the rising functions around a term that is at most the limit. */
  private static Limit solved(Linear sum, long limit) {
    if (sum.parts().size() != 1 || sum.parts().values().iterator().next() < 0 || isFar(limit)) {
      return new Limit(sum.toTerm(), limit);
    }
    var part = sum.parts().entrySet().iterator().next();
    long most = Math.floorDiv(limit - sum.constant(), part.getValue());
    Term unit = new Linear(Map.of(part.getKey(), 1L), 0).toTerm();
    if (!(unit instanceof Term.Call call) || isFar(most)) {
      return new Limit(unit, most);
    }
    if (call.functor() == Functor.END_OF) {
      return solved(
          Linear.of(call.arguments().getFirst()), CalendarPeriods.of(call).start(most + 1) - 1);
    }
    if (call.functor() == Functor.DIVIDE
        && call.arguments().getLast() instanceof Term.Numeric(long divisor, _)
        && divisor > 0
        && Math.abs(most) < LookBack.LAST_CLOCK / divisor) {
      // Division rounds towards zero.
      return solved(
          Linear.of(call.arguments().getFirst()), most * divisor + (most < 0 ? 0 : divisor - 1));
    }
    return new Limit(unit, most);
  }

  private static boolean isFar(long time) {
    return time < -LookBack.LAST_CLOCK || time > LookBack.LAST_CLOCK;
  }
}
