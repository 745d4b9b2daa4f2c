package dev.tallymark.tally.answers;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The runs of one lane that hold answers back. A run does so behind a fence. It also does so for a
 * moment while an earlier version is finishing, so that a row which both derive bears the earlier
 * one's number.
 */
final class HoldingRuns {
  /** With more than this behind a fence, the lane takes no answers until the fence is gone. */
  private static final int MAX_HELD = 200_000;

  private final Set<ProgramRun> runs = new LinkedHashSet<>();
  private long added;
  private boolean overdue;

  /** To be called when a run has been given answers. */
  void note(ProgramRun run, int answers) {
    if (run.heldCount() > 0) {
      runs.add(run);
      added += answers;
    }
  }

  void forget(ProgramRun run) {
    runs.remove(run);
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Makes room if it can, and says whether there is some. */
  boolean makeRoom() {
    if (added > MAX_HELD) {
      releaseAll();
    }
    return added <= MAX_HELD;
  }

  /** All that no fence holds. */
  void releaseAll() {
    release(_ -> true);
  }

  void releaseDue() {
    if (!runs.isEmpty()) {
      release(run -> !run.awaitsEarlierVersion());
    }
  }

  /** No answer waits for an earlier version beyond the second call of this. */
  void releaseOverdue() {
    if (overdue) {
      releaseAll();
    }
    overdue = !runs.isEmpty();
  }

  private void release(Predicate<ProgramRun> due) {
    runs.stream()
        .sorted(Comparator.comparingLong(run -> run.program().tenure().from()))
        .filter(due)
        .forEachOrdered(ProgramRun::release);
    runs.removeIf(run -> run.heldCount() == 0);
    added = runs.stream().mapToLong(ProgramRun::heldCount).sum();
    overdue &= !runs.isEmpty();
  }
}
