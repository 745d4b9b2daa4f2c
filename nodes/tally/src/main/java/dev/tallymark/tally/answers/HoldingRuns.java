package dev.tallymark.tally.answers;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** The runs of one lane that hold answers back behind a fence. */
final class HoldingRuns {
  /** With more than this behind a fence, the lane takes no answers until the fence is gone. */
  private static final int MAX_HELD = 200_000;

  private final Set<ProgramRun> runs = new LinkedHashSet<>();
  private long added;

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
    runs.stream()
        .sorted(Comparator.comparingLong(run -> run.program().tenure().from()))
        .forEachOrdered(ProgramRun::release);
    runs.removeIf(run -> run.heldCount() == 0);
    added = runs.stream().mapToLong(ProgramRun::heldCount).sum();
  }
}
