package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;

/**
 * Lists a reference's changes, a bounded page at a time: first those that the log had as facts at
 * the start, and then the others, by key. A close may make facts of those meanwhile.
 */
final class ReferenceAudit {
  /**
   * @param facts how many the log had at the start
   * @param place a cursor of the {@link Audit}, or after that the last change that was looked at
   */
  private record Cursor(long facts, boolean hadOpen, boolean isPastLog, byte[] place) {
    Optional<byte[]> at(boolean pastLog, byte[] next) {
      return Optional.of(
          new Out().natural(facts).flag(hadOpen).flag(pastLog).bytes(next).toBytes());
    }
  }

  private ReferenceAudit() {}

  /** The reply holds when the log is committed up to its present end. */
  static Response page(Log log, int stream, byte[] from) {
    Cursor cursor = cursorOf(log, stream, from);
    if (cursor.isPastLog) {
      return pageOfIndex(log, stream, cursor);
    }
    Response response = Audit.page(log, new Request.Audit(stream, cursor.place), log.length());
    if (!(response instanceof Response.Paged(Depot.Page page))) {
      return response;
    }
    Optional<byte[]> next =
        page.next().isPresent()
            ? cursor.at(false, page.next().get())
            : cursor.at(true, new byte[0]).filter(_ -> cursor.hadOpen);
    return new Response.Paged(new Depot.Page(page.rows(), next));
  }

  private static Cursor cursorOf(Log log, int stream, byte[] from) {
    if (from.length > 0) {
      var in = new In(from);
      return new Cursor(in.natural(), in.flag(), in.flag(), in.bytes());
    }
    long closed = Mark.of(log.marks(), stream).through();
    boolean hasOpen = log.index().references().open().hasAny(stream, closed, Time.FOR_EVER);
    return new Cursor(log.index().totals().get(stream), hasOpen, false, from);
  }

  private static Response pageOfIndex(Log log, int stream, Cursor cursor) {
    var last = Optional.of(cursor.place).filter(row -> row.length > 0);
    List<ReferenceIndex.Indexed> changes =
        log.index().references().page(stream, last.map(log.streams().referenceRows(stream)));
    List<byte[]> rows =
        changes.stream()
            .filter(change -> change.earlier() >= cursor.facts)
            .map(ReferenceIndex.Indexed::row)
            .toList();
    return new Response.Paged(
        new Depot.Page(
            rows, changes.isEmpty() ? Optional.empty() : cursor.at(true, changes.getLast().row())));
  }
}
