package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a reference's rows as they are just after its close, a bounded page at a time. */
final class CurrentRows {
  private CurrentRows() {}

  /**
   * Whether a key's next change holds at the first open time. In a log of formats 10 or earlier, a
   * key's undated lines follow each other by a millisecond.
   */
  static boolean replaces(ReferenceRow next, @Nullable ReferenceRow holding, long firstOpen) {
    return next.clock() <= firstOpen
        || (holding != null && next.clock() == holding.clock() + 1 && RowDates.isStamped(next));
  }

  /** A cursor has the last change that was looked at, and the row of its key that holds so far. */
  static Response page(Log log, Request.CurrentRows request) {
    int stream = request.stream();
    if (!log.streams().isReference(stream)) {
      return new Response.Replied(new Depot.Refused("only a reference has current rows"));
    }
    Function<byte[], ReferenceRow> reader = log.streams().referenceRows(stream);
    List<ReferenceRow> cursor =
        request.cursor().length == 0
            ? List.of()
            : new In(request.cursor()).list(in -> reader.apply(in.bytes()));
    long open = ReferenceRow.firstOpen(ReferenceIntake.closedThrough(log, stream));
    ReferenceRow last = cursor.isEmpty() ? null : cursor.getFirst();
    ReferenceRow holding = cursor.size() < 2 ? null : cursor.getLast();
    // A purge may have taken it since the last page, along with the deletion that ended it.
    if (holding != null
        && log.index().references().find(stream, holding.key(), holding.clock()).isEmpty()) {
      holding = null;
    }
    List<ReferenceIndex.Indexed> changes =
        log.index().references().page(stream, Optional.ofNullable(last));
    var current = new ArrayList<ReferenceRow>();
    for (ReferenceIndex.Indexed change : changes) {
      ReferenceRow row = reader.apply(change.row());
      if (holding != null && !Arrays.equals(holding.key(), row.key())) {
        current.add(holding);
        holding = null;
      }
      if (replaces(row, holding, open)) {
        holding = row;
      }
      last = row;
    }
    Optional<byte[]> next = Optional.empty();
    if (!changes.isEmpty()) {
      List<ReferenceRow> place =
          Stream.concat(Stream.ofNullable(last), Stream.ofNullable(holding)).toList();
      next = Optional.of(new Out().list(place, (row, out) -> out.bytes(row.encode())).toBytes());
    } else if (holding != null) {
      current.add(holding);
    }
    current.removeIf(ReferenceRow::isDeletion);
    return new Response.Paged(
        new Depot.Page(current.stream().map(ReferenceRow::encode).toList(), next));
  }
}
