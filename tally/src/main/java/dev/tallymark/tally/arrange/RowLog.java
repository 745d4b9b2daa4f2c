package dev.tallymark.tally.arrange;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToLongFunction;

/**
 * An arrangement's rows on disk, as numbered pieces that are written once and in order. A
 * checkpoint names the pieces that it relies on, so its cost does not grow with the window.
 */
final class RowLog {
  private final Disk disk;
  private final byte[] prefix;
  private final int pieceBytes;

  /** For each piece on the disk, from the first on, the latest clock among its rows. */
  private final Deque<Long> latestClocks = new ArrayDeque<>();

  private final Out unwritten = new Out();
  private long unwrittenLatest = Time.NEVER;
  private long first;

  /** The first piece that the checkpoint which was written last relies on. */
  private long firstNeeded;

  /** The log owns every key that starts with the prefix. */
  RowLog(Disk disk, byte[] prefix, int pieceBytes) {
    this.disk = disk;
    this.prefix = prefix;
    this.pieceBytes = pieceBytes;
  }

  void append(byte[] rows, long latestClock) {
    unwritten.raw(rows);
    unwrittenLatest = Math.max(unwrittenLatest, latestClock);
    if (unwritten.size() >= pieceBytes) {
      flush();
    }
  }

  /** Writes out all rows, and names the pieces that hold those from the floor on. */
  void save(long floor, Out checkpoint) {
    flush();
    firstNeeded = first + latestClocks.stream().takeWhile(latest -> latest < floor).count();
    checkpoint.natural(firstNeeded).natural(end());
  }

  /** The checkpoint has been written, so no restart can need the pieces before its first. */
  void trim() {
    var batch = new Batch();
    for (; first < firstNeeded; first++) {
      batch.delete(keyOf(first));
      latestClocks.remove();
    }
    if (!batch.edits().isEmpty()) {
      disk.write(batch);
    }
  }

  /**
   * Reads the pieces that a checkpoint names, and deletes any others.
   *
   * @param load takes the rows of a piece, and returns their latest clock
   */
  void restore(In checkpoint, ToLongFunction<byte[]> load) {
    first = checkpoint.natural();
    firstNeeded = first;
    long end = checkpoint.natural();
    for (long piece = first; piece < end; piece++) {
      byte[] rows = disk.get(keyOf(piece));
      if (rows == null) {
        throw new In.Malformed("an arrangement lacks a piece");
      }
      latestClocks.add(load.applyAsLong(rows));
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

  private long end() {
    return first + latestClocks.size();
  }

  private void flush() {
    if (unwritten.size() > 0) {
      disk.write(new Batch().put(keyOf(end()), unwritten.toBytes()));
      latestClocks.add(unwrittenLatest);
      unwritten.clear();
      unwrittenLatest = Time.NEVER;
    }
  }

  private byte[] keyOf(long piece) {
    return new Out().raw(prefix).fixed(piece).toBytes();
  }
}
