package dev.tallymark.depot;

import dev.tallymark.depot.ReferenceEdit.Slot;
import dev.tallymark.depot.log.ChangeReceipt;
import dev.tallymark.depot.log.ChangeReceipts;
import dev.tallymark.depot.log.Format10Marks;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Decides what a call adds to the office's log. Like {@link Intake}, it goes by the whole log,
 * committed or not.
 *
 * <p>A change stays open until a close covers it, and only then do {@link ReferenceReleases} give
 * it to the readers. So a later change can take its place, and no reader has to forget a row.
 */
final class ReferenceIntake {
  /** The claims that hold back every close of their reference have names that begin so. */
  static final String SNAPSHOT_CLAIM = "snapshot/";

  /** The same for those that hold back only the first close, while a source reads its backlog. */
  private static final String FIRST_LOAD_CLAIM = "first-load/";

  static final long LAST_CLOCK = -Reference.BEGINNING;

  private final Log log;
  private final Streams streams;
  private final ReferenceIndex index;
  private final BooleanSupplier closesByClock;

  /** By stream, while a snapshot is being stored: the changes that have come since it began. */
  private final Map<Integer, Set<Slot>> afterSnapshot = new HashMap<>();

  ReferenceIntake(Log log, BooleanSupplier closesByClock) {
    this.log = log;
    this.closesByClock = closesByClock;
    streams = log.streams();
    index = log.index().references();
  }

  /**
   * @param now the time of day. A receipt lasts from then, since a first load's rows are as old as
   *     time.
   * @param latest bounds the clocks of new rows
   */
  Intake.Decision append(
      Request.Append call, boolean isFromSource, long now, long latest, long salt) {
    int stream = call.stream();
    if (!streams.isReference(stream)) {
      return refusal(new Depot.Refused("the office takes only references"));
    }
    var lines = new Lines(call, isFromSource, latest);
    lines.takeAll();
    if (!lines.conflicts.isEmpty()) {
      return refusal(new Depot.Conflict(lines.conflicts));
    } else if (!lines.late.isEmpty()) {
      return refusal(new Depot.Late(lines.late));
    } else if (!lines.farAhead.isEmpty()) {
      return refusal(new Depot.FarAhead(lines.farAhead, latest));
    } else if (lines.edit.superseded() > 0 && lines.edit.bytes() > Depot.MAX_APPEND_BYTES) {
      return refusal(
          new Depot.Refused(
              "a call's rows and those that they supersede may take %d bytes. Send fewer keys at a time, or close the reference first"
                  .formatted(Depot.MAX_APPEND_BYTES)));
    }
    List<ReferenceRow> changes = new ArrayList<>(lines.edit.added());
    changes.addAll(lines.confirmed);
    if (afterSnapshot.get(stream) instanceof Set<Slot> slots) {
      changes.forEach(row -> slots.add(Slot.of(row)));
    }
    long time =
        changes.stream()
            .mapToLong(ReferenceRow::clock)
            .reduce(Math.max(now, lines.closed), Math::max);
    List<ChangeReceipt> receipt = lines.known.receipt(salt, time).stream().toList();
    return new Intake.Decision(
        lines.edit.whole(receipt, salt),
        new Depot.Acked(call.rows().size(), List.of(), List.of(), lines.edit.superseded()));
  }

  private static Intake.Decision refusal(Depot.Reply reply) {
    return new Intake.Decision(List.of(), reply);
  }

  /** What becomes of the lines of one call, in their order. */
  private final class Lines {
    final ReferenceEdit edit;
    final ChangeReceipts.Call known;
    final long closed;
    final List<Integer> conflicts = new ArrayList<>();
    final List<Integer> late = new ArrayList<>();
    final List<Integer> farAhead = new ArrayList<>();

    /** Rows that are not closed, and that a line says again. */
    final List<ReferenceRow> confirmed = new ArrayList<>();

    private final List<ReferenceRow> rows;
    private final BitSet marked;
    private final boolean isFromSource;
    private final boolean takesLate;
    private final long firstOpen;
    private final long latest;

    Lines(Request.Append call, boolean isFromSource, long latest) {
      this.isFromSource = isFromSource;
      this.latest = latest;
      int stream = call.stream();
      takesLate = isFromSource && call.keepLate();
      closed = closedThrough(stream);
      firstOpen = ReferenceRow.firstOpen(closed);
      rows = call.rows().stream().map(streams.referenceRows(stream)).toList();
      edit = new ReferenceEdit(log, stream, index.mayHaveAnyKeyOf(stream, rows));
      Depot.Origin origin = call.origin();
      String key = origin.key().orElseGet(() -> Long.toString(call.nonce()));
      // A deletion is blank in an added column, whatever its default, so only its key is stable.
      List<byte[]> said = new ArrayList<>(streams.stored(stream, call.rows()));
      marked = Format10Marks.repeats(index, stream, origin, rows, said);
      for (int line = 0; line < rows.size(); line++) {
        ReferenceRow row = rows.get(line);
        if (row.isDeletion()) {
          said.set(line, new Out().bytes(row.key()).signed(row.clock()).toBytes());
        }
      }
      known = index.receipts().of(stream, key, origin.firstLine(), said);
    }

    void takeAll() {
      // An undated line that was taken before has superseded those above it, even if they are new.
      var lastRepeat = new HashMap<ByteBuffer, Integer>();
      for (int line = 0; line < rows.size(); line++) {
        if (isRepeat(line) && isUndated(line)) {
          lastRepeat.put(ByteBuffer.wrap(rows.get(line).key()), line);
        }
      }
      for (int line = 0; line < rows.size(); line++) {
        ReferenceRow row = rows.get(line);
        if (isRepeat(line)) {
          continue;
        }
        if (!isUndated(line)) {
          takeDated(line, RowDates.dated(row, row.clock(), RowDates.OWN));
        } else if (lastRepeat.getOrDefault(ByteBuffer.wrap(row.key()), -1) > line) {
          known.take(line);
        } else {
          takeUndated(line, row);
        }
      }
    }

    private boolean isRepeat(int line) {
      return known.isRepeat(line) || marked.get(line);
    }

    private boolean isUndated(int line) {
      return rows.get(line).clock() == ReferenceRow.UNSTAMPED;
    }

    private void takeUndated(int line, ReferenceRow row) {
      if (firstOpen > LAST_CLOCK) {
        late.add(line);
        return;
      }
      ReferenceRow stamped =
          isFromSource ? stampedForSource(row) : RowDates.dated(row, firstOpen, RowDates.STAMPED);
      edit.supersede(stamped, edit.between(row.key(), stamped.clock(), Time.FOR_EVER), _ -> true);
      known.take(line);
    }

    /**
     * Among dated rows, as a tombstone is, it would otherwise be as old as the source's backlog.
     */
    private ReferenceRow stampedForSource(ReferenceRow row) {
      long written = row.request();
      boolean isDated =
          written > 0
              && written <= Math.min(latest, LAST_CLOCK)
              && edit.last(row.key(), Time.FOR_EVER)
                  .filter(last -> !RowDates.isStamped(last))
                  .isPresent();
      return isDated
          ? RowDates.dated(row, Math.max(written, firstOpen), RowDates.WRITTEN)
          : RowDates.dated(row, firstOpen, RowDates.STAMPED_FOR_SOURCE);
    }

    private void takeDated(int line, ReferenceRow row) {
      long clock = row.clock();
      Optional<ReferenceRow> held = edit.at(row.key(), clock);
      boolean isHeld = held.filter(row::saysTheSameAs).isPresent();
      if (clock <= closed) {
        if (takesLate && firstOpen <= LAST_CLOCK) {
          takeLate(line, row);
        } else if (!isHeld) {
          (held.isPresent() ? conflicts : late).add(line);
        }
      } else if (clock > latest && held.isEmpty()) {
        farAhead.add(line);
      } else if (isFromSource) {
        takeInOrder(line, row, clock);
      } else if (isHeld) {
        confirmed.add(row);
        known.take(line);
      } else if (held.isPresent()) {
        conflicts.add(line);
      } else {
        edit.add(row);
        known.take(line);
      }
    }

    private void takeLate(int line, ReferenceRow row) {
      long clock = row.clock();
      byte[] key = row.key();
      boolean isLastAlready =
          edit.last(key, Time.FOR_EVER)
              .filter(last -> last.saysTheSameAs(row) && RowDates.hasOwn(last, clock))
              .isPresent();
      // Mostly the key's row tells, with no walk through its history.
      boolean hasNewer =
          edit.last(key, firstOpen).filter(last -> RowDates.isNewerThan(last, clock)).isPresent()
              || edit.between(key, clock + 1, firstOpen).stream()
                  .anyMatch(held -> RowDates.isNewerThan(held.row(), clock));
      if (!isLastAlready && !hasNewer) {
        takeInOrder(line, RowDates.dated(row, firstOpen, RowDates.late(clock)), clock);
      }
    }

    /** A source's line follows all that came before it, but for rows with a later date. */
    private void takeInOrder(int line, ReferenceRow row, long clock) {
      edit.supersede(
          row,
          edit.between(row.key(), row.clock(), Time.FOR_EVER),
          other -> !RowDates.isNewerThan(other, clock));
      known.take(line);
    }
  }

  /** No row up to this time can come or go any more, though the readers may not have them all. */
  static long closedThrough(Log log, int stream) {
    long frozen = log.index().references().open().frozenThrough(stream);
    return Math.max(Mark.of(log.marks(), stream).through(), frozen);
  }

  long closedThrough(int stream) {
    return closedThrough(log, stream);
  }

  /** What a close beyond {@link #closedThrough} must begin with, if rows have to go before it. */
  Optional<Entry> freezeFor(int stream, long through) {
    long released = Mark.of(log.marks(), stream).through();
    long frozen = index.open().frozenThrough(stream);
    return frozen > released || index.open().hasAny(stream, released, through)
        ? Optional.of(new Entry.Freeze(stream, frozen, through))
        : Optional.empty();
  }

  /** The set gains the slots of all changes that come from now on, until {@link #snapshotEnded}. */
  Set<Slot> snapshotBegins(int stream) {
    var slots = new HashSet<Slot>();
    afterSnapshot.put(stream, slots);
    return slots;
  }

  boolean isStoringSnapshot(int stream) {
    return afterSnapshot.containsKey(stream);
  }

  void snapshotEnded(int stream) {
    afterSnapshot.remove(stream);
  }

  /**
   * Those of some streams that a close is to move. The office closes nothing but references, so one
   * that is added to the schema begins open: see {@link Mark#of}. On a wall clock, a reference
   * stays so until a close names it, which says that its first snapshot is whole.
   */
  List<Integer> closable(List<Integer> named, long through) {
    boolean all = named.equals(Depot.ALL_STREAMS);
    boolean onlyLoaded = all && through != Time.FOR_EVER && closesByClock.getAsBoolean();
    return (all ? streams.all() : named)
        .stream()
            .filter(stream -> streams.isReference(stream) && !Streams.isCompanion(stream))
            .filter(stream -> !onlyLoaded || closedThrough(stream) != Time.NEVER)
            .toList();
  }

  /** No close passes a snapshot that is stored in part, so no answer rests on a part of one. */
  boolean isHeld(int stream, SourceState sources) {
    String name = streams.known().newest().streams().get(stream).name();
    return isStoringSnapshot(stream)
        || sources.claims().entrySet().stream()
            .anyMatch(
                claim ->
                    claim.getValue().stream().equals(name)
                        && (claim.getKey().startsWith(SNAPSHOT_CLAIM)
                            || (claim.getKey().startsWith(FIRST_LOAD_CLAIM)
                                && closedThrough(stream) == Time.NEVER)));
  }
}
