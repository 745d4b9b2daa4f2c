package dev.tallymark.engine.store;

import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stamp and the need of each row. Most relations have no needs, and a stamp that is one of
 * their own columns; nothing is stored until a row shows otherwise.
 */
final class Origins {
  private static final int UNDECIDED = -3;
  private static final int STORED = -2;
  private static final int TIMELESS = -1;

  private final Rows rows;
  private final int arity;
  private int stampColumn = UNDECIDED;
  private long[][] stamps = new long[0][];
  private @Nullable Need[] needs = new Need[0];
  private Need lastNeed = Need.NOTHING;

  Origins(Rows rows, int arity) {
    this.rows = rows;
    this.arity = arity;
  }

  long stamp(int row) {
    if (stampColumn >= 0) {
      return rows.get(row, stampColumn);
    }
    return stampColumn == STORED ? stamps[row >>> Rows.SHIFT][row & (Rows.PAGE - 1)] : Time.NEVER;
  }

  Need need(int row) {
    Need need = row < needs.length ? needs[row] : null;
    return need == null ? Need.NOTHING : need;
  }

  void set(int row, long stamp, Need need) {
    if (stampColumn != STORED && (stampColumn == UNDECIDED || stamp(row) != stamp)) {
      reconsider(row, stamp);
    }
    if (stampColumn == STORED) {
      store(row, stamp);
    }
    if (!need.parts().isEmpty()) {
      if (row >= needs.length) {
        needs = Arrays.copyOf(needs, row + row / 2 + 4);
      }
      // Neighbours mostly have the same need, and then share one object.
      lastNeed = lastNeed.equals(need) ? lastNeed : need;
      needs[row] = lastNeed;
    }
  }

  void forget(int row) {
    if (row < needs.length) {
      needs[row] = null;
    }
  }

  long bytes() {
    return rows.size() * ((stampColumn == STORED ? 8L : 0) + (needs.length > 0 ? 32 : 0));
  }

  private void reconsider(int row, long stamp) {
    if (stampColumn == UNDECIDED) {
      stampColumn = stamp == Time.NEVER ? TIMELESS : STORED;
      for (int column = arity - 1; column >= 0 && stamp != Time.NEVER; column--) {
        stampColumn = rows.get(row, column) == stamp ? column : stampColumn;
      }
      return;
    }
    for (int other = rows.after(Rows.NONE); other != Rows.NONE; other = rows.after(other)) {
      store(other, stamp(other));
    }
    stampColumn = STORED;
  }

  private void store(int row, long stamp) {
    int page = row >>> Rows.SHIFT;
    int at = row & (Rows.PAGE - 1);
    if (page >= stamps.length) {
      int pages = stamps.length;
      stamps = Arrays.copyOf(stamps, 2 * page + 1);
      Arrays.fill(stamps, pages, stamps.length, new long[0]);
    }
    if (at >= stamps[page].length) {
      int length = page == 0 ? Math.min(Rows.PAGE, 2 * at + 2) : Rows.PAGE;
      stamps[page] = Arrays.copyOf(stamps[page], length);
    }
    stamps[page][at] = stamp;
  }
}
