package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A twin's terms for the programs that it cannot take at full speed. They slow those programs
 * alone: the depot leaves them where they are in its log, and seals the others past them (I6).
 *
 * @param held programs that have more than they can work through
 * @param limits for programs that are far behind the log, the close at which to stop. A depot that
 *     ran ahead of the others would fill the twin with tuples that it cannot yet forget.
 * @param stops the same for programs that are short of memory, wherever they are in the log
 * @param bytesAMilli how fast this depot may send for the programs that are far behind; 0 if unsaid
 */
public record Pace(
    List<Long> held, SortedMap<Long, Long> limits, SortedMap<Long, Long> stops, long bytesAMilli) {
  public Pace(List<Long> held, SortedMap<Long, Long> limits) {
    this(held, limits, new TreeMap<>(), 0);
  }

  public Pace at(long rate) {
    return new Pace(held, limits, stops, rate);
  }

  public static final Pace FREE = new Pace(List.of(), Collections.emptySortedMap());

  public byte[] encode() {
    return equals(FREE)
        ? new byte[0]
        : new Out()
            .list(held, (program, out) -> out.natural(program))
            .list(limits.entrySet(), Pace::writeLimit)
            .list(stops.entrySet(), Pace::writeLimit)
            .natural(bytesAMilli)
            .toBytes();
  }

  public static Pace decode(byte[] terms) {
    if (terms.length == 0) {
      return FREE;
    }
    var in = new In(terms);
    return new Pace(in.list(In::natural), readLimits(in), readLimits(in), in.natural());
  }

  private static void writeLimit(Map.Entry<Long, Long> limit, Out out) {
    out.natural(limit.getKey()).signed(limit.getValue());
  }

  private static SortedMap<Long, Long> readLimits(In in) {
    var limits = new TreeMap<Long, Long>();
    for (int left = in.index(); left > 0; left--) {
      limits.put(in.natural(), in.signed());
    }
    return limits;
  }
}
