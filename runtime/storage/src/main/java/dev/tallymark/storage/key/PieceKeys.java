package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;

/** The keys of some consecutive new rows, by partition and then in the order of their rows. */
public final class PieceKeys {
  /** Another core reads those of a partition, and should not have to load whole rows for them. */
  private final byte[] stems;

  private final long[] ids;
  private final long[] spans;
  private final int[] rows;
  private final long[] earlierStates;

  /** By partition. */
  private final int[] starts;

  private final int partitionShift;
  private long firstPosition;

  /**
   * The key of each row lies at its span of the source, and is not empty. The first {@code
   * partitionBits} of its id choose its partition.
   */
  public PieceKeys(KeyHash hash, byte[] source, long[] spansByRow, int count, int partitionBits) {
    starts = new int[(1 << partitionBits) + 2];
    partitionShift = KeyIds.BITS - partitionBits;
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
      starts[partitionOf(idsByRow[row]) + 2]++;
      bytes += Spans.length(span) + KeyHash.MOST_EXTRA_BYTES;
    }
    return bytes;
  }

  private void partition(long[] idsByRow, long[] spansByRow) {
    for (int row = 0; row < idsByRow.length; row++) {
      int at = starts[partitionOf(idsByRow[row]) + 1]++;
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

  private int partitionOf(long id) {
    return (int) (id >>> partitionShift);
  }

  public long firstPosition() {
    return firstPosition;
  }

  /** To be called before it is added to an index. */
  public void beginAt(long position) {
    firstPosition = position;
  }

  /** The index of the first key from an id on, which begins a partition or ends the last. */
  public int startOf(long id) {
    return starts[partitionOf(id)];
  }

  /** Adds an entry for each row of some partitions, with its position and a count of zero. */
  void copyRange(long fromId, long toId, KeyEntries into) {
    int from = startOf(fromId);
    int count = startOf(toId) - from;
    if (count > 0) {
      int firstByte = Spans.start(spans[from]);
      int bytes = Spans.end(spans[from + count - 1]) - firstByte;
      into.reserve(count, bytes);
      System.arraycopy(stems, firstByte, into.stems, into.stemBytes, bytes);
      long shift = Spans.of(into.stemBytes, 0) - Spans.of(firstByte, 0);
      for (int i = 0, at = into.size; i < count; i++) {
        into.ids[at + i] = ids[from + i];
        into.spans[at + i] = spans[from + i] + shift;
        into.states[at + i] = KeyIds.state(firstPosition + rows[from + i], 0);
      }
      into.size += count;
      into.stemBytes += bytes;
    }
  }

  /** Takes what has been found for those entries, from a place on. Returns where they end. */
  int takeRange(long fromId, long toId, long[] foundIds, long[] foundStates, int place) {
    int from = startOf(fromId);
    int count = startOf(toId) - from;
    if (count > 0) {
      System.arraycopy(foundIds, place, ids, from, count);
      System.arraycopy(foundStates, place, earlierStates, from, count);
    }
    return place + count;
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
