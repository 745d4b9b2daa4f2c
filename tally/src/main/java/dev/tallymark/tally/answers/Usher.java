package dev.tallymark.tally.answers;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import java.util.LinkedHashSet;

/**
 * Wakes the subscribers of a node a few at a time. A close gives thousands of them something to
 * hear, and each costs a write to a socket, which must not stand in front of answers that are still
 * coming in. Those with answers go before those with only progress. One that waits here gets more
 * with its one write.
 */
final class Usher {
  private static final int WAKES_A_MILLI = 20;
  private static final int LEAST_FOR_PROGRESS = 4;

  private final LinkedHashSet<Runnable> withAnswers = new LinkedHashSet<>();
  private final LinkedHashSet<Runnable> withProgress = new LinkedHashSet<>();
  private final Clock clock;
  private final Alarm round;
  private long nextRound = Long.MIN_VALUE;

  Usher(Clock clock) {
    this.clock = clock;
    round = new Alarm(clock, this::round);
  }

  void queue(Runnable wake, boolean hasAnswers) {
    if (hasAnswers) {
      withProgress.remove(wake);
      withAnswers.add(wake);
    } else if (!withAnswers.contains(wake)) {
      withProgress.add(wake);
    }
    round.by(Math.max(nextRound, clock.steadyMillis()));
  }

  private void round() {
    int answered =
        wake(withAnswers, WAKES_A_MILLI - Math.min(LEAST_FOR_PROGRESS, withProgress.size()));
    if (answered + wake(withProgress, WAKES_A_MILLI - answered) == WAKES_A_MILLI) {
      nextRound = clock.steadyMillis() + 1;
      round.by(nextRound);
    }
  }

  private static int wake(LinkedHashSet<Runnable> queue, int most) {
    int count = Math.min(most, queue.size());
    for (int i = 0; i < count; i++) {
      queue.removeFirst().run();
    }
    return count;
  }
}
