package dev.tallymark.tally.twin;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import java.util.function.BooleanSupplier;

/**
 * Decides when sleeping programs forget what cuts have made needless. At each close most programs
 * could forget a row or two. No answer waits for that, so they do it between two closes, and the
 * more programs there are, the more seldom.
 */
final class Forgetting {
  private static final long LEAST_DELAY_MILLIS = 20;
  private static final long MILLIS_A_PROGRAM = 2;
  private static final long LONGEST_DELAY_MILLIS = 8_000;

  /** Depots close on the second. */
  private static final long QUIET_MILLIS = 500;

  private final Clock clock;
  private final BooleanSupplier isShortOfRoom;
  private final Alarm alarm;

  /** {@code forget} wakes the programs. */
  Forgetting(Clock clock, BooleanSupplier isShortOfRoom, Runnable forget) {
    this.clock = clock;
    this.isShortOfRoom = isShortOfRoom;
    alarm = new Alarm(clock, forget);
  }

  /** So many programs have new cuts. */
  void cutsMoved(int programs) {
    long delay = LEAST_DELAY_MILLIS;
    if (!isShortOfRoom.getAsBoolean()) {
      delay = Math.min(delay + MILLIS_A_PROGRAM * programs, LONGEST_DELAY_MILLIS);
    }
    if (delay > QUIET_MILLIS / 4) {
      delay += Math.floorMod(QUIET_MILLIS - clock.wallMillis() - delay, 1_000);
    }
    alarm.within(delay);
  }

  void stop() {
    alarm.stop();
  }
}
