package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;

/**
 * Where the filters of the log's segments are stored: each under the position at which it ends.
 * Readers write them, and the log deletes them with their entries.
 */
public final class SegmentKeys {
  private SegmentKeys() {}

  public static byte[] endingAt(long position) {
    return IndexKeys.SEGMENT_FILTER.key().fixed(position).toBytes();
  }

  public static byte[] afterAll() {
    return Space.after(IndexKeys.SEGMENT_FILTER.key().toBytes());
  }

  /** Drops the filters that have no entry from this position on. */
  static void dropBefore(long position, Batch batch) {
    batch.deleteRange(endingAt(0), endingAt(position + 1));
  }

  /** Drops the filters that have any entry from this position on. */
  static void dropFrom(long position, Batch batch) {
    batch.deleteRange(endingAt(position + 1), afterAll());
  }
}
