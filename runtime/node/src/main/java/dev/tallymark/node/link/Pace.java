package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A twin's terms for the programs that are over their budget. They slow those programs alone: the
 * depot leaves them where they are in its log, and seals the others past them (I6).
 *
 * @param stops for each such program, the close at which the depot stops sending for it
 * @param byStream for some of those, a stop for each stream that they read, in place of that one
 * @param rows the terms for the twin's arrangements
 */
public record Pace(
    SortedMap<Long, Long> stops, SortedMap<Long, SortedMap<Long, Long>> byStream, RowPace rows) {
  public static final Pace FREE = new Pace(Collections.emptySortedMap());

  /** The stop of a program that is to be sent nothing more for now. */
  public static final long HELD = Time.NEVER;

  public Pace(SortedMap<Long, Long> stops) {
    this(stops, Collections.emptySortedMap(), RowPace.FREE);
  }

  public Pace withRows(RowPace other) {
    return new Pace(stops, byStream, other);
  }

  /** Without the stops of any other programs. */
  public Pace retain(ProgramSet programs) {
    var kept = new TreeMap<>(stops);
    var keptByStream = new TreeMap<>(byStream);
    kept.keySet().retainAll(programs);
    keptByStream.keySet().retainAll(programs);
    return new Pace(kept, keptByStream, rows);
  }

  public boolean stopsProgramsAs(Pace other) {
    return stops.equals(other.stops) && byStream.equals(other.byStream);
  }

  /**
   * Whether the program may be sent an entry that comes after these closes. It may while any of its
   * streams is short of its stop, so the depot that a stream waits for is never stopped (I5).
   *
   * @param horizon the greatest of them that is finite
   */
  public boolean allows(long program, long horizon, List<Mark> closes) {
    if (byStream.get(program) instanceof SortedMap<Long, Long> ofStreams) {
      return ofStreams.entrySet().stream()
          .anyMatch(stop -> Mark.of(closes, stop.getKey().intValue()).through() < stop.getValue());
    }
    return !(stops.get(program) instanceof Long stop) || horizon < stop;
  }

  public List<Long> held() {
    return stops.entrySet().stream()
        .filter(stop -> stop.getValue() == HELD)
        .map(Map.Entry::getKey)
        .toList();
  }

  public byte[] encode() {
    if (equals(FREE)) {
      return new byte[0];
    }
    var out = new Out();
    RowPace.writeCloses(stops, out);
    rows.write(out);
    if (!byStream.isEmpty()) {
      out.list(
          byStream.entrySet(),
          (one, o) -> RowPace.writeCloses(one.getValue(), o.natural(one.getKey())));
    }
    return out.toBytes();
  }

  public static Pace decode(byte[] terms) {
    if (terms.length == 0) {
      return FREE;
    }
    var in = new In(terms);
    SortedMap<Long, Long> stops = RowPace.readCloses(in);
    RowPace rows = RowPace.read(in);
    var byStream = new TreeMap<Long, SortedMap<Long, Long>>();
    for (int left = in.hasMore() ? in.index() : 0; left > 0; left--) {
      byStream.put(in.natural(), RowPace.readCloses(in));
    }
    return new Pace(stops, byStream, rows);
  }
}
