package dev.tallymark.depot;

import dev.tallymark.depot.log.ChangeReceipt;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A reference as the log has it, with the rows that one entry is about to add and withdraw. */
final class ReferenceEdit {
  /** A key has at most one change at any time, so every read of it has one answer. */
  record Slot(ByteBuffer key, long clock) {
    static Slot of(ReferenceRow row) {
      return new Slot(ByteBuffer.wrap(row.key()), row.clock());
    }
  }

  /** {@code isOpen} if no reader has been given it. */
  record Held(ReferenceRow row, boolean isOpen) {}

  private static final int WITHDRAWN_BYTES_IN_AN_ENTRY = 4 << 20;

  private final Log log;
  private final int stream;
  private final ReferenceIndex index;
  private final Function<byte[], ReferenceRow> reader;

  /** If not, the log has no change of any of the keys that are asked for. */
  private final boolean mayBeLogged;

  private final Map<ByteBuffer, NavigableMap<Long, ReferenceRow>> added = new LinkedHashMap<>();
  private final Map<Slot, byte[]> withdrawn = new LinkedHashMap<>();
  private long bytes;

  ReferenceEdit(Log log, int stream, boolean mayBeLogged) {
    this.log = log;
    this.stream = stream;
    this.mayBeLogged = mayBeLogged;
    index = log.index().references();
    reader = log.streams().referenceRows(stream);
  }

  Optional<ReferenceRow> at(byte[] key, long clock) {
    var wrapped = ByteBuffer.wrap(key);
    if (added.get(wrapped) instanceof Map<Long, ReferenceRow> own && own.containsKey(clock)) {
      return Optional.of(own.get(clock));
    }
    return mayBeLogged && !withdrawn.containsKey(new Slot(wrapped, clock))
        ? index.find(stream, key, clock).map(reader)
        : Optional.empty();
  }

  /** A key's changes from one time through another, in order. */
  List<Held> between(byte[] key, long from, long through) {
    var wrapped = ByteBuffer.wrap(key);
    var all = new TreeMap<Long, Held>();
    if (mayBeLogged) {
      index
          .ofKey(stream, key, from, through)
          .forEachRemaining(
              change -> {
                ReferenceRow row = reader.apply(change.row());
                if (!withdrawn.containsKey(new Slot(wrapped, row.clock()))) {
                  all.put(row.clock(), new Held(row, change.isOpen()));
                }
              });
    }
    if (added.get(wrapped) instanceof NavigableMap<Long, ReferenceRow> own) {
      own.subMap(from, true, through, true).forEach((at, row) -> all.put(at, new Held(row, true)));
    }
    return List.copyOf(all.values());
  }

  /** A key's last change up to a time. */
  Optional<ReferenceRow> last(byte[] key, long through) {
    Optional<ReferenceRow> logged = Optional.empty();
    for (long upTo = through; mayBeLogged; upTo = logged.orElseThrow().clock() - 1) {
      logged = index.lastOf(stream, key, upTo).map(change -> reader.apply(change.row()));
      if (logged.isEmpty() || !withdrawn.containsKey(Slot.of(logged.get()))) {
        break;
      }
    }
    Optional<ReferenceRow> own =
        Optional.ofNullable(added.get(ByteBuffer.wrap(key)))
            .map(rows -> rows.floorEntry(through))
            .map(Map.Entry::getValue);
    return Stream.concat(logged.stream(), own.stream())
        .max(Comparator.comparingLong(ReferenceRow::clock));
  }

  /** Its slot must be free. */
  void add(ReferenceRow row) {
    put(row);
    if (row.clock() <= log.index().newestClock(stream)) {
      continuePastOldRows(row);
    }
  }

  /** Only a log of formats 10 or earlier has given the readers rows that are not closed. */
  private void continuePastOldRows(ReferenceRow row) {
    long next = row.clock();
    for (Held held : between(row.key(), row.clock() + 1, Time.FOR_EVER)) {
      long clock = held.row.clock();
      if (next > row.clock() && clock > next) {
        return; // nothing has ended that old row
      } else if (!held.isOpen) {
        next = clock + 1;
      } else if (held.row.request() == RowDates.CONTINUED) {
        withdraw(held.row);
        put(RowDates.dated(row, clock, RowDates.CONTINUED));
        next = row.clock();
      } else {
        return;
      }
    }
  }

  private void put(ReferenceRow row) {
    added.computeIfAbsent(ByteBuffer.wrap(row.key()), _ -> new TreeMap<>()).put(row.clock(), row);
    bytes += row.encode().length;
  }

  /**
   * Gives a key this row in the place of some others.
   *
   * @param later all its changes from the row's time on, in order
   */
  void supersede(ReferenceRow row, List<Held> later, Predicate<ReferenceRow> givesWay) {
    var clocks = new TreeSet<>(List.of(row.clock()));
    for (Held held : later) {
      boolean goes = givesWay.test(held.row);
      if (goes && held.isOpen) {
        withdraw(held.row);
        continue;
      }
      clocks.remove(held.row.clock());
      if (goes) {
        // The readers have it from a log of formats 10 or earlier, so it can only be ended.
        clocks.add(held.row.clock() + 1);
      }
    }
    clocks.forEach(
        clock ->
            add(
                RowDates.dated(
                    row, clock, clock == row.clock() ? row.request() : RowDates.CONTINUED)));
  }

  private void withdraw(ReferenceRow row) {
    Slot slot = Slot.of(row);
    if (added.get(slot.key) instanceof Map<Long, ReferenceRow> own
        && own.remove(slot.clock) != null) {
      bytes -= row.encode().length;
    } else {
      withdrawn.put(slot, row.encode());
      bytes += row.encode().length;
    }
  }

  /** How many of the log's rows it supersedes. */
  int superseded() {
    return withdrawn.size();
  }

  /** Of the rows that it adds and withdraws. */
  long bytes() {
    return bytes;
  }

  List<ReferenceRow> added() {
    return added.values().stream().flatMap(own -> own.values().stream()).toList();
  }

  /** One entry, or none if it would say nothing. */
  List<Entry> whole(List<ChangeReceipt> receipts, long salt) {
    return entry(List.copyOf(withdrawn.values()), added(), receipts, salt);
  }

  /** Entries of a bounded size, for an edit of which a part may be left. */
  List<Entry> inParts(long salt) {
    var entries = new ArrayList<Entry>();
    var part = new ArrayList<byte[]>();
    long partBytes = 0;
    for (byte[] row : withdrawn.values()) {
      part.add(row);
      partBytes += row.length;
      if (partBytes >= WITHDRAWN_BYTES_IN_AN_ENTRY) {
        entries.addAll(entry(List.copyOf(part), List.of(), List.of(), salt));
        part.clear();
        partBytes = 0;
      }
    }
    entries.addAll(entry(part, added(), List.of(), salt));
    return entries;
  }

  private List<Entry> entry(
      List<byte[]> gone, List<ReferenceRow> rows, List<ChangeReceipt> receipts, long salt) {
    if (gone.isEmpty() && rows.isEmpty() && receipts.isEmpty()) {
      return List.of();
    }
    List<byte[]> stored =
        log.streams().stored(stream, rows.stream().map(ReferenceRow::encode).toList());
    return List.of(
        new Entry.OpenChanges(
            stream, log.streams().stored(stream, gone), stored, receipts, false, salt));
  }
}
