package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * A count of one stream's facts up to a time, made from the log's entries. It uses neither the
 * index nor the counts that closes carry, since it is there to check those.
 *
 * @param next the first entry that is not counted yet
 * @param end where the committed log ended when the count began
 * @param closed how far the stream was closed there
 * @param held the facts up to the time that the log still has. It has each only once
 * @param expired the stream's facts that have left the log, of which only the number is known
 * @param expiredThrough none of those had a later clock
 */
public record Recount(
    long next, long end, long closed, long held, long expired, long expiredThrough) {
  public boolean isDone() {
    return next >= end;
  }

  static Response step(Log log, Streams streams, Request.Count request) {
    int stream = request.stream();
    Recount from = request.from().orElseGet(() -> begin(log, stream));
    if (from.next < log.start() || from.next > from.end || from.end > log.committed()) {
      return new Response.Replied(new Depot.Refused("that is no place in this depot's log"));
    }
    long held = from.held;
    long expired = from.expired;
    List<Entry> entries = log.chunk(from.next, from.end);
    long position = from.next;
    for (Entry entry : entries) {
      if (log.base().factsIn(entry, position++).orElse(null) instanceof Entry.Facts facts
          && facts.stream() == stream) {
        for (byte[] row : facts.rows()) {
          held += streams.clock(stream, row) <= request.through() ? 1 : 0;
        }
        // A carried fact's first entry is among the expired ones, but the fact has not left.
        expired -= entry instanceof Entry.Facts ? 0 : facts.rows().size();
      }
    }
    return new Response.Counted(
        new Recount(
            from.next + entries.size(), from.end, from.closed, held, expired, from.expiredThrough));
  }

  private static Recount begin(Log log, int stream) {
    return new Recount(
        log.start(),
        log.committed(),
        Mark.of(log.prefix(log.committed()).marks(), stream).through(),
        0,
        log.base().facts(stream),
        log.base().forgotten(stream));
  }

  public void write(Out out) {
    out.natural(next)
        .natural(end)
        .signed(closed)
        .signed(held)
        .signed(expired)
        .signed(expiredThrough);
  }

  public static Recount read(In in) {
    return new Recount(
        in.natural(), in.natural(), in.signed(), in.signed(), in.signed(), in.signed());
  }
}
