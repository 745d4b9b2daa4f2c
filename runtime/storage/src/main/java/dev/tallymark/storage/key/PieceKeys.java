package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;

/** The keys of some consecutive new rows, by partition and then in the order of their rows. */
public final class PieceKeys {
  final byte[] texts;
  final long[] ids;
  final long[] spans;
  final int[] rows;
  final long[] earlierStates;

  /** By partition. */
  final int[] starts = new int[KeyIds.PARTITIONS + 2];

  /** The key of each row lies at its span of the texts, and is not empty. */
  public PieceKeys(long seed, byte[] texts, long[] spansByRow, int count) {
    this.texts = texts;
    ids = new long[count];
    spans = new long[count];
    rows = new int[count];
    earlierStates = new long[count];
    long[] idsByRow = earlierStates;
    for (int row = 0; row < count; row++) {
      long span = spansByRow[row];
      idsByRow[row] = KeyIds.firstOf(seed, texts, Spans.start(span), Spans.length(span));
      starts[KeyIds.partitionOf(idsByRow[row]) + 2]++;
    }
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    for (int row = 0; row < count; row++) {
      int at = starts[KeyIds.partitionOf(idsByRow[row]) + 1]++;
      ids[at] = idsByRow[row];
      spans[at] = spansByRow[row];
      rows[at] = row;
    }
  }

  public int size() {
    return rows.length;
  }

  public int row(int index) {
    return rows[index];
  }

  /** Known once the key has been added. */
  public long id(int index) {
    return ids[index];
  }

  /** The state that the key had before its row was added. */
  public long earlierState(int index) {
    return earlierStates[index];
  }
}
