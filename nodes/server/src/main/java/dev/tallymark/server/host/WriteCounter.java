package dev.tallymark.server.host;

import dev.tallymark.node.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Finds a store that lacks some writes but has later ones, which no checksum shows. RocksDB opens
 * such a store without a word if its manifest has lost its end: it forgets a table file, and
 * replays the write-ahead log on top of what is left.
 *
 * <p>Each write adds a marker with its own number, and deletes that of the write before it. The
 * first also adds marker 0, which stays. So a missing write leaves a marker too many, or else takes
 * marker 0 with it. A store that has merely lost its last writes passes, as it must.
 */
final class WriteCounter {
  /** The markers lie between these two keys, above every {@code Space}. */
  static final byte[] FROM = {-1, -1, 2};

  static final byte[] TO = {-1, -1, 3};

  private final RocksDB db;
  private long last;

  /** The latest writes that no sync has taken, while a mark has room for all of those. */
  private List<byte[]> copies = new ArrayList<>();

  private long bytesOfCopies;

  /** What a sync has to make durable. It has no copies if they would be too large. */
  record Unsynced(long last, Optional<WriteCopies> copies) {}

  WriteCounter(RocksDB db) {
    this.db = db;
  }

  /** Before the first write. Throws if the stored markers show that writes are missing. */
  synchronized void resumeFrom(List<Disk.Item> markers) {
    List<Long> numbers =
        markers.stream().map(one -> ByteBuffer.wrap(one.key()).getLong(FROM.length)).toList();
    if (numbers.size() > 2 || (!numbers.isEmpty() && numbers.getFirst() != 0)) {
      throw new Disk.Failure(
          Disk.Failure.Kind.CORRUPT, "the store lacks writes before number " + numbers.getLast());
    }
    last = numbers.isEmpty() ? 0 : numbers.getLast();
  }

  /** The number of the last write. */
  synchronized long last() {
    return last;
  }

  /** Writes go one at a time, so that they are numbered in the order of the write-ahead log. */
  synchronized void write(WriteOptions options, WriteBatch edits) throws RocksDBException {
    edits.put(marker(last + 1), new byte[0]);
    if (last == 0) {
      edits.put(marker(0), new byte[0]);
    } else {
      // Unlike a plain deletion, this one vanishes with its marker when the memtable is flushed.
      edits.singleDelete(marker(last));
    }
    db.write(options, edits);
    last++;
    bytesOfCopies += WriteCopies.bytesFor(edits.getDataSize());
    if (fitInAMark()) {
      copies.add(edits.data());
    }
  }

  /** The writes since the last call. */
  synchronized Unsynced takeUnsynced() {
    var taken =
        new Unsynced(
            last,
            Optional.of(new WriteCopies(last + 1 - copies.size(), copies))
                .filter(_ -> fitInAMark() && !copies.isEmpty()));
    copies = new ArrayList<>();
    bytesOfCopies = 0;
    return taken;
  }

  private boolean fitInAMark() {
    return WriteCopies.HEADER_BYTES + bytesOfCopies <= SyncMark.SLOT_BYTES;
  }

  /** Makes the next write again, from a copy that has its markers. */
  synchronized void repeat(WriteOptions options, byte[] copy) throws RocksDBException {
    try (var edits = new WriteBatch(copy)) {
      db.write(options, edits);
      last++;
    }
  }

  /** The number of the write that a key marks, or 0 if it is no marker. */
  static long numberOf(byte[] key) {
    boolean marks =
        key.length == FROM.length + Long.BYTES
            && Arrays.equals(key, 0, FROM.length, FROM, 0, FROM.length);
    return marks ? ByteBuffer.wrap(key).getLong(FROM.length) : 0;
  }

  private static byte[] marker(long number) {
    return ByteBuffer.allocate(FROM.length + Long.BYTES).put(FROM).putLong(number).array();
  }
}
