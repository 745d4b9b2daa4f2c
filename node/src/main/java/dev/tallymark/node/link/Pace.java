package dev.tallymark.node.link;

import dev.tallymark.seal.In;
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
 */
public record Pace(SortedMap<Long, Long> stops) {
  public static final Pace FREE = new Pace(Collections.emptySortedMap());

  /** The stop of a program that is to be sent nothing more for now. */
  public static final long HELD = Time.NEVER;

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
    return stops.isEmpty()
        ? new byte[0]
        : new Out()
            .list(
                stops.entrySet(), (stop, out) -> out.natural(stop.getKey()).signed(stop.getValue()))
            .toBytes();
  }

  public static Pace decode(byte[] terms) {
    var stops = new TreeMap<Long, Long>();
    var in = new In(terms);
    for (int left = terms.length == 0 ? 0 : in.index(); left > 0; left--) {
      stops.put(in.natural(), in.signed());
    }
    return new Pace(stops);
  }
}
