package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads one stream's facts out of the committed log, a bounded page at a time. */
final class Audit {
  private Audit() {}

  /** The first page fixes where the last one ends, so an audit finishes while facts keep coming. */
  static Response page(Log log, Request.Audit request) {
    return page(log, request, log.committed());
  }

  /** The caller replies only once the log is committed up to {@code length}. */
  static Response page(Log log, Request.Audit request, long length) {
    long from = log.start();
    long end = length;
    if (request.cursor().length > 0) {
      try {
        var cursor = new In(request.cursor());
        from = cursor.natural();
        end = cursor.natural();
      } catch (In.Malformed _) {
        from = -1;
      }
    }
    // What has expired since the last page is passed over, unless some of it was carried on.
    if (log.base().carriedAt() <= from && from < log.start()) {
      from = log.start();
      end = Math.max(from, end);
    }
    if (from < log.start() || from > end || end > length) {
      return new Response.Replied(new Depot.Refused("that is no place in this depot's log"));
    }
    var rows = new ArrayList<byte[]>();
    List<Entry> entries = log.chunk(from, end);
    long next = from;
    for (Entry entry : entries) {
      log.base()
          .factsIn(entry, next++)
          .filter(facts -> facts.stream() == request.stream())
          .ifPresent(facts -> rows.addAll(facts.rows()));
    }
    byte[] cursor = new Out().natural(next).natural(end).toBytes();
    return new Response.Paged(
        new Depot.Page(rows, next < end ? Optional.of(cursor) : Optional.empty()));
  }
}
