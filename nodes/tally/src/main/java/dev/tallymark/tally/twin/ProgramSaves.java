package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Blob;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.Workers;
import dev.tallymark.tally.checkpoint.StageLayers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The programs of one checkpoint. Each is saved when it rests or has paused, on any worker. */
final class ProgramSaves {
  /** Thousands of small programs are saved in at least so many steps. */
  private static final int STEPS = 50;

  /** More than any machine writes. It ends a step under a clock that stands still. */
  private static final int SLICES_A_MILLI = 2;

  private final Evaluations evaluations;
  private final FileStore folder;
  private final Blob.Draft draft;
  private final Clock clock;
  private final Map<Long, Evaluation> left = new LinkedHashMap<>();
  private final Map<Long, ProgramSave> writing = new LinkedHashMap<>();
  private final List<Deployment> saved = new ArrayList<>();
  private final List<Long> gone = new ArrayList<>();
  private final List<StoredFile> files = new ArrayList<>();
  private long dropsSeen;
  private long savedBytes;
  private long savedStateBytes;

  /** Takes the programs that run now. Their sections are added to the draft. */
  ProgramSaves(Evaluations evaluations, FileStore folder, Blob.Draft draft, Clock clock) {
    this.evaluations = evaluations;
    this.folder = folder;
    this.draft = draft;
    this.clock = clock;
    dropsSeen = evaluations.drops();
    evaluations.all().forEach(one -> left.put(one.id(), one));
  }

  /** Those that have yet to be saved, as of the last {@link #setAsideGone}. */
  Collection<Evaluation> left() {
    return left.values();
  }

  boolean lacks(long program) {
    return left.containsKey(program);
  }

  /** In the order of their sections. */
  List<Deployment> saved() {
    return saved;
  }

  List<Long> gone() {
    return gone;
  }

  /** What the saved programs take on the disk, in old layers and new. */
  long savedBytes() {
    return savedBytes;
  }

  /** What they held in memory. */
  long savedStateBytes() {
    return savedStateBytes;
  }

  /** With those of the programs that are saved in part. */
  Stream<StoredFile> files() {
    return Stream.concat(
        files.stream(), writing.values().stream().flatMap(ProgramSave::filesInUse));
  }

  boolean isWriting() {
    return !writing.isEmpty();
  }

  boolean isWriting(long program) {
    return writing.containsKey(program);
  }

  /** For people, who need no token to read it. So it gives a program's id, and not its name. */
  String describe() {
    return "%d programs left, from run %d on. It is writing %d, %d KiB so far"
        .formatted(
            left.size(),
            left.keySet().stream().findFirst().orElse(0L),
            writing.size(),
            bytesWritten() >> 10);
  }

  /** Of the programs that are saved in part. */
  long bytesWritten() {
    return writing.values().stream().mapToLong(ProgramSave::bytesWritten).sum();
  }

  /** A program that has gone cannot be saved, so it must not run again from this checkpoint. */
  void setAsideGone() {
    if (dropsSeen == evaluations.drops()) {
      return;
    }
    dropsSeen = evaluations.drops();
    for (long program : left.keySet().stream().filter(id -> !isRunning(id)).toList()) {
      gone.add(program);
      left.remove(program);
      if (writing.remove(program) instanceof ProgramSave begun) {
        begun.abandon(false);
      }
    }
  }

  /**
   * Starts nothing new after the first time, and goes on with what it has begun until the second.
   */
  void step(long untilMillis, long writeUntilMillis) {
    Workers workers = evaluations.arrangements().workers();
    Stream<Evaluation> begun = writing.keySet().stream().map(id -> requireNonNull(left.get(id)));
    Stream<Evaluation> resting =
        left.keySet().stream()
            .filter(program -> !isWriting(program))
            .flatMap(program -> evaluations.savable(program).stream())
            .limit(startsPerStep());
    List<Evaluation> chosen = Stream.concat(begun, resting).toList();
    List<Optional<ProgramSave>> saves =
        workers.map(
            chosen,
            1,
            (one, _) ->
                one.equals(chosen.getFirst()) || clock.steadyMillis() <= untilMillis
                    ? Optional.of(saveSome(one, writeUntilMillis))
                    : Optional.empty());
    saves.stream().flatMap(Optional::stream).forEach(this::file);
  }

  /** Of those that have had no rest so far, only as many as the next step can begin to save. */
  void pauseTheAwake() {
    if (startsPerStep() == 0) {
      endPauses();
    }
    long waiting = left.values().stream().filter(Evaluation::isPaused).count();
    left.values().stream()
        .filter(one -> !one.isAtRest() && !one.isPausing() && !isWriting(one.id()))
        .limit(Math.max(0, startsPerStep() - waiting))
        .forEach(Evaluation::pause);
    // One may need a hundred slices to pause, and would wait for every awake program between two.
    left.values().stream()
        .filter(one -> one.isPausing() && !one.isPaused())
        .limit(startsPerStep())
        .forEach(evaluations::putFirst);
  }

  /** None while large programs keep all workers writing. */
  private int startsPerStep() {
    boolean hasWorker = writing.size() < evaluations.arrangements().workers().count();
    return hasWorker ? 1 + evaluations.all().size() / STEPS : 0;
  }

  void endPauses() {
    left.values().forEach(Evaluation::endPause);
  }

  void abandon() {
    endPauses();
    writing.forEach((program, save) -> save.abandon(isRunning(program)));
    writing.clear();
  }

  /** On a worker. */
  private ProgramSave saveSome(Evaluation evaluation, long untilMillis) {
    ProgramSave save =
        writing.get(evaluation.id()) instanceof ProgramSave begun
            ? begun
            : new ProgramSave(evaluation, folder);
    long slices = SLICES_A_MILLI * (untilMillis - clock.steadyMillis());
    do {
      save.step();
    } while (!save.hasEnded() && --slices > 0 && clock.steadyMillis() < untilMillis);
    return save;
  }

  private void file(ProgramSave save) {
    long program = save.program().id();
    requireNonNull(left.get(program)).endPause();
    if (!save.hasEnded()) {
      writing.put(program, save);
      return;
    }
    writing.remove(program);
    left.remove(program);
    saved.add(save.program());
    savedStateBytes += save.stateBytes();
    for (StageLayers stage : save.written()) {
      draft.add(stage::write);
      stage.files().forEach(files::add);
      savedBytes += stage.bytes();
    }
  }

  private boolean isRunning(long program) {
    return evaluations.get(program).isPresent();
  }
}
