package dev.tallymark.engine.wait;

import dev.tallymark.engine.store.RowHeap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One pass over some heaps that takes out the cancelled rows. Each cancellation pays for a little
 * of it, so it ends in good time and never holds the thread.
 */
final class Sweep {
  private static final int ROWS_A_STEP = 4096;
  private static final int ROWS_A_CANCELLATION = 64;

  private final Deque<RowHeap> heaps = new ArrayDeque<>();
  private final IntPredicate releaseIfCancelled;
  private int credit = ROWS_A_STEP;

  Sweep(RowHeap ready, List<Gate> gates, IntPredicate releaseIfCancelled) {
    this.releaseIfCancelled = releaseIfCancelled;
    heaps.add(ready);
    gates.forEach(gate -> heaps.add(gate.heap));
  }

  /** One more row was cancelled. Returns whether the pass has ended. */
  boolean advance() {
    credit += ROWS_A_CANCELLATION;
    if (credit >= ROWS_A_STEP) {
      while (credit > 0 && !heaps.isEmpty()) {
        int seen = heaps.element().sweep(releaseIfCancelled, credit);
        if (seen < credit) {
          heaps.remove();
        }
        credit -= seen;
      }
    }
    return heaps.isEmpty();
  }
}
