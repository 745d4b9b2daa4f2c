package dev.tallymark.server.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The writes that one sync makes durable, as RocksDB's batches. {@code first} numbers the first.
 */
record WriteCopies(long first, List<byte[]> batches) {
  /** A checksum of the rest, the length of the whole, and the first number. */
  static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  static long bytesFor(long batchBytes) {
    return Integer.BYTES + batchBytes;
  }

  byte[] encode() {
    int length = HEADER_BYTES;
    for (byte[] batch : batches) {
      length += (int) bytesFor(batch.length);
    }
    ByteBuffer bytes = ByteBuffer.allocate(length).putInt(0).putInt(length).putLong(first);
    for (byte[] batch : batches) {
      bytes.putInt(batch.length).put(batch);
    }
    return bytes.putInt(0, checksum(bytes, length)).array();
  }

  /** Empty if the slot is unused, torn or damaged. */
  static Optional<WriteCopies> decode(ByteBuffer slot) {
    int length = slot.limit() < HEADER_BYTES ? 0 : slot.getInt(Integer.BYTES);
    if (length < HEADER_BYTES
        || length > slot.limit()
        || slot.getInt(0) != checksum(slot, length)) {
      return Optional.empty();
    }
    long first = slot.position(2 * Integer.BYTES).getLong();
    var batches = new ArrayList<byte[]>();
    while (slot.position() < length) {
      batches.add(new byte[slot.getInt()]);
      slot.get(batches.getLast());
    }
    return Optional.of(new WriteCopies(first, batches));
  }

  private static int checksum(ByteBuffer slot, int length) {
    var crc = new CRC32C();
    crc.update(slot.slice(Integer.BYTES, length - Integer.BYTES));
    return (int) crc.getValue();
  }
}
