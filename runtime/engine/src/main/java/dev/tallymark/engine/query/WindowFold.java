package dev.tallymark.engine.query;

import java.util.OptionalLong;

/**
 * Spares the candidates of a busy key a reading of their whole {@link SlidingWindow}.
 *
 * <p>It serves only a point whose need is met. The members within such a window are final, so what
 * it remembers of them holds for every later window, in any order and under any cut. That is a
 * cache: it is never saved, and any of it may be dropped.
 */
sealed interface WindowFold permits SlidingFold, MovingFold {
  /** Says whether it takes this candidate's window on. If not, that is to be read row by row. */
  boolean start(long[] registers);

  /** False if the fuel ran out. */
  boolean fold(long[] registers);

  /** After a whole fold: whether it has given the window up, which is then read row by row. */
  default boolean hasGivenUp() {
    return false;
  }

  OptionalLong result();

  /** Hears of a window that was read row by row. */
  void noteReading(long[] registers, long members, long steps);
}
