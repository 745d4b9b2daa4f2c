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
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves a twin one program at a time, while it goes on working.
 *
 * <p>What the twin has been given is noted first, each program is saved when it is next at rest,
 * then the rows are written to files and synced, and what the twin has sent is noted last. So no
 * claim is newer than the state behind it, and no state is newer than the outboxes (I4). After a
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
      Set<Deployment> left,
      List<Deployment> saved,
      List<Long> gone) {}

  private static final long CHECKPOINT_MILLIS = 10_000;

  /** The time between checkpoints, as a multiple of the work that the last one was. */
  private static final long CHECKPOINT_REST = 50;

  /** How long a checkpoint waits for a program that strains, before it leaves that one out. */
  private static final long CHECKPOINT_PATIENCE_MILLIS = 20_000;

  /** Thousands of small programs are saved in about so many steps, none much longer than this. */
  private static final int STEPS = 50;

  private static final long STEP_MILLIS = 2;

  /** A longer step was held up by a pause or by the disk, which says nothing of the next one. */
  private static final long LONGEST_STEP_MILLIS = 200;

  private static final long MOST_UNSYNCED_BYTES = 1 << 20;
  private static final long CATCH_UP_MILLIS = CHECKPOINT_MILLIS;
  private static final long LONGEST_DELAY_MILLIS = 6 * CHECKPOINT_MILLIS;

  // Depots close on the second, so this part of each second is when a pause costs least.
  private static final long QUIET_FROM_MILLIS = 300;
  private static final long QUIET_UNTIL_MILLIS = 700;

  private final Host host;
  private final Blob blob;
  private final TwinStore store;
  private final KnownSchema schemas;
  private final KnownStatics statics;
  private final Evaluations evaluations;
  private final Places places;
  private final DiskRoom room;
  private final BooleanSupplier isFirstTwin;
  private final Alarm step;
  private @Nullable Saving saving;
  private @Nullable ProgramSave writing;

  /** No program may be saved after these, or its cut could be ahead of them. */
  private @Nullable RowSave rows;

  private long spentMillis;

  /** What the programs have put into this checkpoint so far, and what they held then. */
  private long writtenBytes;

  private long writtenStateBytes;
  private long syncedBytes;
  private boolean unsaved;

  /** An operator waits for the next checkpoint to begin, or for the one under way to end. */
  private boolean mustBegin;

  private boolean mustEnd;
  private boolean isHurried;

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
      BooleanSupplier isFirstTwin) {
    this.host = host;
    this.store = store;
    this.evaluations = evaluations;
    this.places = places;
    this.room = room;
    schemas = genesis.schemas();
    statics = genesis.knownStatics();
    this.isFirstTwin = isFirstTwin;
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
          long before = blob.bytesRead();
          List<Long> leftOut = evaluations.restore(sections);
          room.saved(
              blob.bytesRead() - before,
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

  /** An operator waits for a checkpoint that begins after this call. */
  void saveNow() {
    touch();
    mustBegin = true;
    step.within(0);
  }

  /** The files that the twin reads, and those that the checkpoint under way is going to name. */
  Set<StoredFile> filesInUse() {
    var files = new LinkedHashSet<>(evaluations.arrangements().files());
    if (rows != null) {
      files.addAll(rows.files());
    }
    return files;
  }

  /** Rows that have been dropped leave the disk only once no checkpoint names their files. */
  void releaseDroppedFiles() {
    if (saving == null && !filesInUse().equals(store.savedFiles())) {
      touch();
      if (evaluations.arrangements().isShortOfRoom()) {
        hurry();
      }
    }
  }

  boolean isUnderWay() {
    return saving != null;
  }

  /** Whether the checkpoint has waited for a good while for the program to come to rest. */
  boolean isHeldUpBy(long program) {
    return saving instanceof Saving current
        && now() - current.since > CHECKPOINT_PATIENCE_MILLIS / 2
        && evaluations.get(program).filter(one -> current.left.contains(one.program())).isPresent();
  }

  /** Whether the program is being written just now. */
  boolean isSaving(long program) {
    return writing != null && writing.program().id() == program;
  }

  /** The other twin is away, and cannot cover for this one until it has come back and caught up. */
  void putOff() {
    putOffUntil = Math.min(now() + CATCH_UP_MILLIS, dueAt + LONGEST_DELAY_MILLIS);
  }

  void stop() {
    step.stop();
  }

  private void step() {
    if (places.mustKeepLast()) {
      abandon();
      long before = now();
      places.keepSome();
      step.within(Math.min(now() - before, LONGEST_STEP_MILLIS) + 1);
      return;
    }
    if ((now() < putOffUntil && !mustBegin && !mustEnd) || places.isLent()) {
      step.within(Math.min(1_000, CHECKPOINT_MILLIS));
      return;
    }
    if (saving != null) {
      setAsideGone(saving);
    }
    if ((saving != null || unsaved) && !hasRoom()) {
      places.makeRoom();
      step.within(Math.min(1_000, CHECKPOINT_MILLIS));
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
    int most = 1 + evaluations.all().size() / STEPS;
    for (int i = 0; rows == null && i < most && now() - start <= STEP_MILLIS; i++) {
      saveOne(saving);
    }
    spentMillis += Math.min(now() - start, LONGEST_STEP_MILLIS);
    syncIfDue(saving.draft);
    boolean impatient =
        writing == null
            && now() - saving.since > CHECKPOINT_PATIENCE_MILLIS
            && !places.mustSaveAll();
    if (saving.left.stream().allMatch(program -> impatient && evaluations.strains(program.id()))) {
      saveRowsAndFinish(saving);
    } else {
      rows = null;
      long intoSecond = Math.floorMod(host.clock().wallMillis() - QUIET_FROM_MILLIS, 1_000);
      step.within(
          mustBegin
                  || mustEnd
                  || (isHurried && syncedBytes > 0)
                  || intoSecond < QUIET_UNTIL_MILLIS - QUIET_FROM_MILLIS
              ? 1 + (now() - start)
              : 1_000 - intoSecond);
    }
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
      rows = new RowSave(evaluations.arrangements(), store.files().folder(), () -> step.within(0));
    }
    if (rows.isDurable()) {
      finish(current, rows);
      evaluations.arrangements().endCheckpoint();
      saving = null;
      rows = null;
      mustEnd = false;
      isHurried = false;
      awaitTurn();
    }
  }

  private void abandon() {
    rows = null;
    if (writing != null) {
      writing.abandon(evaluations);
      writing = null;
    }
    if (saving != null) {
      saving.draft.discard();
      evaluations.arrangements().abandonCheckpoint();
      saving = null;
      unsaved = true;
    }
  }

  private boolean hasRoom() {
    return room.admitsCheckpoint(
        saving == null
            ? evaluations.all()
            : saving.left.stream().flatMap(one -> evaluations.get(one.id()).stream()).toList(),
        writing == null ? 0 : writing.bytesWritten());
  }

  private Saving begin() {
    var given = new Out();
    places.writeGiven(given);
    evaluations.arrangements().beginCheckpoint();
    unsaved = false;
    spentMillis = 0;
    writtenBytes = 0;
    writtenStateBytes = 0;
    syncedBytes = 0;
    mustEnd = mustBegin;
    mustBegin = false;
    List<Deployment> programs = evaluations.all().stream().map(Evaluation::program).toList();
    return new Saving(
        now(),
        given.toBytes(),
        places.pledge(),
        evaluations.version(),
        blob.draft(),
        new LinkedHashSet<>(programs),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** A program that has gone cannot be saved, so it must not run again from this checkpoint. */
  private void setAsideGone(Saving saving) {
    if (writing != null && evaluations.get(writing.program().id()).isEmpty()) {
      writing.abandon(evaluations);
      writing = null;
    }
    for (Iterator<Deployment> left = saving.left.iterator(); left.hasNext(); ) {
      long program = left.next().id();
      if (evaluations.get(program).isEmpty()) {
        saving.gone.add(program);
        left.remove();
      }
    }
  }

  private void saveOne(Saving saving) {
    if (writing == null) {
      writing =
          saving.left.stream()
              .flatMap(program -> evaluations.atRest(program.id()).stream())
              .findFirst()
              .map(evaluation -> new ProgramSave(evaluation, saving.draft))
              .orElse(null);
    }
    if (writing != null && writing.step()) {
      saving.left.remove(writing.program());
      saving.saved.add(writing.program());
      writtenBytes += writing.bytesWritten();
      writtenStateBytes += writing.stateBytes();
      writing = null;
    }
  }

  private void finish(Saving saving, RowSave rows) {
    var all = new Out();
    schemas.changes().write(all);
    List<StaticTable.Rows> tables =
        Stream.concat(saving.saved.stream(), saving.left.stream())
            .flatMap(program -> program.startPoint().scope().allTables().stream())
            .distinct()
            .map(statics::later)
            .toList();
    all.list(tables, StaticTable.Rows::write);
    all.bytes(saving.given);
    places.writeSent(all);
    byte[] programs =
        evaluations.describe(
            saving.version, saving.saved, List.copyOf(saving.left), saving.gone, rows.manifests());
    if (evaluations.hasPackedAnswers()) {
      saving.draft.add(evaluations::writePackedAnswers);
    }
    saving.draft.commit(
        List.of(out -> out.write(all.toBytes()), out -> out.write(programs)),
        store.naming(rows.files()));
    room.saved(writtenBytes, writtenStateBytes);
    places.committed(
        Stream.concat(saving.left.stream().map(Deployment::id), saving.gone.stream()).toList());
    // One that is left out will be given everything again, so then no fact may expire (I8).
    host.disk().sync(saving.left.isEmpty() ? saving.pledge : () -> {});
  }

  /**
   * Twins take turns. Periods are powers of two, so those that differ still never start together.
   */
  private void awaitTurn() {
    long period =
        CHECKPOINT_MILLIS
            * Long.highestOneBit(
                Math.max(1, 2 * CHECKPOINT_REST * spentMillis / CHECKPOINT_MILLIS));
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
