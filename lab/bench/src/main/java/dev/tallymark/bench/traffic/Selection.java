package dev.tallymark.bench.traffic;

import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * A part of some traffic. It must go on without end, so a depot that is not idle must be in it.
 *
 * @param journeys by number, each with all that ever happens to its parcels and containers
 * @param after only the uploads that are sent after this time
 */
public record Selection(Predicate<String> depots, LongPredicate journeys, long after) {
  static final Selection ALL = after(Long.MIN_VALUE);

  public static Selection after(long time) {
    return ofDepots(_ -> true, time);
  }

  public static Selection ofDepots(Predicate<String> depots, long after) {
    return new Selection(depots, _ -> true, after);
  }

  public static Selection ofJourneys(LongPredicate journeys) {
    return new Selection(_ -> true, journeys, Long.MIN_VALUE);
  }
}
