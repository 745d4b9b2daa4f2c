package dev.tallymark.engine.store;

import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import org.jspecify.annotations.Nullable;

/**
 * The stamp and the need of each row. Most relations have no needs, and a stamp that is one of
 * their own columns; nothing is stored until a row shows otherwise.
 */
final class Origins {
  private static final int UNDECIDED = -2;
  private static final int TIMELESS = -1;

  private final Rows rows;
  private final int arity;
  private int stampColumn = UNDECIDED;

  // How far each stamp is from its column. Earlier rows have zeros here without being visited.
  private @Nullable Words offsets;
  private @Nullable Needs needs;

  Origins(Rows rows, int arity) {
    this.rows = rows;
    this.arity = arity;
  }

  long stamp(int row) {
    return offsets == null ? guess(row) : guess(row) + offsets.get(row);
  }

  Need need(int row) {
    return needs == null ? Need.NOTHING : needs.get(row);
  }

  void set(int row, long stamp, Need need) {
    if (stampColumn == UNDECIDED) {
      stampColumn = TIMELESS;
      for (int column = arity - 1; column >= 0 && stamp != Time.NEVER; column--) {
        stampColumn = rows.get(row, column) == stamp ? column : stampColumn;
      }
    }
    if (offsets != null || stamp != guess(row)) {
      offsets = offsets == null ? rows.margin() : offsets;
      offsets.set(row, stamp - guess(row));
    }
    if (!need.parts().isEmpty()) {
      needs = needs == null ? new Needs(rows) : needs;
      needs.set(row, need);
    }
  }

  void forget(int row) {
    if (needs != null) {
      needs.forget(row);
    }
  }

  long bytes() {
    return (offsets == null ? 0 : 8L * rows.size()) + (needs == null ? 0 : needs.bytes());
  }

  long unpagedBytes() {
    return needs == null ? 0 : needs.unpagedBytes();
  }

  private long guess(int row) {
    return stampColumn >= 0 ? rows.get(row, stampColumn) : Time.NEVER;
  }
}
