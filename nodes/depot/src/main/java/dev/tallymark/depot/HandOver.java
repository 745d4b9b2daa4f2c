package dev.tallymark.depot;

import dev.tallymark.depot.pair.Member;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Fleet;

/** The wait of a node that has been told to stop, until its site can do without it. */
record HandOver(Clock clock, Member member, Calls calls, Runnable done) {
  private static final long PATIENCE_MILLIS = 3_000;
  private static final long LOOK_MILLIS = 20;
  private static final long TURN_MILLIS = 1_000;
  private static final long AFTER_CLOSE_MILLIS = 100;
  private static final int SITES_PER_TURN = 16;
  private static final int MOST_TURNS = 5;

  static final long LONGEST_MILLIS = MOST_TURNS * TURN_MILLIS + PATIENCE_MILLIS;

  /**
   * A wave stops a member of every site at once. Each change of a pair is work for the catalog and
   * the twins, and must end before the next close. So a large fleet's sites take turns, a close
   * apart.
   */
  void begin(Fleet fleet, String depot) {
    int turns = Math.min(Math.ceilDiv(fleet.sites().size(), SITES_PER_TURN), MOST_TURNS);
    long toFirst =
        turns == 1 ? 0 : Math.floorMod(AFTER_CLOSE_MILLIS - clock.wallMillis(), TURN_MILLIS);
    beginAt(
        clock.steadyMillis() + toFirst + fleet.sites().headMap(depot).size() % turns * TURN_MILLIS);
  }

  private void beginAt(long turn) {
    if (clock.steadyMillis() < turn && member.canBeReplaced()) {
      clock.after(LOOK_MILLIS, () -> beginAt(turn));
    } else {
      member.leave();
      awaitEnd(clock.steadyMillis() + PATIENCE_MILLIS);
    }
  }

  private void awaitEnd(long deadline) {
    clock.after(
        LOOK_MILLIS,
        () -> {
          boolean isNeeded = member.canBeReplaced() || (member.isSpare() && !calls.isEmpty());
          if (isNeeded && clock.steadyMillis() < deadline) {
            awaitEnd(deadline);
          } else {
            done.run();
          }
        });
  }
}
