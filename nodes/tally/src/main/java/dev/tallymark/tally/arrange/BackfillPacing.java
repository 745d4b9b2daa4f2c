package dev.tallymark.tally.arrange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Raises the limits of the arrangements that are being backfilled. Those that a burst of deploys
 * has ordered wait for the rearmost of them, and then move as one. So a depot reads its log once
 * for all, and a program that joins two streams can skip the history of both.
 */
final class BackfillPacing {
  /** One that can move, and the earliest close among the depots that it is waiting for. */
  record Backfill(BackfillWindow window, long orderedMillis, long slowestClose) {}

  /** None waits for one that was ordered this much later, so further deploys cannot starve it. */
  static final long BURST_MILLIS = 120_000;

  private BackfillPacing() {}

  /** {@code present} is how far most depots have closed. */
  static void advance(List<Backfill> backfills, long present) {
    var left = new ArrayList<>(backfills);
    left.sort(Comparator.comparingLong(one -> one.window.limit()));
    while (!left.isEmpty()) {
      Backfill rear = left.removeFirst();
      List<Backfill> companions =
          left.stream().filter(one -> waitsFor(rear, one, present)).toList();
      left.removeAll(companions);
      rear.window.follow(
          companions.stream()
              .filter(one -> one.window.limit() == rear.window.limit())
              .mapToLong(Backfill::slowestClose)
              .reduce(rear.slowestClose, Math::min));
      companions.forEach(one -> one.window.keepUpWith(rear.window));
    }
  }

  private static boolean waitsFor(Backfill rear, Backfill ahead, long present) {
    return ahead.window.limit() == rear.window.limit()
        || (rear.orderedMillis - ahead.orderedMillis <= BURST_MILLIS
            && ArrangementChoice.isNearEnough(
                rear.window.reached(), ahead.window.limit(), present));
  }
}
