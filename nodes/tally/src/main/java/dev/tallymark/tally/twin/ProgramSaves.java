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
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The programs of one checkpoint. Each is saved as it works, on any worker. */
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

  /** Whether it must get to the end of a row before any more of it can be saved. */
  boolean awaits(long program) {
    return writing.get(program) instanceof ProgramSave save && save.awaitsRow();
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
    return countWriting() > 0;
  }

  private long countWriting() {
    return writing.values().stream().filter(ProgramSave::hasTakenStage).count();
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
            countWriting(),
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
    Stream<Evaluation> next =
        left.values().stream().filter(one -> !isWriting(one.id())).limit(startsPerStep());
    List<Evaluation> chosen = Stream.concat(begun, next).toList();
    List<Optional<ProgramSave>> saves =
        workers.map(
            chosen,
            1,
            (one, _) ->
                one.equals(chosen.getFirst()) || clock.steadyMillis() <= untilMillis
                    ? Optional.of(saveSome(one, writeUntilMillis))
                    : Optional.empty());
    saves.stream().flatMap(Optional::stream).forEach(this::file);
    // Or it would wait for every other program that is awake.
    chosen.stream().filter(one -> awaits(one.id())).forEach(evaluations::putFirst);
  }

  /**
   * Writes more of the stages that have been taken, and begins no other. Until they are written,
   * their engines keep the rows that they have forgotten or changed.
   */
  void writeOpenStages(long untilMillis) {
    for (ProgramSave save : writing.values()) {
      repeatUntil(untilMillis, () -> save.writeOpenStage() || save.awaitsRow());
    }
  }

  /** None while large programs keep all workers writing. */
  private int startsPerStep() {
    boolean hasWorker = countWriting() < evaluations.arrangements().workers().count();
    return hasWorker ? 1 + evaluations.all().size() / STEPS : 0;
  }

  void abandon() {
    writing.forEach((program, save) -> save.abandon(isRunning(program)));
    writing.clear();
  }

  /** On a worker. */
  private ProgramSave saveSome(Evaluation evaluation, long untilMillis) {
    ProgramSave save =
        writing.get(evaluation.id()) instanceof ProgramSave begun
            ? begun
            : new ProgramSave(evaluation, folder);
    repeatUntil(
        untilMillis,
        () -> {
          save.step();
          return save.hasEnded() || save.awaitsRow();
        });
    return save;
  }

  /** Once at least, and no more once the slice says that it is done. */
  private void repeatUntil(long untilMillis, BooleanSupplier slice) {
    long slices = SLICES_A_MILLI * (untilMillis - clock.steadyMillis());
    while (!slice.getAsBoolean() && --slices > 0 && clock.steadyMillis() < untilMillis) {}
  }

  private void file(ProgramSave save) {
    long program = save.program().id();
    if (!save.hasEnded()) {
      writing.put(program, save);
      return;
    }
    writing.remove(program);
    left.remove(program);
    saved.add(save.program());
    savedStateBytes += save.stateBytes();
    for (StageLayers stage : save.written()) {
      draft.add(section -> stage.write(section, save.balance()));
      stage.files().forEach(files::add);
      savedBytes += stage.bytes();
    }
  }

  private boolean isRunning(long program) {
    return evaluations.get(program).isPresent();
  }
}
