package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The clocks that an output reads around each tick of one period. Either distance is {@link
 * Time#FOR_EVER} if no bound is known.
 *
 * @param before how long before the tick they can begin
 * @param after how long after it they can end
 * @param filter what picks some of the ticks, such as those at local midnight. Mostly empty.
 */
record TickWindow(long period, long before, long after, List<Literal> filter) {
  /** The comparisons and tables of a body that concern the tick, if they can rule one out. */
  static List<Literal> filterOf(Literal.Atom tick, List<Literal> body, Needs needs) {
    List<Literal> timeless = body.stream().filter(needs::timeless).toList();
    Set<Term.Variable> own = Variables.of(tick);
    Set<Term.Variable> computed =
        Variables.bound(
            timeless.stream().filter(Literal.Comparison.class::isInstance).toList(), own);
    Set<Term.Variable> known = Variables.bound(timeless, own);
    List<Literal> concerned =
        timeless.stream()
            .filter(one -> known.containsAll(Variables.of(one)))
            .filter(one -> !Collections.disjoint(Variables.of(one), computed))
            .toList();
    // Each computed variable has one equation that only defines it.
    return concerned.size() > computed.size() - own.size() ? concerned : List.of();
  }

  boolean isFilteredBy(List<String> tables, Needs needs) {
    List<String> read = Literals.atoms(filter).stream().map(Literal.Atom::relation).toList();
    return tables.stream()
        .map(RunScope::relationOf)
        .anyMatch(needs.dependencies().beneath(read, _ -> false)::contains);
  }

  /**
   * The tick by which this window has reported on all the time that the next version's windows
   * skip, since their ticks are up to the dividing clock. {@link Time#NEVER} if no tick after that
   * clock is needed.
   */
  long lastTickBefore(List<TickWindow> next, long clock) {
    if (before <= 0 || next.stream().anyMatch(this::isContinuedBy)) {
      return Time.NEVER;
    }
    long skipped = next.stream().mapToLong(one -> one.readThrough(clock)).max().orElse(clock);
    long last = Math.ceilDiv(skipped, period) * period;
    if (!filter.isEmpty() && before != Time.FOR_EVER) {
      last = Math.max(last, skipped + before);
    }
    return last > clock ? last : Time.NEVER;
  }

  private boolean isContinuedBy(TickWindow next) {
    return next.period == period
        && next.before > 0
        && (filter.isEmpty() || tests().equals(next.tests()));
  }

  private List<String> tests() {
    return filter.stream().map(Printer::print).sorted().toList();
  }

  private long readThrough(long clock) {
    long sinceTick = Math.floorMod(clock, period);
    return clock - sinceTick + Math.min(sinceTick, after);
  }
}
