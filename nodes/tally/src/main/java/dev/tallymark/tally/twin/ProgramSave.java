package dev.tallymark.tally.twin;

import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.checkpoint.LayerSave;
import dev.tallymark.tally.checkpoint.StageLayers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One program on its way into a checkpoint. All its stages are taken at one moment of rest, and
 * then written a slice at a time while it goes on, so that no size of state holds the twin's
 * thread. It touches only that program, so any worker may do it.
 */
final class ProgramSave {
  /** About a millisecond. */
  private static final int ROWS_A_STEP = 4_096;

  private final Evaluation evaluation;
  private final long stateBytes;
  private final List<StageLayers> last;
  private final List<LayerSave> stages = new ArrayList<>();
  private final List<StageLayers> written = new ArrayList<>();

  /** The program must be at rest. */
  ProgramSave(Evaluation evaluation, FileStore folder) {
    this.evaluation = evaluation;
    stateBytes = evaluation.weighedBytes();
    last = evaluation.lastSave();
    if (evaluation.isAsLastSaved()) {
      written.addAll(last);
      return;
    }
    evaluation.beginSave();
    boolean isWhole = last.isEmpty() || hasOffsiteLimit();
    for (int stage = 1; stage <= evaluation.gauge().lastStage(); stage++) {
      StageLayers before = isWhole ? StageLayers.NONE : last.get(stage - 1);
      stages.add(new LayerSave(evaluation.engine(stage), before, folder));
    }
  }

  /** An older layer would keep rows on the disk that the program has forgotten (I1). */
  private boolean hasOffsiteLimit() {
    List<Relation> streams = evaluation.planned().genesis().schema().streams();
    return evaluation.planned().streams().stream()
        .anyMatch(
            stream ->
                streams.get(stream).kind() instanceof Relation.Stream kind
                    && kind.offsite().isPresent());
  }

  long bytesWritten() {
    return stages.stream().mapToLong(LayerSave::bytesWritten).sum();
  }

  /** What the program held when it was taken. */
  long stateBytes() {
    return stateBytes;
  }

  Deployment program() {
    return evaluation.program();
  }

  /** For each stage that has been written so far. */
  List<StageLayers> written() {
    return written;
  }

  Stream<StoredFile> filesInUse() {
    return Stream.concat(last.stream(), written.stream()).flatMap(StageLayers::files);
  }

  boolean hasEnded() {
    return written.size() >= stages.size();
  }

  /** A small program needs only one. */
  void step() {
    while (!hasEnded()
        && stages.get(written.size()).write(ROWS_A_STEP).orElse(null) instanceof StageLayers all) {
      written.add(all);
    }
    if (hasEnded()) {
      evaluation.endSave(written);
    }
  }

  /** Its next save will be a whole one. */
  void abandon(boolean isRunning) {
    stages.stream().skip(written.size()).forEach(stage -> stage.abandon(isRunning));
  }
}
