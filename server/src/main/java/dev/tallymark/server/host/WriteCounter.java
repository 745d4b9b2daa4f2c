package dev.tallymark.server.host;

import dev.tallymark.node.Disk.Failure;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Finds a store that lacks some writes but has later ones, which no checksum shows. RocksDB opens
 * such a store without a word if its manifest has lost its end: it forgets a table file, and
 * replays the write-ahead log on top of what is left.
 *
 * <p>Each write sets one key to its own number, and adds one to another. They agree only if no
 * earlier write is missing. A store that has merely lost its last writes passes, as it must.
 */
final class WriteCounter {
  /** RocksDB's own operator that adds little-endian numbers. */
  static final String MERGE_OPERATOR = "uint64add";

  private static final byte[] LAST = {-1, -1, 0};
  private static final byte[] COUNT = {-1, -1, 1};
  private static final byte[] ONE = encode(1);

  private final RocksDB db;
  private long last;

  WriteCounter(RocksDB db) {
    this.db = db;
  }

  /** Before the first write. Throws if writes are missing. */
  synchronized void check() throws RocksDBException {
    last = decode(db.get(LAST));
    long count = decode(db.get(COUNT));
    if (count != last) {
      throw new Failure(
          Failure.Kind.CORRUPT,
          "the store has only %d of its first %d writes".formatted(count, last));
    }
  }

  /** Writes go one at a time, so that they are numbered in the order of the write-ahead log. */
  synchronized void write(WriteOptions options, WriteBatch edits) throws RocksDBException {
    edits.put(LAST, encode(last + 1));
    edits.merge(COUNT, ONE);
    db.write(options, edits);
    last++;
  }

  private static byte[] encode(long number) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(number).array();
  }

  private static long decode(byte @Nullable [] bytes) {
    return bytes == null ? 0 : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }
}
