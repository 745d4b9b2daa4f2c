package dev.tallymark.depot.log;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * The office's changes that no reader has been given yet, by time, and how far each reference is
 * frozen. It is a part of the {@link ReferenceIndex}.
 */
public final class OpenRows {
  private static final int PAGE_ITEMS = 8_192;
  private static final int PAGE_BYTES = 1 << 20;

  private final Disk disk;

  OpenRows(Disk disk) {
    this.disk = disk;
  }

  /** The time of the reference's last {@link dev.tallymark.depot.Entry.Freeze}. */
  public long frozenThrough(int stream) {
    byte[] time = disk.get(IndexKeys.REFERENCE_FROZEN.key(stream).toBytes());
    return time == null ? Time.NEVER : new In(time).signed();
  }

  /** Whether one has a clock after one time, and no later than another. */
  public boolean hasAny(int stream, long after, long through) {
    return !disk.scan(after(stream, after), after(stream, through), 1, 1).isEmpty();
  }

  /** The earliest clock of one, or for ever. */
  public long firstClock(int stream) {
    int start = IndexKeys.REFERENCE_OPEN.key(stream).size();
    return disk
        .scan(prefix(stream, Time.NEVER).toBytes(), after(stream, Time.FOR_EVER), 1, 1)
        .stream()
        .mapToLong(item -> ByteBuffer.wrap(item.key()).getLong(start) ^ Long.MIN_VALUE)
        .findFirst()
        .orElse(Time.FOR_EVER);
  }

  /** The same of those that follow a row. */
  public boolean hasAnyAfter(int stream, ReferenceRow row, long through) {
    return !disk.scan(after(stream, row), after(stream, through), 1, 1).isEmpty();
  }

  /**
   * The first of those, by time and then by key.
   *
   * @param last of the page before. The store need then not pass over all that has been deleted.
   */
  public List<byte[]> page(int stream, long after, Optional<ReferenceRow> last, long through) {
    byte[] from =
        last.filter(row -> row.clock() > after)
            .map(row -> after(stream, row))
            .orElseGet(() -> after(stream, after));
    return disk.scan(from, after(stream, through), PAGE_ITEMS, PAGE_BYTES).stream()
        .map(Disk.Item::value)
        .toList();
  }

  static void freeze(int stream, long through, Batch batch) {
    batch.put(
        IndexKeys.REFERENCE_FROZEN.key(stream).toBytes(), new Out().signed(through).toBytes());
  }

  static byte[] key(int stream, long clock, byte[] key) {
    return prefix(stream, clock).raw(key).toBytes();
  }

  private static byte[] after(int stream, long clock) {
    return Space.after(prefix(stream, clock).toBytes());
  }

  private static byte[] after(int stream, ReferenceRow row) {
    return PagedScan.following(key(stream, row.clock(), row.key()));
  }

  private static Out prefix(int stream, long clock) {
    return IndexKeys.REFERENCE_OPEN.key(stream).fixed(clock ^ Long.MIN_VALUE);
  }
}
