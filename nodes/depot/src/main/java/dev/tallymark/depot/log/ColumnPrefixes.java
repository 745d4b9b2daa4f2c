package dev.tallymark.depot.log;

import dev.tallymark.engine.AddedColumns;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** The facts of one stream so far, as each earlier revision of the schema sees them. */
final class ColumnPrefixes {
  private final AddedColumns added;
  private final Set<ByteBuffer> seen = new HashSet<>();

  ColumnPrefixes(AddedColumns added) {
    this.added = added;
  }

  /** Returns the most columns with which the row is not new, or 0. */
  int add(byte[] row) {
    int repeated = 0;
    for (int columns = added.first(); columns < added.columns(); columns++) {
      repeated = seen.add(ByteBuffer.wrap(added.withColumns(row, columns))) ? repeated : columns;
    }
    return repeated;
  }
}
