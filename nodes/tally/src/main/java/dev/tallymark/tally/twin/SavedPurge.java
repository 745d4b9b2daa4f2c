package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Follows a purge from a twin's state into its checkpoints. Each time here is one through which
 * something has no ended row of a reference, and each falls at once if the twin gets such a row.
 */
final class SavedPurge {
  private static final long HASTE_MILLIS = 5_000;

  private final Evaluations evaluations;
  private final LongUnaryOperator progress;
  private long saving = Time.NEVER;
  private long saved = Time.NEVER;

  /** The fleet's step when the last checkpoint began. Each step has one, however far it gets. */
  private long stepSaving = Time.NEVER;

  private long stepSaved = Time.NEVER;
  private long step = Time.NEVER;
  private long stepBegunAt;

  /** {@code progress} is that of a program's engines, by its id. */
  SavedPurge(Evaluations evaluations, LongUnaryOperator progress) {
    this.evaluations = evaluations;
    this.progress = progress;
  }

  /** To be called every second or so. */
  long savedThrough() {
    var _ = look();
    return saved;
  }

  /** Whether a checkpoint that began now would have fewer ended rows than any so far. */
  boolean awaitsACheckpoint() {
    return look() > Math.max(saved, saving);
  }

  /** In that time the office waits for the twins to save, and then the twins for themselves. */
  boolean hasJustBegun(long now) {
    if (evaluations.retention().erasableThrough() > step) {
      step = evaluations.retention().erasableThrough();
      stepBegunAt = now;
    }
    return step != Time.NEVER && now - stepBegunAt < HASTE_MILLIS;
  }

  boolean hasUnsavedStep() {
    return evaluations.retention().erasableThrough() > stepSaved;
  }

  void checkpointBegun() {
    saving = look();
    stepSaving = evaluations.retention().erasableThrough();
  }

  void checkpointAbandoned() {
    saving = Time.NEVER;
  }

  void checkpointWritten() {
    saved = saving;
    stepSaved = stepSaving;
  }

  private long look() {
    long through = evaluations.retention().erasableThrough();
    if (through == Time.NEVER) {
      return through;
    }
    through = Math.min(through, evaluations.arrangements().endedRowsGoneThrough());
    for (Evaluation one : evaluations.all()) {
      List<Stage> stages = one.planned().plan().stages();
      for (int stage = 1;
          one.program().firstRead() != Time.FOR_EVER && stage < stages.size();
          stage++) {
        if (stages.get(stage).erasesRows()) {
          through = Math.min(through, progress.applyAsLong(one.id()));
          through = Math.min(through, one.engine(stage).endedRowsGoneThrough());
        }
      }
    }
    saving = Math.min(saving, through);
    saved = Math.min(saved, through);
    return through;
  }
}
