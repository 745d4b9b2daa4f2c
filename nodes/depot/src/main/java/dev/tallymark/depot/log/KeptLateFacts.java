package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * The late facts that were kept in a companion stream, so that their retries are not kept again.
 * Late facts are few, so each has a key of its own: the stream and the clock that it came with, and
 * 80 bits of a hash. The value is when it was recorded.
 */
final class KeptLateFacts {
  private static final int PAGE_ITEMS = 4_096;

  private final Disk disk;
  private final Streams streams;
  private final LongSupplier seed;

  KeptLateFacts(Disk disk, Streams streams, LongSupplier seed) {
    this.disk = disk;
    this.streams = streams;
    this.seed = seed;
  }

  boolean contains(int stream, byte[] row) {
    return disk.get(key(stream, row)) != null;
  }

  /** Empty if it was not kept, or was kept by a store of format 5 or earlier. */
  OptionalLong recorded(int stream, byte[] row) {
    return disk.get(key(stream, row)) instanceof byte[] value && value.length > 0
        ? OptionalLong.of(new In(value).signed())
        : OptionalLong.empty();
  }

  /** Takes the facts of any stream, and notes those of a companion. */
  void add(int stream, FactBatch rows, Batch batch) {
    if (Streams.isCompanion(stream)) {
      for (byte[] row : rows) {
        byte[] recorded = new Out().signed(streams.clock(stream, row)).toBytes();
        batch.put(key(stream - 1, streams.unstamped(stream, row)), recorded);
      }
    }
  }

  void remove(int stream, FactBatch rows, Batch batch) {
    if (Streams.isCompanion(stream)) {
      rows.forEach(row -> batch.delete(key(stream - 1, streams.unstamped(stream, row))));
    }
  }

  /** A late fact expires by the time at which it was recorded, which may be long after its own. */
  void dropThrough(int stream, long time, long recordedThrough, Batch batch) {
    byte[] from = prefix(stream, Long.MIN_VALUE).toBytes();
    byte[] end = Space.after(prefix(stream, time).toBytes());
    List<Disk.Item> page = disk.scan(from, end, PAGE_ITEMS, Integer.MAX_VALUE);
    while (!page.isEmpty()) {
      for (Disk.Item item : page) {
        if (item.value().length == 0 || new In(item.value()).signed() <= recordedThrough) {
          batch.delete(item.key());
        }
      }
      page = disk.scan(justAfter(page.getLast()), end, PAGE_ITEMS, Integer.MAX_VALUE);
    }
  }

  private static byte[] justAfter(Disk.Item item) {
    return Arrays.copyOf(item.key(), item.key().length + 1);
  }

  private byte[] key(int stream, byte[] row) {
    Hasher.Hash hash = new Hasher().hash(seed.getAsLong(), row);
    return prefix(stream, streams.clock(stream, row))
        .fixed(hash.first())
        .octet((int) (hash.second() >>> Byte.SIZE))
        .octet((int) hash.second())
        .toBytes();
  }

  private static Out prefix(int stream, long time) {
    return IndexKeys.KEPT_LATE.key(stream).fixed(time ^ Long.MIN_VALUE);
  }
}
