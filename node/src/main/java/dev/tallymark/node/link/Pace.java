package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * A twin's terms for the programs that are over their budget. They slow those programs alone: the
 * depot leaves them where they are in its log, and seals the others past them (I6).
 *
 * @param stops for each such program, the close at which the depot stops sending for it
 * @param rows the terms for the twin's arrangements
 */
public record Pace(SortedMap<Long, Long> stops, RowPace rows) {
  public static final Pace FREE = new Pace(Collections.emptySortedMap());

  /** The stop of a program that is to be sent nothing more for now. */
  public static final long HELD = Time.NEVER;

  public Pace(SortedMap<Long, Long> stops) {
    this(stops, RowPace.FREE);
  }

  /** Whether the program may be sent an entry that comes after this close. */
  public boolean allows(long program, long close) {
    return !(stops.get(program) instanceof Long stop) || close < stop;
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
    return out.toBytes();
  }

  public static Pace decode(byte[] terms) {
    var in = new In(terms);
    return terms.length == 0 ? FREE : new Pace(RowPace.readCloses(in), RowPace.read(in));
  }
}
