package dev.tallymark.tally.twin;

import dev.tallymark.engine.Engine;
import dev.tallymark.node.Blob;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One program on its way into a checkpoint. All its stages are taken at one moment of rest, and
 * then written a slice at a time while it goes on, so that no size of state holds the twin's
 * thread.
 */
final class ProgramSave {
  /** A few milliseconds. */
  private static final int ROWS_A_STEP = 16_384;

  private final Evaluation evaluation;
  private final Blob.Draft draft;
  private final long bytesBefore;
  private final long stateBytes;
  private final Deque<Engine.Saving> stages;

  /** Until it has ended, nothing else may be added to the draft. */
  ProgramSave(Evaluation evaluation, Blob.Draft draft) {
    this.evaluation = evaluation;
    this.draft = draft;
    stateBytes = evaluation.weighedBytes();
    stages = new ArrayDeque<>(evaluation.beginSave());
    draft.mark();
    bytesBefore = draft.bytes();
  }

  long bytesWritten() {
    return draft.bytes() - bytesBefore;
  }

  /** What the program held when it was taken. */
  long stateBytes() {
    return stateBytes;
  }

  Deployment program() {
    return evaluation.program();
  }

  /** Says whether it has ended, which for a small program is at once. */
  boolean step() {
    while (!stages.isEmpty() && draft.addPart(out -> stages.element().write(out, ROWS_A_STEP))) {
      stages.remove();
    }
    return stages.isEmpty();
  }

  /** Leaves the draft as it found it. */
  void abandon(Evaluations evaluations) {
    // The pages of a program that was dropped are somebody else's by now.
    if (evaluations.get(program().id()).isPresent()) {
      stages.forEach(Engine.Saving::abandon);
    }
    draft.backToMark();
  }
}
