package dev.tallymark.depot;

import dev.tallymark.depot.log.ChangeReceipt;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The part of a purge that no reader sees: it says again which changes are open, which lines the
 * office has taken lately, and how far each reference is frozen.
 */
final class CarriedChanges {
  private final Log log;
  private final List<Long> purged;
  private final Deque<Integer> streamsLeft;
  private Optional<ReferenceRow> lastRow = Optional.empty();
  private Optional<ChangeReceipt> lastReceipt = Optional.empty();

  /** {@code purged} is by stream. */
  CarriedChanges(Log log, List<Integer> streams, List<Long> purged) {
    this.log = log;
    this.purged = purged;
    streamsLeft = new ArrayDeque<>(streams);
  }

  /** An earlier owner wrote these, and all that comes before them. */
  void skip(Entry.OpenChanges carried) {
    while (!isDone() && streamsLeft.getFirst() < carried.stream()) {
      nextStream();
    }
    if (!carried.rows().isEmpty()) {
      lastRow =
          Optional.of(
              log.streams().referenceRows(carried.stream()).apply(carried.rows().getLast()));
    }
    if (!carried.receipts().isEmpty()) {
      lastReceipt = Optional.of(carried.receipts().getLast());
    }
  }

  private void nextStream() {
    streamsLeft.removeFirst();
    lastRow = Optional.empty();
    lastReceipt = Optional.empty();
  }

  boolean isDone() {
    return streamsLeft.isEmpty();
  }

  /** The caller appends them at once. */
  List<Entry> nextEntries(long salt) {
    int stream = streamsLeft.getFirst();
    ReferenceIndex index = log.index().references();
    long closed = Mark.of(log.marks(), stream).through();
    List<byte[]> rows = index.open().page(stream, closed, lastRow, Time.FOR_EVER);
    if (!rows.isEmpty()) {
      lastRow = Optional.of(log.streams().referenceRows(stream).apply(rows.getLast()));
      return List.of(new Entry.OpenChanges(stream, List.of(), rows, List.of(), true, salt));
    }
    List<ChangeReceipt> receipts = index.receipts().page(stream, purged.get(stream), lastReceipt);
    if (!receipts.isEmpty()) {
      lastReceipt = Optional.of(receipts.getLast());
      return List.of(new Entry.OpenChanges(stream, List.of(), List.of(), receipts, true, salt));
    }
    nextStream();
    long frozen = index.open().frozenThrough(stream);
    return frozen > closed ? List.of(new Entry.Freeze(stream, frozen, frozen)) : List.of();
  }
}
