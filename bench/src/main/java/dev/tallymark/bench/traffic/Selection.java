package dev.tallymark.bench.traffic;

import java.util.function.Predicate;

/**
 * A part of some traffic. It must go on without end, so a depot that is not idle must be in it.
 *
 * @param oneBagIn a random sample of bags, with all that ever happens to their parcels
 * @param after only the uploads that are sent after this time
 */
public record Selection(Predicate<String> depots, int oneBagIn, long after) {
  static final Selection ALL = after(Long.MIN_VALUE);

  public static Selection after(long time) {
    return new Selection(_ -> true, 1, time);
  }

  public static Selection sample(int oneBagIn) {
    return new Selection(_ -> true, oneBagIn, Long.MIN_VALUE);
  }
}
