package dev.tallymark.analyzer.lookback;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * A change that gives a report fewer and longer windows. A start that has a total gets no second
 * one, so the change must begin where a window of each version does, or facts would go uncounted.
 */
public record LongerWindow(String output, Starts before, Starts after) {
  private static final int MOST_TRIES = 100_000;

  /**
   * Where a report's windows begin.
   *
   * @param length how far apart they are, roughly if the calendar sets them
   * @param floor the last start up to a time. Empty if that differs from row to row.
   * @param finalAt when the row of the window with that start is final
   */
  record Starts(long length, Optional<LongUnaryOperator> floor, LongUnaryOperator finalAt) {}

  /** Why a change cannot begin at that time, which its caller gives as {@code parameter}. */
  public static Optional<String> objection(
      List<LongerWindow> windows, long time, String parameter) {
    OptionalLong common = firstOfAll(windows, time);
    if (common.equals(OptionalLong.of(time))) {
      return Optional.empty();
    }
    return Optional.of(
        "the windows of `%s` would become longer, and the rest of one whose start has had its total would go uncounted. %s, or accept that with `handover=false`"
            .formatted(
                windows.stream()
                    .map(LongerWindow::output)
                    .distinct()
                    .collect(Collectors.joining("` and `")),
                common.isPresent()
                    ? "Give the `%s` %d, where both begin".formatted(parameter, common.getAsLong())
                    : "They never all begin together, so give the longer ones an output of their own"));
  }

  /** The first time from this one on that suits them all, if one can be found. */
  public static OptionalLong firstOfAll(List<LongerWindow> windows, long from) {
    long time = from;
    for (int left = MOST_TRIES / 100; left > 0; left--) {
      long tried = time;
      for (LongerWindow window : windows) {
        OptionalLong first = window.firstFrom(time);
        if (first.isEmpty()) {
          return first;
        }
        time = first.getAsLong();
      }
      if (time == tried) {
        return OptionalLong.of(time);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * The first time from this one on at which the old version has given just the windows before a
   * start that both have. Empty if they have none in common.
   */
  private OptionalLong firstFrom(long time) {
    if (before.floor.isEmpty() || after.floor.isEmpty()) {
      return OptionalLong.empty();
    }
    LongUnaryOperator own = before.floor.get();
    LongUnaryOperator next = after.floor.get();
    long delay = before.finalAt.applyAsLong(own.applyAsLong(time)) - own.applyAsLong(time);
    long start = next.applyAsLong(time - delay - before.length);
    for (int left = MOST_TRIES; left > 0 && start < LookBack.LAST_CLOCK; left--) {
      if (own.applyAsLong(start) == start && before.finalAt.applyAsLong(start) > time) {
        return OptionalLong.of(
            Math.max(time, before.finalAt.applyAsLong(own.applyAsLong(start - 1))));
      }
      start = next.applyAsLong(start + after.length + after.length / 2);
    }
    return OptionalLong.empty();
  }
}
