package dev.tallymark.tally.twin;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Blob;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.KnownStatics;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.checkpoint.PlanFile;
import dev.tallymark.tally.copy.TwinStore;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a twin in short steps, while it goes on working.
 *
 * <p>What the twin has been given is noted first, each program is saved with the work that it has
 * left, then the rows are written to files and synced, and what the twin has sent is noted last. So
 * no claim is newer than the state behind it, and no state is newer than the outboxes (I4). After a
 * restart, what came in between comes again, as a repeat.
 */
final class Checkpoints {
  /** The parts of a twin that are not its programs. */
  interface Places {
    void writeGiven(Out out);

    void writeSent(Out out);

    /** The task tells the depots that what has been given by now is saved. */
    Runnable pledge();

    /** The checkpoint is written, without these programs. */
    void committed(List<Long> leftOut);

    /** Another node is copying the last checkpoint, which must stay as it is. */
    boolean isLent();

    /** Whether a program that is left out could not be given everything again (I8). */
    boolean mustSaveAll();

    /** The last checkpoint has state that the twin has dropped, and may need again (I8). */
    boolean mustKeepLast();

    /** Copies some more of the last checkpoint aside, so that another may take its place. */
    void keepSome();

    /** The disk has no room for a checkpoint, which comes before a kept copy of an earlier one. */
    void makeRoom();
  }

  /** {@code leftOut} are the programs that start afresh, and must be given everything again. */
  record Restored(In given, In sent, List<Long> leftOut) {}

  private record Saving(
      long since,
      byte[] given,
      Runnable pledge,
      long version,
      Blob.Draft draft,
      ProgramSaves programs) {}

  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

  private static final long CHECKPOINT_MILLIS = 10_000;

  /** The time between checkpoints, as a multiple of the work that the last one was. */
  private static final long CHECKPOINT_REST = 50;

  /** A restart must derive again all that came in a rest, so a costly checkpoint gets less. */
  private static final long LONGEST_USUAL_REST_MILLIS = 4 * CHECKPOINT_MILLIS;

  private static final long LEAST_REST = 3;

  /** How long a checkpoint waits for a program that strains, before it leaves that one out. */
  private static final long CHECKPOINT_PATIENCE_MILLIS = 20_000;

  /** No step is much longer than this, where answers may be waiting for it. */
  private static final long STEP_MILLIS = 2;

  /** Elsewhere a step that writes a large program takes as long as the twin's other work did. */
  private static final long LONG_STEP_MILLIS = 24;

  /** A longer step was held up by a pause or by the disk, which says nothing of the next one. */
  private static final long LONGEST_STEP_MILLIS = 200;

  /** The store writes each piece again later, which counts as work at this rate. */
  private static final long PIECE_BYTES_PER_MILLI = 64 << 10;

  private static final long MOST_UNSYNCED_BYTES = 1 << 20;

  /** A look at the room visits every unsaved program, so it holds for a millisecond for so many. */
  private static final int PROGRAMS_PER_ROOM_MILLI = 50;

  /** Of the free room. Files that only the last checkpoint needs should not take more. */
  private static final int DROPPED_PART = 4;

  private static final long RETRY_MILLIS = Math.min(1_000, CHECKPOINT_MILLIS);
  private static final long CATCH_UP_MILLIS = CHECKPOINT_MILLIS;
  private static final long LONGEST_DELAY_MILLIS = 6 * CHECKPOINT_MILLIS;

  // Depots close on the second, so this part of each second is when a pause costs least.
  private static final long QUIET_FROM_MILLIS = 300;
  private static final long QUIET_UNTIL_MILLIS = 700;

  private final Host host;
  private final LaneShard shard;
  private final Blob blob;
  private final TwinStore store;
  private final KnownSchema schemas;
  private final KnownStatics statics;
  private final Evaluations evaluations;
  private final Places places;
  private final DiskRoom room;
  private final SavedPurge purge;
  private final BooleanSupplier isFirstTwin;
  private final boolean isCritical;
  private final Alarm step;
  private @Nullable Saving saving;

  /** No program may be saved after these, or its cut could be ahead of them. */
  private @Nullable RowSave rows;

  private Optional<PlanFile> planFile = Optional.empty();
  private long spentMillis;
  private long stepEndedAt;
  private long syncedBytes;
  private boolean unsaved;

  /** An operator waits for the next checkpoint to begin, or for the one under way to end. */
  private boolean mustBegin;

  private boolean mustEnd;
  private boolean isHurried;

  private long roomFoundAt = Long.MIN_VALUE;
  private long dueAt;
  private long putOffUntil = Long.MIN_VALUE;

  Checkpoints(
      Host host,
      LaneShard shard,
      TwinStore store,
      Genesis genesis,
      Evaluations evaluations,
      Places places,
      DiskRoom room,
      SavedPurge purge,
      BooleanSupplier isFirstTwin) {
    this.host = host;
    this.shard = shard;
    this.store = store;
    this.evaluations = evaluations;
    this.places = places;
    this.room = room;
    this.purge = purge;
    schemas = genesis.schemas();
    statics = genesis.knownStatics();
    this.isFirstTwin = isFirstTwin;
    isCritical = shard.lane().isCritical();
    blob = new Blob(host.disk(), keyOf(shard));
    step = new Alarm(host.clock(), this::step);
    awaitTurn();
  }

  static byte[] keyOf(LaneShard shard) {
    return TwinStore.checkpointKey(shard);
  }

  Optional<Restored> restore() {
    return blob.read(
        sections -> {
          var places = new In(sections.next().readAllBytes());
          // A copy may use a schema or a table that this node's catalog has yet to hear of.
          schemas.learn(SchemaChanges.read(places));
          places.list(StaticTable.Rows::read).forEach(statics::learn);
          var given = new In(places.bytes());

          List<Long> leftOut =
              evaluations.restore(
                  sections, store.files().folder(), file -> planFile = Optional.of(file));
          room.saved(
              evaluations.all().stream().mapToLong(Evaluation::savedBytes).sum(),
              evaluations.all().stream().mapToLong(Evaluation::ownBytes).sum());
          return new Restored(given, places, leftOut);
        });
  }

  /** There is something that the last checkpoint lacks. */
  void touch() {
    unsaved = true;
  }

  /**
   * Something waits for the next checkpoint, so it takes no long rest after a costly one. If it is
   * large, it also uses the whole of each second.
   */
  void hurry() {
    touch();
    isHurried = true;
    if (saving == null && nextTurn(CHECKPOINT_MILLIS) < dueAt) {
      dueAt = nextTurn(CHECKPOINT_MILLIS);
      step.by(dueAt);
    }
  }

  /** To be called every second or so. Early in a purge, cheap checkpoints take no rest. */
  void keepUpWithPurge() {
    if (purge.awaitsACheckpoint()) {
      hurry();
    }
    boolean isCheap = CHECKPOINT_REST * spentMillis <= RETRY_MILLIS;
    if (purge.hasJustBegun(now()) && saving == null && unsaved && isCheap) {
      step.within(0);
    }
  }

  /** An operator waits for a checkpoint that begins after this call. */
  void saveNow() {
    touch();
    mustBegin = true;
    step.within(0);
  }

  /** The files that the twin reads, and those that the checkpoint under way is going to name. */
  Set<StoredFile> filesInUse() {
    var files = new LinkedHashSet<>(evaluations.arrangements().files());
    evaluations.all().forEach(one -> files.addAll(one.savedFiles()));
    planFile.map(PlanFile::file).ifPresent(files::add);
    if (saving != null) {
      saving.programs.files().forEach(files::add);
    }
    if (rows != null) {
      files.addAll(rows.files());
    }
    return files;
  }

  /** Rows that have been dropped leave the disk only once no checkpoint names their files. */
  void releaseDroppedFiles() {
    Set<StoredFile> inUse = filesInUse();
    Set<StoredFile> saved = store.savedFiles();
    long droppedBytes =
        StoredFile.bytesOf(saved.stream().filter(file -> !inUse.contains(file)).toList());
    long roomBytes = store.files().folder().room();
    boolean freesMuch = droppedBytes > roomBytes / DROPPED_PART;
    room.expectRoom(freesMuch ? droppedBytes : 0);
    if (saving == null && !inUse.equals(saved)) {
      touch();
      if (evaluations.arrangements().isShortOfRoom() || freesMuch) {
        hurry();
      }
    }
  }

  boolean isUnderWay() {
    return saving != null;
  }

  /** For people. */
  String describe() {
    if (places.isLent()) {
      return "saves nothing while another node copies it";
    } else if (saving == null) {
      return now() < dueAt ? "waits for its turn to save" : "has put off its checkpoint";
    }
    long seconds = (now() - saving.since) / 1_000;
    return rows == null
        ? "has saved for %d s, with %s".formatted(seconds, saving.programs.describe())
        : "syncs the files of its checkpoint after %d s".formatted(seconds);
  }

  /** Whether the checkpoint has waited for a good while for the program to end a row. */
  boolean isHeldUpBy(long program) {
    return saving instanceof Saving current
        && now() - current.since > CHECKPOINT_PATIENCE_MILLIS / 2
        && current.programs.awaits(program);
  }

  /** Whether the program is being written just now. */
  boolean isSaving(long program) {
    return saving != null && saving.programs.isWriting(program);
  }

  /** The other twin is away, and cannot cover for this one until it has come back and caught up. */
  void putOff() {
    putOffUntil = Math.min(now() + CATCH_UP_MILLIS, dueAt + LONGEST_DELAY_MILLIS);
  }

  void stop() {
    step.stop();
    if (saving != null) {
      saving.programs.abandon();
    }
  }

  private void step() {
    if (places.mustKeepLast()) {
      abandon();
      long before = now();
      places.keepSome();
      step.within(Math.min(now() - before, LONGEST_STEP_MILLIS) + 1);
      return;
    }
    if (saving != null) {
      saving.programs.setAsideGone();
    }
    if ((now() < putOffUntil && !mustBegin && !mustEnd) || places.isLent()) {
      if (saving != null && saving.programs.isWriting() && hasRoom()) {
        saving.programs.writeOpenStages(now() + writingMillis());
        stepEndedAt = now();
        step.within(saving.programs.isWriting() ? STEP_MILLIS : RETRY_MILLIS);
      } else {
        step.within(RETRY_MILLIS);
      }
      return;
    }
    unsaved |= saving == null && purge.hasUnsavedStep();
    if ((saving != null || unsaved) && !hasRoom()) {
      places.makeRoom();
      step.within(RETRY_MILLIS);
      return;
    }
    if (saving == null && unsaved) {
      saving = begin();
    }
    if (saving == null) {
      awaitTurn();
      return;
    }
    long start = now();
    if (rows == null) {
      saving.programs.step(start + STEP_MILLIS, start + writingMillis());
    }
    stepEndedAt = now();
    spentMillis += Math.min(now() - start, LONGEST_STEP_MILLIS);
    syncIfDue(saving.draft);
    boolean impatient = now() - saving.since > CHECKPOINT_PATIENCE_MILLIS && !places.mustSaveAll();
    if (saving.programs.left().stream().allMatch(one -> impatient && mayBeLeftOut(one))) {
      saving.programs.abandon();
      saveRowsAndFinish(saving);
    } else {
      rows = null;
      step.within(restAfterStep(now() - start));
    }
  }

  private long writingMillis() {
    return isCritical || evaluations.arePassingOnAClose()
        ? STEP_MILLIS
        : Math.clamp(now() - stepEndedAt, 2 * STEP_MILLIS, LONG_STEP_MILLIS);
  }

  private long restAfterStep(long tookMillis) {
    if (!isCritical && saving != null && saving.programs.isWriting()) {
      return evaluations.areAtRest() ? 1 : 1 + tookMillis / 2;
    }
    long intoSecond = Math.floorMod(host.clock().wallMillis() - QUIET_FROM_MILLIS, 1_000);
    return mustBegin
            || mustEnd
            || (isHurried && syncedBytes > 0)
            || intoSecond < QUIET_UNTIL_MILLIS - QUIET_FROM_MILLIS
        ? 1 + tookMillis
        : 1_000 - intoSecond;
  }

  /** Depots can send everything again, but other shards trim what this checkpoint claims (I4). */
  private boolean mayBeLeftOut(Evaluation unsaved) {
    return saving != null
        && (rows != null || saving.programs.awaits(unsaved.id()))
        && evaluations.strains(unsaved.program().id())
        && unsaved.gauge().lastStage() == 1;
  }

  /**
   * Or the next close's sync, which every lane's answers wait for, would have all this to write.
   */
  private void syncIfDue(Blob.Draft draft) {
    if (draft.bytes() - syncedBytes >= MOST_UNSYNCED_BYTES) {
      syncedBytes = draft.bytes();
      host.disk().sync(() -> {});
    }
  }

  private void saveRowsAndFinish(Saving current) {
    if (rows == null) {
      planFile = PlanFile.covering(current.programs.saved(), planFile, store.files().folder());
      rows =
          new RowSave(
              evaluations.arrangements(),
              Stream.concat(current.programs.files(), planFile.map(PlanFile::file).stream()),
              store.files().folder(),
              () -> step.within(0));
    }
    if (rows.isDurable()) {
      finish(current, rows);
      evaluations.arrangements().endCheckpoint();
      saving = null;
      rows = null;
      mustEnd = false;
      isHurried = false;
      awaitTurn();
      logIfOld(current);
    }
  }

  private void logIfOld(Saving ended) {
    if (dueAt - ended.since > LONGEST_DELAY_MILLIS) {
      LOG.info(
          "{} saved in {} s, with {} ms of work and {} MiB of state. The next begins in {} s",
          shard,
          (now() - ended.since) / 1_000,
          spentMillis,
          ended.programs.savedStateBytes() >> 20,
          (dueAt - now()) / 1_000);
    }
  }

  private void abandon() {
    rows = null;
    if (saving != null) {
      saving.programs.abandon();
      saving.draft.discard();
      evaluations.arrangements().abandonCheckpoint();
      purge.checkpointAbandoned();
      saving = null;
      unsaved = true;
    }
  }

  private boolean hasRoom() {
    if (saving == null) {
      return room.admitsCheckpoint(evaluations.all(), 0);
    }
    Collection<Evaluation> left = saving.programs.left();
    if (now() < roomFoundAt + left.size() / PROGRAMS_PER_ROOM_MILLI) {
      return true;
    }
    boolean fits = room.admitsCheckpoint(left, saving.programs.bytesWritten());
    roomFoundAt = fits ? now() : roomFoundAt;
    return fits;
  }

  private Saving begin() {
    var given = new Out();
    places.writeGiven(given);
    evaluations.arrangements().beginCheckpoint();
    purge.checkpointBegun();
    unsaved = false;
    spentMillis = 0;

    syncedBytes = 0;
    mustEnd = mustBegin;
    mustBegin = false;
    Blob.Draft draft = blob.draft();
    return new Saving(
        now(),
        given.toBytes(),
        places.pledge(),
        evaluations.version(),
        draft,
        new ProgramSaves(evaluations, store.files().folder(), draft, host.clock()));
  }

  private void finish(Saving saving, RowSave rows) {
    ProgramSaves saves = saving.programs;
    List<Deployment> left = saves.left().stream().map(Evaluation::program).toList();
    var all = new Out();
    schemas.changes().write(all);
    List<StaticTable.Rows> tables =
        Stream.concat(saves.saved().stream(), left.stream())
            .flatMap(program -> program.startPoint().scope().allTables().stream())
            .distinct()
            .map(statics::later)
            .toList();
    all.list(tables, StaticTable.Rows::write);
    all.bytes(saving.given);
    places.writeSent(all);
    byte[] programs =
        evaluations.describe(
            saving.version, saves.saved(), left, saves.gone(), rows.manifests(), planFile);
    if (evaluations.hasPackedAnswers()) {
      saving.draft.add(evaluations::writePackedAnswers);
    }
    saving.draft.commit(
        List.of(out -> out.write(all.toBytes()), out -> out.write(programs)),
        store.naming(rows.files()));
    purge.checkpointWritten();
    spentMillis += saving.draft.bytes() / PIECE_BYTES_PER_MILLI;
    room.saved(saves.savedBytes(), saves.savedStateBytes());
    places.committed(
        Stream.concat(left.stream().map(Deployment::id), saves.gone().stream()).toList());
    // One that is left out will be given everything again, so then no fact may expire (I8).
    host.disk().sync(left.isEmpty() ? saving.pledge : () -> {});
  }

  /**
   * Twins take turns. Periods are powers of two, so those that differ still never start together.
   */
  private void awaitTurn() {
    long longest = Math.max(LONGEST_USUAL_REST_MILLIS, 2 * LEAST_REST * spentMillis);
    long rest = Math.clamp(2 * CHECKPOINT_REST * spentMillis, CHECKPOINT_MILLIS, longest);
    long period = CHECKPOINT_MILLIS * Long.highestOneBit(rest / CHECKPOINT_MILLIS);
    dueAt = mustBegin ? now() : nextTurn(period);
    step.by(dueAt);
  }

  private long nextTurn(long period) {
    long phase = QUIET_FROM_MILLIS + (isFirstTwin.getAsBoolean() ? 0 : CHECKPOINT_MILLIS / 2);
    return now() + period - Math.floorMod(host.clock().wallMillis() - phase, period);
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
