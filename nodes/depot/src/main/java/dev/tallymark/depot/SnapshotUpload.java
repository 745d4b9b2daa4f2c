package dev.tallymark.depot;

import dev.tallymark.depot.SnapshotOutcome.BadRow;
import dev.tallymark.depot.log.StagedRows;
import dev.tallymark.depot.log.StagedRows.Staged;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.ReferenceRow;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** The rows of one snapshot that have reached this owner, and the checks of them. */
final class SnapshotUpload {
  private static final int ROWS_IN_A_STEP = 32_768;

  private final Streams streams;
  private final int stream;
  private final StagedRows staged;

  /** Where each unbroken run of the rows' numbers ends, by where it begins. */
  private final NavigableMap<Long, Long> runs = new TreeMap<>();

  private Optional<byte[]> checkedThrough = Optional.empty();
  private boolean isChecked;

  SnapshotUpload(Streams streams, int stream, StagedRows staged) {
    this.streams = streams;
    this.stream = stream;
    this.staged = staged;
  }

  StagedRows staged() {
    return staged;
  }

  /** It takes all of the part, or none. */
  Optional<BadRow> add(SnapshotStep.Part part) {
    List<ReferenceRow> rows = part.rows().stream().map(streams.referenceRows(stream)).toList();
    for (int i = 0; i < rows.size(); i++) {
      if (rows.get(i).clock() != ReferenceRow.UNSTAMPED) {
        return Optional.of(
            new BadRow(
                part.first() + i, "has a clock, and a snapshot has one time for all its rows"));
      } else if (rows.get(i).isDeletion()) {
        return Optional.of(
            new BadRow(
                part.first() + i, "is a deletion, and a snapshot deletes a key by leaving it out"));
      }
    }
    if (!rows.isEmpty()) {
      staged.add(part.first(), rows);
      addRun(part.first(), part.first() + rows.size());
    }
    return Optional.empty();
  }

  private void addRun(long first, long end) {
    long from = first;
    long to = end;
    for (var run = runs.floorEntry(to);
        run != null && run.getValue() >= from;
        run = runs.floorEntry(to)) {
      runs.remove(run.getKey());
      from = Math.min(from, run.getKey());
      to = Math.max(to, run.getValue());
    }
    runs.put(from, to);
  }

  /** Whether it has just so many rows, with none missing. */
  boolean isWhole(long rows) {
    return runs.equals(rows == 0 ? Map.of() : Map.of(0L, rows));
  }

  boolean isChecked() {
    return isChecked;
  }

  /** Looks at some more keys. A row may come twice, but its key may not have another. */
  Optional<BadRow> checkSome() {
    Function<byte[], ReferenceRow> reader = streams.referenceRows(stream);
    Iterator<Staged> rows = staged.afterKey(checkedThrough);
    Staged last = null;
    for (int read = 0; rows.hasNext(); read++) {
      Staged next = rows.next();
      if (last != null && Arrays.equals(last.key(), next.key())) {
        if (!reader.apply(last.row()).saysTheSameAs(reader.apply(next.row()))) {
          return Optional.of(
              new BadRow(next.number(), "has the key of an earlier row, and other values"));
        }
      } else if (last != null && read >= ROWS_IN_A_STEP) {
        checkedThrough = Optional.of(last.key());
        return Optional.empty();
      }
      last = next;
    }
    isChecked = true;
    return Optional.empty();
  }
}
