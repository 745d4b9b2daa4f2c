package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The clocks that an output reads around each tick of one period. Either distance is {@link
 * Time#FOR_EVER} if no bound is known.
 *
 * @param before how long before the tick they can begin
 * @param after how long after it they can end
 * @param lag how long before it the earliest of its windows ends, or 0
 * @param filters what picks some of the ticks, such as those at local midnight. Mostly empty.
 */
record TickWindow(long period, long before, long after, long lag, List<Filter> filters) {
  /** A filter is searched for its next tick over a leap year, or over so many ticks. */
  private static final long MAX_SEARCHED_TICKS = 1 << 20;

  private static final long NEAR_TICKS = 1 << 10;
  private static final long SEARCHED_MILLIS = Duration.ofDays(367).toMillis();

  /**
   * The tests by which one rule picks some values of a tick, and all of its body that they need.
   */
  record Filter(Term tick, List<Literal> tests, List<Literal> fixed) {
    /** The first that passes, from a tick on. */
    OptionalLong next(long from, long period, FixedRules rules) {
      OptionalLong near = firstAmong(NEAR_TICKS, from, period, rules);
      return near.isPresent()
          ? near
          : firstAmong(
              Math.min(SEARCHED_MILLIS / period + 2, MAX_SEARCHED_TICKS), from, period, rules);
    }

    private OptionalLong firstAmong(long ticks, long from, long period, FixedRules rules) {
      var each = new Term.Variable("searched tick", Type.TIME);
      var body = new ArrayList<Literal>();
      body.add(
          new Literal.Range(
              each,
              time(from),
              time(from + ticks * period),
              Optional.of(time(period)),
              Span.NOWHERE));
      body.add(Literals.equal(tick, each));
      body.addAll(fixed);
      return rules.greatest(Linear.of(each).times(-1).toTerm(), body).stream()
          .map(it -> -it)
          .findAny();
    }

    private static Term time(long value) {
      return new Term.Numeric(value, Type.TIME);
    }
  }

  /** The comparisons and tables of a body that concern the tick, if they can rule one out. */
  static Optional<Filter> filterOf(Literal.Atom tick, List<Literal> body, Needs needs) {
    List<Literal> timeless = body.stream().filter(needs::timeless).toList();
    Set<Term.Variable> own = Variables.of(tick);
    Set<Term.Variable> computed =
        Variables.bound(
            timeless.stream().filter(Literal.Comparison.class::isInstance).toList(), own);
    Set<Term.Variable> known = Variables.bound(timeless, own);
    List<Literal> fixed =
        timeless.stream().filter(one -> known.containsAll(Variables.of(one))).toList();
    List<Literal> concerned =
        fixed.stream().filter(one -> !Collections.disjoint(Variables.of(one), computed)).toList();
    // Each computed variable has one equation that only defines it.
    return concerned.size() > computed.size() - own.size()
        ? Optional.of(new Filter(tick.arguments().getFirst(), concerned, fixed))
        : Optional.empty();
  }

  /**
   * The tick by which this window has reported on all the time that the next version's windows
   * skip, since their ticks are up to the dividing clock. {@link Time#NEVER} if no tick after that
   * clock is needed.
   */
  long lastTickBefore(List<TickWindow> next, long clock, FixedRules rules) {
    if (before <= 0 || next.stream().anyMatch(this::isContinuedBy)) {
      return Time.NEVER;
    }
    long skipped = next.stream().mapToLong(one -> one.readThrough(clock)).max().orElse(clock) + lag;
    long last = Math.ceilDiv(skipped, period) * period;
    long first = last;
    for (Filter filter : filters) {
      last =
          Math.max(
              last,
              before == Time.FOR_EVER
                  ? filter.next(first, period, rules).orElse(first)
                  : skipped + before);
    }
    return last > clock ? last : Time.NEVER;
  }

  /** If only the filter changes, {@link MovedDeadlines} compares the ticks that it picks. */
  private boolean isContinuedBy(TickWindow next) {
    // A deadline may look back past its tick, but not as far as the tick before. It mostly follows
    // its tick, or else its windows leave time out, as a report's do not.
    if (next.period == period
        && before < period - 1
        && (before < after || before + after < period - 1)) {
      return true;
    }
    return next.period == period
        && next.before > 0
        && next.lag >= lag
        && (filters.isEmpty() || next.before == before || tests().equals(next.tests()));
  }

  private List<String> tests() {
    return filters.stream()
        .flatMap(one -> one.tests.stream())
        .map(Printer::print)
        .sorted()
        .toList();
  }

  private long readThrough(long clock) {
    long sinceTick = Math.floorMod(clock, period);
    return clock - sinceTick + Math.min(sinceTick, after);
  }
}
