package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * Which revision of the schema the log has brought, and where. It outlasts a restart, so that an
 * owner need not write the same news again. Its answer may be too low, but never too high.
 */
record LastSchemaNews(Disk disk) {
  private static final byte[] KEY = Space.LOG.key().octet(12).toBytes();

  void add(int revision, long position, Batch batch) {
    batch.put(KEY, new Out().natural(position).natural(revision).toBytes());
  }

  /** Must come before the entries from this position on are given up. */
  void dropFrom(long position) {
    if (disk.get(KEY) instanceof byte[] saved && new In(saved).natural() >= position) {
      disk.write(new Batch().delete(KEY));
    }
  }

  int revision() {
    if (!(disk.get(KEY) instanceof byte[] saved)) {
      return 0;
    }
    var in = new In(saved);
    var _ = in.natural();
    return in.index();
  }
}
