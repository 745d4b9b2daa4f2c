package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** The position after the log's last entry of the sources' state, or 0. */
final class SourcesEnd {
  private static final byte[] KEY = Space.LOG.key().octet(21).toBytes();

  private long position;

  SourcesEnd(Disk disk) {
    byte[] stored = disk.get(KEY);
    position = stored == null ? 0 : new In(stored).natural();
  }

  long get() {
    return position;
  }

  void set(long end, Batch batch) {
    if (end != position) {
      position = end;
      batch.put(KEY, new Out().natural(end).toBytes());
    }
  }
}
