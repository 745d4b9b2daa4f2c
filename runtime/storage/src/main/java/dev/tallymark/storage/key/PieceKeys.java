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

  /** The key of each row lies at its span of the source, and is not empty. */
  public PieceKeys(long seed, byte[] source, long[] spansByRow, int count) {

    ids = new long[count];
    spans = new long[count];
    rows = new int[count];
    earlierStates = new long[count];
    long[] idsByRow = earlierStates;
    for (int row = 0; row < count; row++) {
      long span = spansByRow[row];
      idsByRow[row] = KeyIds.firstOf(seed, source, Spans.start(span), Spans.length(span));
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
    texts = gatherTexts(source, spans);
  }

  /** Another core reads those of a partition, and should not have to load whole rows for them. */
  private static byte[] gatherTexts(byte[] source, long[] spans) {
    int bytes = 0;
    for (long span : spans) {
      bytes += Spans.length(span);
    }
    byte[] texts = new byte[bytes];
    for (int i = 0, at = 0; i < spans.length; i++) {
      int length = Spans.length(spans[i]);
      Spans.copy(source, Spans.start(spans[i]), texts, at, length);
      spans[i] = Spans.of(at, length);
      at += length;
    }
    return texts;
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
