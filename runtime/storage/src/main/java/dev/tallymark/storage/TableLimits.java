package dev.tallymark.storage;

/**
 * The sizes that a table of rows works with. They affect time and room, and never a result.
 *
 * @param segmentBits a segment has up to two to this power rows. The other sizes follow from it.
 * @param hotKeyRows a key that has had this many rows gets an index by clock. At most 255.
 */
public record TableLimits(int segmentBits, int hotKeyRows) {
  public int segmentRows() {
    return 1 << segmentBits;
  }

  /** The write buffer goes to files when it has so many rows: a segment for each of eight cores. */
  public int bufferRows() {
    return 8 * segmentRows();
  }

  /** Or sooner, when long texts or the rows of hot keys take so much of it. */
  public long bufferBytes() {
    return 64L * bufferRows();
  }

  /** About so many entries of an index lie in one block, which is one step of a merge. */
  public int blockEntries() {
    return Math.max(1, segmentRows() / 2);
  }

  /** The keys of rows that take so many bytes together skip the buffer, and become a run. */
  public long ownRunBytes() {
    return bufferBytes() / 4;
  }

  /** Rows of more bytes are appended in parts, since they take five times as much on their way. */
  public long batchBytes(int workers) {
    return bufferBytes() * Math.min(workers, 12);
  }

  /** A smaller run of keys has its directory on the heap. Those take about 30 MiB at most. */
  public long largeRunBytes() {
    return 8 * bufferBytes();
  }

  /** A file of rows that has reached this size is not merged again. */
  public long settledBytes() {
    return Math.max(4 << 10, 64L * segmentRows());
  }

  /** Fewer rows than this are not worth waking other threads for. */
  public int parallelRows() {
    return Math.max(2, segmentRows() / 32);
  }
}
