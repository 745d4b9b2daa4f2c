package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides what a call adds to the log, and what its reply is. It goes by the whole log, committed
 * or not, so a reply holds only once the log is committed up to its present end (I2).
 */
final class Intake {
  record Decision(List<Entry> entries, Depot.Reply reply) {}

  private final Log log;
  private final Streams streams;

  Intake(Log log, Streams streams) {
    this.log = log;
    this.streams = streams;
  }

  /** {@code now} is the time of day, or {@link Time#NEVER} where closes do not follow it. */
  Decision append(Request.Append call, long now) {
    int stream = call.stream();
    long closed = log.marks().get(stream).through();
    // Taken for a late one, the retry of an expired fact would be kept, and counted twice.
    long forgotten = log.base().forgotten().get(stream);
    if (forgotten != Time.NEVER) {
      List<Integer> expired =
          IntStream.range(0, call.rows().size())
              .filter(line -> streams.clock(stream, call.rows().get(line)) <= forgotten)
              .boxed()
              .toList();
      if (!expired.isEmpty()) {
        return new Decision(List.of(), new Depot.Expired(expired, forgotten));
      }
    }
    var seen = HashSet.<ByteBuffer>newHashSet(call.rows().size());
    var fresh = new ArrayList<byte[]>();
    var freshLate = new ArrayList<byte[]>();
    var lateLines = new ArrayList<Integer>();
    BitSet held = log.index().held(stream, call.rows());
    for (int line = 0; line < call.rows().size(); line++) {
      byte[] row = call.rows().get(line);
      long clock = streams.clock(stream, row);
      if (held.get(line)) {
        continue;
      }
      boolean first = seen.add(ByteBuffer.wrap(row));
      if (clock <= closed) {
        lateLines.add(line);
        if (first && call.keepLate() && !log.index().keptLate(stream, clock, row)) {
          freshLate.add(row);
        }
      } else if (first) {
        fresh.add(row);
      }
    }

    int companion = Streams.companionOf(stream);
    long floor = Math.max(closed, log.marks().get(companion).through());
    boolean canKeep = call.keepLate() && (freshLate.isEmpty() || floor != Time.FOR_EVER);
    if (!lateLines.isEmpty() && !canKeep) {
      return new Decision(List.of(), new Depot.Late(lateLines));
    }
    var entries = new ArrayList<Entry>();
    if (!fresh.isEmpty()) {
      entries.add(new Entry.Facts(stream, fresh));
    }
    if (!freshLate.isEmpty()) {
      long recorded = Math.max(now, floor + 1);
      freshLate.replaceAll(row -> Streams.stamped(row, recorded));
      entries.add(new Entry.Facts(companion, freshLate));
    }
    return new Decision(entries, new Depot.Acked(call.rows().size(), lateLines));
  }

  Decision close(long through, List<Integer> closing) {
    List<Mark> before = log.marks();
    var marks = new ArrayList<>(before);
    for (int stream : closing) {
      if (through > marks.get(stream).through()) {
        marks.set(stream, log.index().advance(stream, marks.get(stream), through));
      }
    }
    List<Entry> entries =
        marks.equals(before) ? List.of() : List.of(new Entry.Close(List.copyOf(marks)));
    long standing =
        closing.stream().mapToLong(stream -> marks.get(stream).through()).min().orElse(through);
    return new Decision(entries, new Depot.Closed(through, standing));
  }
}
