package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;

/** The keys of some consecutive new rows, by partition and then in the order of their rows. */
public final class PieceKeys {
  /** Another core reads those of a partition, and should not have to load whole rows for them. */
  final byte[] stems;

  final long[] ids;
  final long[] spans;
  final int[] rows;
  final long[] earlierStates;

  /** By partition. */
  final int[] starts = new int[KeyIds.PARTITIONS + 2];

  /** The key of each row lies at its span of the source, and is not empty. */
  public PieceKeys(KeyHash hash, byte[] source, long[] spansByRow, int count) {
    ids = new long[count];
    spans = new long[count];
    rows = new int[count];
    earlierStates = new long[count];
    long[] idsByRow = earlierStates;
    stems = new byte[hashAll(hash, source, spansByRow, idsByRow)];
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    partition(idsByRow, spansByRow);
    copyStems(hash, source);
  }

  /** Counts the keys of each partition, and returns how much room their stems may need. */
  private int hashAll(KeyHash hash, byte[] source, long[] spansByRow, long[] idsByRow) {
    int bytes = 0;
    for (int row = 0; row < idsByRow.length; row++) {
      long span = spansByRow[row];
      idsByRow[row] = hash.firstIdOf(source, Spans.start(span), Spans.length(span));
      starts[KeyIds.partitionOf(idsByRow[row]) + 2]++;
      bytes += Spans.length(span) + KeyHash.MOST_EXTRA_BYTES;
    }
    return bytes;
  }

  private void partition(long[] idsByRow, long[] spansByRow) {
    for (int row = 0; row < idsByRow.length; row++) {
      int at = starts[KeyIds.partitionOf(idsByRow[row]) + 1]++;
      ids[at] = idsByRow[row];
      spans[at] = spansByRow[row];
      rows[at] = row;
    }
  }

  private void copyStems(KeyHash hash, byte[] source) {
    for (int i = 0, at = 0; i < spans.length; i++) {
      spans[i] = hash.copyStem(source, spans[i], stems, at);
      at = Spans.end(spans[i]);
    }
  }

  public int size() {
    return rows.length;
  }

  /** The index of a partition's first key. */
  public int startOf(int partition) {
    return starts[partition];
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
