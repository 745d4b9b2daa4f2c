package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** Keeps the schema that a log has brought, so that the log can be read after a restart. */
final class SchemaRecord {
  static final byte[] KEY = Space.LOG.key().octet(9).toBytes();

  private final KnownSchema known;

  // The last news that this process has put in the log.
  private int revision;
  private long position;

  SchemaRecord(Disk disk, KnownSchema known) {
    this.known = known;
    if (disk.get(KEY) instanceof byte[] saved) {
      known.learnFromLog(SchemaChanges.read(new In(saved)));
    }
  }

  /** The batch writes the news, which is at this position of the log. */
  void add(SchemaChanges news, long at, Batch batch) {
    revision = news.revision();
    position = at;
    keep(news, batch);
  }

  /** For facts that are in the store, whether or not its log has the news. */
  void keep(SchemaChanges news, Batch batch) {
    known.learnFromLog(news);
    if (news.revision() > 0) {
      var out = new Out();
      known.changes().write(out);
      batch.put(KEY, out.toBytes());
    }
  }

  /** The news stays true, but the log no longer has it. */
  void truncate(long length) {
    revision = revisionBefore(length);
  }

  /** It may be too low. */
  int revisionBefore(long length) {
    return position < length ? revision : 0;
  }
}
