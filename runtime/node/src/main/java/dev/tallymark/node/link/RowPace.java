package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How far a depot may go with a twin's arrangements. Each map gives a close, by the id of an
 * arrangement. The depot stops at its first close from that time on.
 *
 * @param limits for arrangements that are far behind the log. A limit holds until a higher one
 *     comes.
 * @param stops for arrangements that are short of memory, wherever they are in the log. Each is a
 *     close of the arrangement's own stream
 */
public record RowPace(SortedMap<Long, Long> limits, SortedMap<Long, Long> stops) {
  public static final RowPace FREE =
      new RowPace(Collections.emptySortedMap(), Collections.emptySortedMap());

  public void write(Out out) {
    writeCloses(limits, out);
    writeCloses(stops, out);
  }

  public static RowPace read(In in) {
    return new RowPace(readCloses(in), readCloses(in));
  }

  static void writeCloses(SortedMap<Long, Long> closes, Out out) {
    out.list(closes.entrySet(), (close, o) -> o.natural(close.getKey()).signed(close.getValue()));
  }

  static SortedMap<Long, Long> readCloses(In in) {
    var closes = new TreeMap<Long, Long>();
    for (int left = in.index(); left > 0; left--) {
      closes.put(in.natural(), in.signed());
    }
    return closes;
  }
}
