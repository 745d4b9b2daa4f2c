package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.Time;
import java.util.List;

/**
 * The clocks that an output reads around each tick of one period. Either distance is {@link
 * Time#FOR_EVER} if no bound is known.
 *
 * @param before how long before the tick they can begin
 * @param after how long after it they can end
 * @param isSparse whether an equation picks some of the ticks, such as those at local midnight
 */
record TickWindow(long period, long before, long after, boolean isSparse) {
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
    if (isSparse && before != Time.FOR_EVER) {
      last = Math.max(last, skipped + before);
    }
    return last > clock ? last : Time.NEVER;
  }

  private boolean isContinuedBy(TickWindow next) {
    return next.period == period && next.before >= (isSparse ? before : 1);
  }

  private long readThrough(long clock) {
    long sinceTick = Math.floorMod(clock, period);
    return clock - sinceTick + Math.min(sinceTick, after);
  }
}
