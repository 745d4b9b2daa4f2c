package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Out;
import java.util.stream.IntStream;

/** Reads all the rows of an arrangement in order of arrival, those that come meanwhile included. */
public final class RowScan {
  private final Arrangement rows;
  private final int[] columns;
  private long position;

  public RowScan(Arrangement rows) {
    this.rows = rows;
    columns = IntStream.range(0, rows.spec().width()).toArray();
  }

  /** At most so many rows, as {@link Arrangement#append} takes them. Empty if it has had all. */
  public byte[] next(int count) {
    var out = new Out();
    position = Math.max(position, rows.tail());
    for (int left = count; left > 0 && position < rows.head(); ) {
      if (rows.rowOf(position) < rows.segmentAt(position).size()) {
        rows.write(position++, columns, out);
        left--;
      } else {
        position = rows.segmentEnd(position);
      }
    }
    return out.toBytes();
  }
}
