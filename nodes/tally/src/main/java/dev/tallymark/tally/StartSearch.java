package dev.tallymark.tally;

import dev.tallymark.analyzer.lookback.LookBack;
import java.util.function.LongConsumer;

/**
 * Finds a start from which a run reads no fact up to {@code lost}, or any start if there is none.
 * Each trial plans the run, which can take seconds.
 */
record StartSearch(long lost, Trial trial, LongConsumer found) {
  private static final long CENTURY = 36_525 * 86_400_000L;

  interface Trial {
    /** Tells the earliest clock that the run would read. */
    void from(long start, LongConsumer firstRead);
  }

  void run() {
    tryAfter(0);
  }

  /** The step doubles, since the look-back of a fixed window moves only at that window's end. */
  private void tryAfter(long step) {
    trial.from(
        lost + step,
        earliest -> {
          if (earliest > lost || earliest < -LookBack.LAST_CLOCK || step == CENTURY) {
            found.accept(lost + step);
            return;
          }
          long next = Math.min(CENTURY, step + Math.max(step, lost + 1 - earliest));
          if (step > 0) {
            tryAfter(next);
          } else {
            ifAnyStartWillDo(() -> tryAfter(next));
          }
        });
  }

  /** A look-back that only a {@code since} or a date bounds stays where it is. */
  private void ifAnyStartWillDo(Runnable search) {
    trial.from(
        lost + CENTURY,
        earliest -> {
          if (earliest > lost) {
            search.run();
          } else {
            found.accept(lost);
          }
        });
  }
}
