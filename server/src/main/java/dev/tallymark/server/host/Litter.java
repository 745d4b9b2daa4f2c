package dev.tallymark.server.host;

import dev.tallymark.node.Space;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Ranges that a depot has deleted. RocksDB frees them only when later writes push it to, and a
 * quiet depot would hold on to its expired facts for days.
 */
final class Litter {
  private static final int MAX_RANGES = 256;
  private static final long MIN_BYTES = 64 << 10;

  private final ConcurrentSkipListMap<byte[], byte[]> ranges =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  void add(byte[] from, byte[] to) {
    boolean ofFacts = from[0] == Space.LOG.ordinal() || from[0] == Space.FACTS.ordinal();
    if (ofFacts && ranges.size() < MAX_RANGES) {
      ranges.put(from, to);
    }
  }

  /** May run beside the writes. */
  void clear(RocksDB db) throws RocksDBException {
    for (var range = ranges.pollFirstEntry(); range != null; range = ranges.pollFirstEntry()) {
      if (bytesIn(db, range.getKey(), range.getValue()) >= MIN_BYTES) {
        try (var options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
          db.compactRange(db.getDefaultColumnFamily(), range.getKey(), range.getValue(), options);
        }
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
