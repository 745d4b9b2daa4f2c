package dev.tallymark.oracle.change;

import dev.tallymark.oracle.Event;

/**
 * How a version takes over from the one before.
 *
 * @param from the time of the change, or the progress of a program that was suspended
 * @param orderedAt the time of the change. A suspended program may have streamed rows up to then.
 * @param catchesUp false for a change with no hand-over
 * @param keptFrom the facts before this clock were gone, and the change would have read some
 * @param isWide it has warned that it could not test row by row, so that more rows catch up
 */
public record Beginning(
    long from, long orderedAt, boolean catchesUp, long keptFrom, boolean isWide) {
  public Beginning(long from, long orderedAt, boolean catchesUp, long keptFrom) {
    this(from, orderedAt, catchesUp, keptFrom, false);
  }

  public static Beginning at(long time) {
    return new Beginning(time, time, true, Event.NEVER);
  }

  public Beginning keepingFrom(long firstKept) {
    return new Beginning(from, orderedAt, catchesUp, firstKept, isWide);
  }

  public Beginning widely() {
    return new Beginning(from, orderedAt, catchesUp, keptFrom, true);
  }
}
