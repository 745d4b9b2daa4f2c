package dev.tallymark.engine.run;

import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The last row of one holder in a layer. Rows that lie together were mostly made together, so a
 * layer has each row's number, stamp and times as differences from those of the row before.
 */
final class RowDeltas {
  private final int[] timeColumns;
  private final long[] times;
  private int row;
  private long stamp;

  RowDeltas(List<Type> types) {
    timeColumns = IntStream.range(0, types.size()).filter(i -> types.get(i) == Type.TIME).toArray();
    times = new long[types.size()];
  }

  int row() {
    return row;
  }

  long stamp() {
    return stamp;
  }

  /** Moves on to this row, and replaces the tuple's times by their differences. */
  void subtract(int nextRow, long nextStamp, long[] tuple) {
    row = nextRow;
    stamp = nextStamp;
    for (int column : timeColumns) {
      tuple[column] -= times[column];
      times[column] += tuple[column];
    }
  }

  /** Moves on by these differences, and replaces those in the tuple by their times. */
  void add(long rowDelta, long stampDelta, long[] tuple) {
    row = Math.toIntExact(row + rowDelta);
    stamp += stampDelta;
    for (int column : timeColumns) {
      times[column] += tuple[column];
      tuple[column] = times[column];
    }
  }
}
