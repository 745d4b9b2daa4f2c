package dev.tallymark.depot.feed;

import dev.tallymark.node.Clock;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Brings the flows that backfill arrangements together in the log, where one pass serves them all.
 * While the lane's thread is short of time, a flow leaves most of its turns to those behind it.
 *
 * <p>It yields only to a flow that has credit and is using all its time, so a slow or paused twin
 * holds nobody up. Nor does one that has more than twice as far to go.
 */
final class Convoy {
  /** A flow that yields still moves in one turn of so many. */
  private static final int SLOWDOWN = 16;

  /** A flow that has not asked for more time for this long may have been closed. */
  private static final long STALE_MILLIS = 1_000;

  /** One flow's place in the convoy. */
  final class Member {
    private long position;
    private long reportedAt;
    private int yielded;

    private Member() {}

    /** Whether the flow should leave this turn to others, and ask for another. */
    boolean yields(long from, long end) {
      if (!isBusy()) {
        return false;
      }
      for (Member other : busy) {
        if (other.position < from && end - other.position <= 2 * (end - from)) {
          return ++yielded % SLOWDOWN != 0;
        }
      }
      return false;
    }

    /** The flow's turn is over, and only time kept it from going on from this position. */
    void wantsMore(long at) {
      position = at;
      reportedAt = clock.steadyMillis();
      busy.add(this);
    }

    /** The flow's turn is over, and it waits for its twin or has nothing old to read. */
    void rests() {
      busy.remove(this);
    }
  }

  private final Clock clock;
  private final Set<Member> busy = new LinkedHashSet<>();

  Convoy(Clock clock) {
    this.clock = clock;
  }

  /** Whether any flow has more to send, and lacks only time. */
  boolean isBusy() {
    long now = clock.steadyMillis();
    busy.removeIf(other -> now - other.reportedAt > STALE_MILLIS);
    return !busy.isEmpty();
  }

  Member join() {
    return new Member();
  }
}
