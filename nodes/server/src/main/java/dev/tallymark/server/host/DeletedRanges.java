package dev.tallymark.server.host;

import dev.tallymark.node.Space;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Ranges that a depot or a twin has deleted. RocksDB frees them only when later writes push it to,
 * and a quiet depot would hold on to its expired facts for days.
 */
final class DeletedRanges {
  /** Ranges whose keys share this many first bytes are of one kind, and are taken together. */
  private static final int KIND_BYTES = 4;

  /** A twin's keys name its shard and then one of its arrangements, between which rows are kept. */
  private static final int TWIN_KIND_BYTES = 2 * (1 + Long.BYTES);

  /** Beyond so many kinds, those that are not worth clearing are forgotten. */
  private static final int MOST_KINDS = 256;

  private static final long MIN_BYTES = 64 << 10;

  /** Less than this part of the store is not worth rewriting a file for. */
  private static final int LEAST_PART = 64;

  private record Deleted(byte[] from, byte[] to) {
    Deleted and(Deleted other) {
      return new Deleted(
          Arrays.compareUnsigned(from, other.from) < 0 ? from : other.from,
          Arrays.compareUnsigned(to, other.to) > 0 ? to : other.to);
    }
  }

  private final ConcurrentSkipListMap<byte[], Deleted> ranges =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private volatile boolean grown;

  void add(byte[] from, byte[] to) {
    if (from.length == 0) {
      return;
    }
    boolean ofTwin = Space.SHARD.has(from);
    if (ofTwin || from[0] == Space.LOG.ordinal() || from[0] == Space.FACTS.ordinal()) {
      byte[] kind = Arrays.copyOf(from, ofTwin ? TWIN_KIND_BYTES : KIND_BYTES);
      ranges.merge(kind, new Deleted(from, to), Deleted::and);
      grown = true;
    }
  }

  /**
   * May run beside the writes. While there are many of those the index is left to RocksDB, since it
   * is packed all the time.
   */
  void clear(RocksDB db, LongSupplier storeBytes, boolean busy) throws RocksDBException {
    if (!grown) {
      return;
    }
    grown = false;
    long worthwhile = Math.max(MIN_BYTES, storeBytes.getAsLong() / LEAST_PART);
    for (var kind : ranges.entrySet()) {
      Deleted range = kind.getValue();
      if (busy && range.from[0] == Space.FACTS.ordinal()) {
        grown = true;
      } else if (bytesIn(db, range.from, range.to) >= worthwhile) {
        ranges.remove(kind.getKey(), range);
        try (var options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
          db.compactRange(db.getDefaultColumnFamily(), range.from, range.to, options);
        }
      } else if (ranges.size() > MOST_KINDS) {
        ranges.remove(kind.getKey(), range);
      }
    }
  }

  private static long bytesIn(RocksDB db, byte[] from, byte[] to) {
    try (var start = new Slice(from);
        var end = new Slice(to)) {
      return db.getApproximateSizes(
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }
}
