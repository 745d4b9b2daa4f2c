package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How far a depot may go with a twin's arrangements.
 *
 * @param stops by the id of an arrangement that is short of room, the close of its own stream at
 *     which the depot stops
 */
public record RowPace(SortedMap<Long, Long> stops) {
  public static final RowPace FREE = new RowPace(Collections.emptySortedMap());

  public void write(Out out) {

    writeCloses(stops, out);
  }

  public static RowPace read(In in) {
    return new RowPace(readCloses(in));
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
