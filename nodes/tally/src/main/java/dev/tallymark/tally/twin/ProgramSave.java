package dev.tallymark.tally.twin;

import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Balance;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.checkpoint.LayerSave;
import dev.tallymark.tally.checkpoint.StageLayers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One program on its way into a checkpoint, while it goes on working. Each stage in turn is taken
 * between two rows, with the work that it has left, and then written a slice at a time. Stages need
 * no common moment, since all that passes between them goes through the outboxes. It touches only
 * that program, so any worker may do it.
 */
final class ProgramSave {
  /** About a millisecond. */
  private static final int ROWS_A_STEP = 4_096;

  private final Evaluation evaluation;
  private final FileStore folder;
  private final long stateBytes;
  private final Balance balance;
  private final List<StageLayers> last;
  private final List<StageLayers> written = new ArrayList<>();
  private @Nullable LayerSave open;
  private long bytesOfEnded;

  /** Of the open stage's engine, when it was asked. */
  private long workAtStart;

  ProgramSave(Evaluation evaluation, FileStore folder) {
    this.evaluation = evaluation;
    this.folder = folder;
    stateBytes = evaluation.weighedBytes();
    balance = evaluation.guard().balance();
    last = evaluation.lastSave();
    if (evaluation.isAsLastSaved()) {
      written.addAll(last);
    } else {
      evaluation.beginSave();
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
    return bytesOfEnded + (open == null ? 0 : open.bytesWritten());
  }

  /** What the program held when it was taken. */
  long stateBytes() {
    return stateBytes;
  }

  Balance balance() {
    return balance;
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
    return written.size() == evaluation.gauge().lastStage();
  }

  /** Whether the program must have a turn before any more of it can be written. */
  boolean awaitsRow() {
    return open != null && open.awaitsRow();
  }

  boolean hasTakenStage() {
    return open != null && !open.awaitsRow();
  }

  /** A small program needs only one. */
  void step() {
    while (!hasEnded() && open == null) {
      int stage = written.size() + 1;
      boolean isWhole = last.isEmpty() || hasOffsiteLimit();
      workAtStart = evaluation.engine(stage).work();
      open =
          new LayerSave(
              evaluation.engine(stage), isWhole ? StageLayers.NONE : last.get(stage - 1), folder);
      if (!writeOpenStage()) {
        return;
      }
    }
    var _ = writeOpenStage();
    if (hasEnded()) {
      evaluation.endSave(written);
    }
  }

  /** Writes a slice, and says whether no stage is open any more. */
  boolean writeOpenStage() {
    if (awaitsRow()) {
      evaluation
          .guard()
          .keepsSaveWaiting(evaluation.engine(written.size() + 1).work() - workAtStart);
    } else if (open != null && open.write(ROWS_A_STEP).orElse(null) instanceof StageLayers all) {
      written.add(all);
      bytesOfEnded += open.bytesWritten();
      open = null;
    }
    return open == null;
  }

  /** Its next save will be a whole one. */
  void abandon(boolean isRunning) {
    if (open != null) {
      open.abandon(isRunning);
    }
  }
}
