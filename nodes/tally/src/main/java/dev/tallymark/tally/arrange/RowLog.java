package dev.tallymark.tally.arrange;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;

/**
 * An arrangement's rows on disk, as numbered pieces that are written once and in order. A
 * checkpoint names the pieces that it relies on, so its cost does not grow with the window.
 *
 * <p>A piece is compressed here, to between a third and a half. The store would do that too, but it
 * would write and merge the whole first, and a copy of the twin would send the whole.
 */
final class RowLog {
  /** Of some rows: their latest clock, and the position in the arrangement that follows them. */
  record Extent(long latestClock, long end) {}

  /** Rows with an earlier clock are not needed, nor are those at an earlier position. */
  record Floor(long clock, long position) {
    boolean isAbove(Extent rows) {
      return rows.latestClock < clock || rows.end <= position;
    }
  }

  /** Every deleted range slows later reads a little, so there is only one for this many pieces. */
  static final int PIECES_PER_RANGE = 64;

  private static final Extent NO_ROWS = new Extent(Time.NEVER, 0);

  private final Disk disk;
  private final byte[] prefix;
  private final int pieceBytes;

  /** Of each piece on the disk, from the first on. */
  private final Deque<Extent> extents = new ArrayDeque<>();

  private final Deque<Integer> sizes = new ArrayDeque<>();
  private long bytes;

  private final Out unwritten = new Out();
  private Extent unwrittenExtent = NO_ROWS;
  private long first;

  /** The first piece that the checkpoint which was written last relies on. */
  private long firstNeeded;

  /** The log owns every key that starts with the prefix. */
  RowLog(Disk disk, byte[] prefix, int pieceBytes) {
    this.disk = disk;
    this.prefix = prefix;
    this.pieceBytes = pieceBytes;
  }

  /** Of the pieces on the disk. */
  long bytes() {
    return bytes;
  }

  void append(byte[] rows, Extent extent) {
    unwritten.raw(rows);
    unwrittenExtent =
        new Extent(Math.max(unwrittenExtent.latestClock, extent.latestClock), extent.end);
    if (unwritten.size() >= pieceBytes) {
      flush();
    }
  }

  /** Writes out all rows, and names the pieces that hold those from the floor on. */
  void save(Floor floor, Out checkpoint) {
    flush();
    firstNeeded = first + extents.stream().takeWhile(floor::isAbove).count();
    checkpoint.natural(firstNeeded).natural(end());
  }

  /**
   * The checkpoint has been written, so no restart can need the pieces before its first.
   *
   * <p>A scan reads every piece that was deleted singly, until the store has compacted it away, but
   * leaps over a deleted range. So each whole group of pieces is deleted as a range, even if some
   * of them have gone already.
   */
  void trim() {
    var batch = new Batch();
    long rangeEnd = firstNeeded - firstNeeded % PIECES_PER_RANGE;
    if (rangeEnd > first) {
      batch.deleteRange(keyOf(first - first % PIECES_PER_RANGE), keyOf(rangeEnd));
    }
    for (; first < firstNeeded; first++) {
      if (first >= rangeEnd) {
        batch.delete(keyOf(first));
      }
      extents.remove();
      bytes -= sizes.remove();
    }
    if (!batch.edits().isEmpty()) {
      disk.write(batch);
    }
  }

  /**
   * Reads the pieces that a checkpoint names, and deletes any others.
   *
   * @param load takes the rows of a piece, and returns their extent
   */
  void restore(In checkpoint, Function<byte[], Extent> load) {
    first = checkpoint.natural();
    firstNeeded = first;
    long end = checkpoint.natural();
    for (long piece = first; piece < end; piece++) {
      byte[] rows = disk.get(keyOf(piece));
      if (rows == null) {
        throw new In.Malformed("an arrangement lacks a piece");
      }
      add(load.apply(Squeeze.unpackStored(rows)), rows.length);
    }
    deleteIfAny(disk, keyOf(0), keyOf(first));
    deleteIfAny(disk, keyOf(end), keyOf(Long.MAX_VALUE));
  }

  /** No checkpoint names it any more. */
  void erase() {
    firstNeeded = end();
    trim();
  }

  /** A deleted range slows later reads down, so none is deleted needlessly. */
  static void deleteIfAny(Disk disk, byte[] from, byte[] to) {
    if (!disk.scan(from, to, 1, 1).isEmpty()) {
      disk.write(new Batch().deleteRange(from, to));
    }
  }

  private void add(Extent extent, int size) {
    extents.add(extent);
    sizes.add(size);
    bytes += size;
  }

  private long end() {
    return first + extents.size();
  }

  private void flush() {
    if (unwritten.size() > 0) {
      byte[] piece = Squeeze.packToStore(unwritten.toBytes());
      disk.write(new Batch().put(keyOf(end()), piece));
      add(unwrittenExtent, piece.length);
      unwritten.clear();
      unwrittenExtent = NO_ROWS;
    }
  }

  private byte[] keyOf(long piece) {
    return new Out().raw(prefix).fixed(piece).toBytes();
  }
}
