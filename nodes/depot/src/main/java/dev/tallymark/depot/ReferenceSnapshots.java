package dev.tallymark.depot;

import dev.tallymark.depot.log.ChangeReceipt;
import dev.tallymark.depot.log.ChangeReceipts;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.StagedRows;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Host;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Takes whole snapshots of references, at the office's owner. A snapshot's rows are staged outside
 * the log and checked, so one that is refused or broken off changes nothing and holds nobody up.
 *
 * <p>Its difference may take many entries. A claim holds the reference's closes back from before
 * the first until after the last. If the owner ends between them, that claim stays until a snapshot
 * is whole, which supersedes the part.
 */
final class ReferenceSnapshots {
  /** An end is answered within this time, which is well within that of a call. */
  private static final long REPLY_MILLIS = 1_500;

  /** The rows of a sender that is silent for so long are dropped. It can send them again. */
  private static final long IDLE_MILLIS = 600_000;

  private static final long TURN_MILLIS = 20;

  private enum Phase {
    SENDING,
    CHECKING,
    STORING,
    ENDED
  }

  private final Host host;
  private final Log log;
  private final Lead lead;
  private final ReferenceIntake intake;
  private final LoggedSources sources;
  private final Consumer<List<Entry>> append;

  /** By stream, the snapshot that began last, once this owner has had a part of it or its end. */
  private final Map<Integer, Snapshot> latest = new HashMap<>();

  /** By stream, the last whose storing has begun. It has its answer even if another has begun. */
  private final Map<Integer, Snapshot> stored = new HashMap<>();

  ReferenceSnapshots(
      Host host, Log log, Lead lead, ReferenceIntake intake, Consumer<List<Entry>> append) {
    this.host = host;
    this.log = log;
    this.lead = lead;
    this.intake = intake;
    this.append = append;
    sources = new LoggedSources(log);
  }

  /** Calls back once. The reply holds when the log is committed up to its end at that time. */
  void take(Request.Snapshot call, Consumer<Depot.Reply> done) {
    int stream = call.stream();
    if (!KeptRows.referencesOf(log.streams()).contains(stream)) {
      done.accept(new Depot.Refused("only a reference has snapshots"));
      return;
    }
    SnapshotNote note = SnapshotNote.in(sources.state(), nameOf(stream));
    if (stored.get(stream) instanceof Snapshot own && own.id.equals(call.id())) {
      own.await(done);
    } else if (!note.id().equals(call.id())) {
      done.accept(
          call.step() instanceof SnapshotStep.Begin && !replacing(stream, call.id()).isRepeat(0)
              ? begin(stream, call.id(), note.id())
              : reply(new SnapshotOutcome.TakenOver()));
    } else if (note.stored().isPresent()) {
      done.accept(reply(note.stored().get()));
    } else {
      switch (call.step()) {
        case SnapshotStep.Begin() -> done.accept(underWay());
        case SnapshotStep.Part part -> done.accept(snapshot(stream, call.id()).add(part));
        case SnapshotStep.End(long rows) -> snapshot(stream, call.id()).end(rows, done);
      }
    }
  }

  /** A snapshot leaves a receipt when the next begins, since copies of its calls may still come. */
  private ChangeReceipts.Call replacing(int stream, String id) {
    String key = ReferenceIntake.SNAPSHOT_CLAIM + id;
    return log.index()
        .references()
        .receipts()
        .of(stream, key, OptionalLong.empty(), List.of(new byte[0]));
  }

  private void leaveReceipt(int stream, String id) {
    ChangeReceipts.Call call = replacing(stream, id);
    call.take(0);
    long salt = host.random().nextLong();
    long time = Math.max(lead.now(), intake.closedThrough(stream));
    List<ChangeReceipt> receipt = call.receipt(salt, time).stream().toList();
    append.accept(
        List.of(new Entry.OpenChanges(stream, List.of(), List.of(), receipt, false, salt)));
  }

  private Depot.Reply begin(int stream, String id, String last) {
    if (!last.isEmpty()) {
      leaveReceipt(stream, last);
    }
    var note = new SnapshotNote(id, Optional.empty());
    if (!change(SourceState.ofNotes(note.asNoteOf(nameOf(stream))))) {
      return Intake.noRoomForSources().reply();
    }
    // One that is being stored goes on to its end, so that the readers need not wait for this one.
    if (latest.remove(stream) instanceof Snapshot earlier && earlier.phase != Phase.STORING) {
      earlier.finish(reply(new SnapshotOutcome.TakenOver()));
    }
    return underWay();
  }

  private Snapshot snapshot(int stream, String id) {
    if (latest.get(stream) instanceof Snapshot known && known.id.equals(id)) {
      return known;
    }
    var snapshot = new Snapshot(stream, id);
    latest.put(stream, snapshot);
    lead.later(IDLE_MILLIS, snapshot::dropIfIdle);
    return snapshot;
  }

  private boolean change(SourceState change) {
    Optional<List<Entry>> entries = sources.entriesFor(change);
    entries.ifPresent(append);
    return entries.isPresent();
  }

  private String nameOf(int stream) {
    return log.streams().known().newest().streams().get(stream).name();
  }

  private static Depot.Reply underWay() {
    return reply(new SnapshotOutcome.UnderWay());
  }

  private static Depot.Reply reply(SnapshotOutcome outcome) {
    return new Depot.SnapshotReply(outcome);
  }

  private final class Snapshot {
    private final int stream;
    private final String id;
    private final SnapshotUpload upload;
    private final List<Consumer<Depot.Reply>> waiting = new ArrayList<>();
    private Phase phase = Phase.SENDING;
    private Depot.Reply standing = underWay();
    private boolean hasBeenHeardOf;

    Snapshot(int stream, String id) {
      this.stream = stream;
      this.id = id;
      upload =
          new SnapshotUpload(
              log.streams(), stream, new StagedRows(host.disk(), host.random().nextLong()));
    }

    Depot.Reply add(SnapshotStep.Part part) {
      hasBeenHeardOf = true;
      if (phase == Phase.SENDING) {
        upload.add(part).ifPresent(bad -> finish(reply(bad)));
      }
      return standing;
    }

    void end(long rows, Consumer<Depot.Reply> done) {
      hasBeenHeardOf = true;
      if (phase == Phase.SENDING && !upload.isWhole(rows)) {
        done.accept(reply(new SnapshotOutcome.Lacking()));
        return;
      }
      if (phase == Phase.SENDING) {
        phase = Phase.CHECKING;
        check();
      }
      await(done);
    }

    void await(Consumer<Depot.Reply> done) {
      if (phase == Phase.ENDED) {
        done.accept(standing);
      } else {
        waiting.add(done);
        lead.later(REPLY_MILLIS, this::answerWaiting);
      }
    }

    private void check() {
      if (phase != Phase.CHECKING) {
        return;
      }
      Optional<SnapshotOutcome.BadRow> bad =
          upload.isChecked() ? Optional.empty() : upload.checkSome();
      if (bad.isPresent()) {
        finish(reply(bad.get()));
      } else if (!upload.isChecked()) {
        lead.later(0, this::check);
      } else if (intake.isStoringSnapshot(stream)) {
        lead.later(TURN_MILLIS, this::check);
      } else {
        beginToStore();
      }
    }

    private void beginToStore() {
      long time = ReferenceRow.firstOpen(intake.closedThrough(stream));
      var claim = new SourceClaim(nameOf(stream), Time.NEVER);
      if (time > ReferenceIntake.LAST_CLOCK) {
        finish(new Depot.Refused("the reference is closed for ever"));
      } else if (!change(new SourceState(Map.of(), Map.of(), Map.of(claims() + id, claim), 0))) {
        finish(Intake.noRoomForSources().reply());
      } else {
        phase = Phase.STORING;
        stored.put(stream, this);
        store(
            new SnapshotDifference(
                log, stream, upload.staged(), time, intake.snapshotBegins(stream)));
      }
    }

    private void store(SnapshotDifference difference) {
      append.accept(difference.nextEntries(host.random().nextLong()));
      if (!difference.isDone()) {
        lead.whenCommitted(() -> lead.later(0, () -> store(difference)));
        return;
      }
      if (intake.closedThrough(stream) < Reference.BEGINNING) {
        // The first snapshot is whole, so the clock may close the reference from here on.
        long frozen = log.index().references().open().frozenThrough(stream);
        append.accept(List.of(new Entry.Freeze(stream, frozen, Reference.BEGINNING)));
      }
      intake.snapshotEnded(stream);
      finish(
          release(difference.counts())
              ? reply(difference.counts())
              : Intake.noRoomForSources().reply());
    }

    /** Also the claims of snapshots that were left in part, since this one has superseded them. */
    private boolean release(SnapshotOutcome.Stored counts) {
      SourceState state = sources.state();
      var withdrawn = new TreeMap<String, SourceClaim>();
      state.claims().keySet().stream()
          .filter(claim -> claim.startsWith(claims()))
          .forEach(claim -> withdrawn.put(claim, new SourceClaim("", Time.NEVER)));
      Map<String, String> note =
          SnapshotNote.in(state, nameOf(stream)).id().equals(id)
              ? new SnapshotNote(id, Optional.of(counts)).asNoteOf(nameOf(stream))
              : Map.of();
      return change(new SourceState(note, Map.of(), withdrawn, 0));
    }

    private String claims() {
      return ReferenceIntake.SNAPSHOT_CLAIM + nameOf(stream) + "/";
    }

    private void dropIfIdle() {
      if (phase == Phase.SENDING && !hasBeenHeardOf) {
        finish(reply(new SnapshotOutcome.Lacking()));
        latest.remove(stream, this);
      } else if (phase == Phase.SENDING) {
        hasBeenHeardOf = false;
        lead.later(IDLE_MILLIS, this::dropIfIdle);
      }
    }

    private void finish(Depot.Reply reply) {
      phase = Phase.ENDED;
      standing = reply;
      upload.staged().drop();
      answerWaiting();
    }

    private void answerWaiting() {
      List<Consumer<Depot.Reply>> calls = List.copyOf(waiting);
      waiting.clear();
      calls.forEach(done -> done.accept(standing));
    }
  }
}
