package dev.tallymark.depot.feed;

import dev.tallymark.node.Clock;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Reach;
import java.util.ArrayDeque;
import java.util.Deque;

/** Where the passes of backfills have lately ended, so that live flows can go on from there. */
final class HandOvers {
  /** Far longer than a twin takes to open its live flow again. */
  private static final long KEPT_MILLIS = 60_000;

  private record End(long position, long millis) {}

  private final Clock clock;
  private final Deque<End> ends = new ArrayDeque<>();

  HandOvers(Clock clock) {
    this.clock = clock;
  }

  void passEnded(long position) {
    forgetOld();
    ends.add(new End(position, clock.steadyMillis()));
  }

  /** The earliest of those places at which a twin has programs, or {@code Long.MAX_VALUE}. */
  long earliestIn(Coverage have) {
    forgetOld();
    return have.reaches()
        .mapToLong(Reach::position)
        .filter(position -> ends.stream().anyMatch(end -> end.position == position))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void forgetOld() {
    while (!ends.isEmpty() && clock.steadyMillis() - ends.getFirst().millis > KEPT_MILLIS) {
      ends.remove();
    }
  }
}
