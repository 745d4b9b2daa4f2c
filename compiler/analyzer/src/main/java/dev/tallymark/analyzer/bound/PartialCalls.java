package dev.tallymark.analyzer.bound;

import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the calls that may have no value, such as a division by a variable. A wait with such a time
 * asks for nothing, which is right only for the body that has the call. So it must not stand in for
 * another wait, or lend it a bound.
 */
public final class PartialCalls {
  private PartialCalls() {}

  public static boolean areIn(Linear time) {
    return !in(List.of(time)).isEmpty();
  }

  /** Whether all of {@code times} have a value wherever all of {@code others} have one. */
  public static boolean haveValuesWith(List<Linear> times, List<Linear> others) {
    Set<Term> calls = in(times);
    return calls.isEmpty() || in(others).containsAll(calls);
  }

  /** A time that always has a value, and is the same as this one wherever that has one. */
  static Linear total(Linear time) {
    if (!areIn(time)) {
      return time;
    }
    Term term = time.toTerm();
    return term instanceof Term.Call call && call.functor() == Functor.MAX
        ? call.arguments().stream().map(a -> total(Linear.of(a))).reduce(Order::max).orElseThrow()
        : Linear.of(Linear.call(Functor.WAIT_TIME, term));
  }

  public static Set<Term> in(List<Linear> times) {
    var calls = new HashSet<Term>();
    times.forEach(time -> collect(time, calls));
    return calls;
  }

  private static void collect(Linear time, Set<Term> calls) {
    for (Linear.Unit unit : time.parts().keySet()) {
      switch (unit) {
        case Linear.Floor floor -> collect(floor.inner(), calls);
        case Linear.Leaf leaf -> collect(leaf.term(), calls);
      }
    }
  }

  private static void collect(Term term, Set<Term> calls) {
    if (term instanceof Term.Call call) {
      if (!alwaysHasValue(call)) {
        calls.add(call);
      }
      evaluatedWith(call).forEach(argument -> collect(argument, calls));
    }
  }

  /** The arguments that must have values for the call to have one. */
  private static List<Term> evaluatedWith(Term.Call call) {
    return switch (call.functor()) {
      case IF -> call.arguments().subList(0, 1);
      case WAIT_TIME -> List.of();
      default -> call.arguments();
    };
  }

  /** Whether the call has a value wherever its arguments have one. */
  public static boolean alwaysHasValue(Term.Call call) {
    if (CalendarPeriods.areUsedBy(call)) {
      return true;
    }
    return call.arguments().stream().allMatch(argument -> Linear.isInteger(argument.type()))
        && switch (call.functor()) {
          case NEGATE, ADD, SUBTRACT, MULTIPLY, MIN, MAX, TO_NUMBER, WRAPPING, WAIT_TIME -> true;
          case DIVIDE, MODULO, BUCKET -> {
            Linear last = Linear.of(call.arguments().getLast());
            yield last.isConstant() && last.constant() > 0;
          }
          default -> false;
        };
  }
}
