package dev.tallymark.tally.answers;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The subscribers of one log that wait for news. A program earns the right to pass the {@link
 * Usher}'s queue with its answers, so a write that does is always worth several.
 */
final class Sleepers {
  private static final int ANSWERS_A_PASS = 8;
  private static final int MOST_SAVED = 16 * ANSWERS_A_PASS;

  private final Usher usher;
  private final Set<Runnable> sleepers = new LinkedHashSet<>();
  private final Runnable wake = this::wakeNow;
  private int saved;

  Sleepers(Usher usher) {
    this.usher = usher;
  }

  void add(Runnable sleeper) {
    sleepers.add(sleeper);
  }

  void remove(Runnable sleeper) {
    sleepers.remove(sleeper);
  }

  /** There is news, with so many answers. */
  void wake(int answers) {
    saved = Math.min(MOST_SAVED, saved + answers);
    if (sleepers.isEmpty()) {
      return;
    }
    if (saved >= ANSWERS_A_PASS) {
      saved -= ANSWERS_A_PASS;
      wakeNow();
    } else {
      usher.queue(wake, answers > 0);
    }
  }

  private void wakeNow() {
    List<Runnable> woken = List.copyOf(sleepers);
    sleepers.clear();
    woken.forEach(Runnable::run);
  }
}
