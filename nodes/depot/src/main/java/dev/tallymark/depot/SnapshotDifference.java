package dev.tallymark.depot;

import dev.tallymark.depot.ReferenceEdit.Held;
import dev.tallymark.depot.ReferenceEdit.Slot;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.depot.log.StagedRows;
import dev.tallymark.depot.log.StagedRows.Staged;
import dev.tallymark.engine.ReferenceRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a whole snapshot changes, a bounded number of keys at a time. It goes through the
 * staged rows and the office's index side by side, since both are sorted alike.
 */
final class SnapshotDifference {
  private static final int ROWS_IN_A_STEP = 16_384;
  private static final int BYTES_IN_A_STEP = 1 << 20;

  private final Log log;
  private final int stream;
  private final StagedRows staged;
  private final long time;
  private final Set<Slot> later;
  private Optional<byte[]> lastKey = Optional.empty();
  private boolean isDone;
  private long added;
  private long changed;
  private long deleted;
  private long unchanged;
  private long superseded;

  /**
   * @param time of all its changes. No close may pass it until the last step.
   * @param later the changes that count as made after the snapshot, and so stay
   */
  SnapshotDifference(Log log, int stream, StagedRows staged, long time, Set<Slot> later) {
    this.log = log;
    this.stream = stream;
    this.staged = staged;
    this.time = time;
    this.later = later;
  }

  boolean isDone() {
    return isDone;
  }

  SnapshotOutcome.Stored counts() {
    return new SnapshotOutcome.Stored(added, changed, deleted, unchanged, superseded);
  }

  /** The caller appends them at once. */
  List<Entry> nextEntries(long salt) {
    Function<byte[], ReferenceRow> reader = log.streams().referenceRows(stream);
    var edit = new ReferenceEdit(log, stream, true);
    Iterator<Staged> wanted = staged.afterKey(lastKey);
    Iterator<ReferenceIndex.Indexed> changes = log.index().references().afterKey(stream, lastKey);
    Staged nextWanted = wanted.hasNext() ? wanted.next() : null;
    Held nextHeld = next(changes, reader);
    for (int read = 0; read < ROWS_IN_A_STEP && edit.bytes() < BYTES_IN_A_STEP; ) {
      byte[] key = least(nextWanted, nextHeld);
      if (key == null) {
        isDone = true;
        break;
      }
      ReferenceRow row = null;
      for (; nextWanted != null && Arrays.equals(nextWanted.key(), key); read++) {
        row = reader.apply(nextWanted.row());
        nextWanted = wanted.hasNext() ? wanted.next() : null;
      }
      ReferenceRow holding = null;
      var open = new ArrayList<Held>(0);
      for (; nextHeld != null && Arrays.equals(nextHeld.row().key(), key); read++) {
        holding = CurrentRows.replaces(nextHeld.row(), holding, time) ? nextHeld.row() : holding;
        if (nextHeld.row().clock() >= time) {
          open.add(nextHeld);
        }
        nextHeld = next(changes, reader);
      }
      compare(row, holding == null || holding.isDeletion() ? null : holding, open, edit);
      lastKey = Optional.of(key);
    }
    superseded += edit.superseded();
    return edit.inParts(salt);
  }

  private void compare(
      @Nullable ReferenceRow wanted,
      @Nullable ReferenceRow holding,
      List<Held> open,
      ReferenceEdit edit) {
    boolean isSame =
        wanted == null ? holding == null : holding != null && wanted.saysTheSameAs(holding);
    if (wanted == null) {
      deleted += isSame ? 0 : 1;
    } else if (holding == null) {
      added++;
    } else if (isSame) {
      unchanged++;
    } else {
      changed++;
    }
    if (!isSame
        || open.stream().anyMatch(held -> held.row().clock() > time && isEarlier(held.row()))) {
      ReferenceRow row =
          wanted != null
              ? wanted
              : (holding != null ? holding : open.getFirst().row()).asDeletion();
      edit.supersede(RowDates.dated(row, time, RowDates.STAMPED), open, this::isEarlier);
    }
  }

  private boolean isEarlier(ReferenceRow row) {
    return later.isEmpty() || !later.contains(Slot.of(row));
  }

  private static @Nullable Held next(
      Iterator<ReferenceIndex.Indexed> changes, Function<byte[], ReferenceRow> reader) {
    if (!changes.hasNext()) {
      return null;
    }
    ReferenceIndex.Indexed change = changes.next();
    return new Held(reader.apply(change.row()), change.isOpen());
  }

  private static byte @Nullable [] least(@Nullable Staged wanted, @Nullable Held held) {
    if (held == null) {
      return wanted == null ? null : wanted.key();
    }
    byte[] key = held.row().key();
    return wanted != null && ReferenceIndex.compareKeys(wanted.key(), key) < 0 ? wanted.key() : key;
  }
}
