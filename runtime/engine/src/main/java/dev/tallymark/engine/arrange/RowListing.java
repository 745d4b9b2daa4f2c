package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Out;
import dev.tallymark.storage.key.KeyProbe;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of an arrangement whose clocks lie in a range, in order of arrival. It finds the
 * texts of their keys a batch at a time, so that the cache misses overlap.
 */
final class RowListing {
  private static final int BATCH_ROWS = 256;
  private static final byte[] PASSED_OVER = {};

  private final Arrangement rows;
  private final int[] columns;
  private final long from;
  private final long through;

  /** Rows that come later are handed to the engine as new ones. */
  private final long end;

  private final long[] positions = new long[BATCH_ROWS];
  private final byte[][] batch = new byte[BATCH_ROWS][];
  private final Out out = new Out();
  private long unread;
  private int size;
  private int given;

  RowListing(Arrangement rows, int[] columns, long from, long through) {
    this.rows = rows;
    this.columns = columns;
    this.from = from;
    this.through = through;
    end = rows.head();
  }

  /** Null after the last, and empty if it has only passed over others. */
  byte @Nullable [] next() {
    if (given == size) {
      unread = Math.max(unread, rows.tail());
      if (unread >= end) {
        return null;
      }
      readBatch();
    }
    return given < size ? batch[given++] : PASSED_OVER;
  }

  /** Of the row that it gave last. */
  long position() {
    return positions[given - 1];
  }

  private void readBatch() {
    size = 0;
    given = 0;
    int count = Math.min(BATCH_ROWS, rows.segmentAt(unread).size() - rows.rowOf(unread));
    for (long at = unread; at < unread + count; at++) {
      long clock = rows.get(at, rows.clockColumn());
      if (from <= clock && clock <= through) {
        positions[size++] = at;
      }
    }
    unread = count > 0 ? unread + count : rows.segmentEnd(unread);
    if (size == 0) {
      return;
    }
    long[] ids = new long[size];
    Arrays.setAll(ids, row -> rows.get(positions[row], rows.keyColumn()));
    KeyProbe keys = rows.findTexts(ids);
    for (int row = 0; row < size; row++) {
      out.clear();
      for (int column : columns) {
        if (column == rows.keyColumn()) {
          keys.writeText(row, out);
        } else {
          rows.write(positions[row], column, out);
        }
      }
      batch[row] = out.toBytes();
    }
  }
}
