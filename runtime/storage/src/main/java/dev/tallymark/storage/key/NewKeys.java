package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;

/** The keys of some new rows, sorted by partition. Within one they keep the order of their rows. */
public final class NewKeys {
  final byte[] texts;
  final long[] ids;
  final long[] spans;
  final int[] rows;
  final long[] earlierStates;
  private final int[] starts = new int[KeyIds.PARTITIONS + 2];

  /** The key of each row lies at its span of the texts, and is not empty. */
  public NewKeys(long seed, byte[] texts, long[] spansByRow, int count) {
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

  /** Where the keys of a partition begin. */
  public int startOf(int partition) {
    return starts[partition];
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
