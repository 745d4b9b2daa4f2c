package dev.tallymark.depot.log;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * The rows of a snapshot that is being sent, in the order of the {@link ReferenceIndex}. They are
 * on the owner's disk alone, and in no log, since most of them change nothing.
 */
public final class StagedRows {
  /** {@code number} is the row's place in the snapshot. */
  public record Staged(byte[] key, long number, byte[] row) {}

  private final Disk disk;
  private final byte[] prefix;

  /** {@code name} is that of no other snapshot. */
  public StagedRows(Disk disk, long name) {
    this.disk = disk;
    prefix = IndexKeys.REFERENCE_STAGED.key().fixed(name).toBytes();
  }

  /** For a node that starts, or whose session has ended. */
  public static void dropAll(Disk disk) {
    drop(disk, IndexKeys.REFERENCE_STAGED.key().toBytes());
  }

  public void drop() {
    drop(disk, prefix);
  }

  private static void drop(Disk disk, byte[] prefix) {
    if (!disk.scan(prefix, Space.after(prefix), 1, 1).isEmpty()) {
      disk.write(new Batch().deletePrefix(prefix));
    }
  }

  /** To add them twice does no harm. */
  public void add(long firstNumber, List<ReferenceRow> rows) {
    var batch = new Batch();
    long number = firstNumber;
    for (ReferenceRow row : rows) {
      batch.put(ofKey(row.key()).fixed(number++).toBytes(), row.encode());
    }
    disk.write(batch);
  }

  /** By key, and then by number. */
  public Iterator<Staged> afterKey(Optional<byte[]> key) {
    byte[] from = key.map(last -> Space.after(ofKey(last).toBytes())).orElse(prefix);
    return new PagedScan<>(
        disk,
        from,
        Space.after(prefix),
        item -> {
          var in = new In(item.key());
          var _ = in.skip(prefix.length);
          return new Staged(in.bytes(), in.fixed(), item.value());
        });
  }

  private Out ofKey(byte[] key) {
    return new Out(prefix.length + key.length + 2 * Long.BYTES).raw(prefix).bytes(key);
  }
}
