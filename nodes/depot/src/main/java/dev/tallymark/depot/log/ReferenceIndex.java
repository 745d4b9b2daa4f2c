package dev.tallymark.depot.log;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The office's rows by key and time. It takes the place of the pages of {@link FactIndex}, which
 * cannot find a key, and would have a whole snapshot under one clock. It changes in the same write
 * as the log.
 */
public final class ReferenceIndex {
  private static final int PAGE_ITEMS = 4_096;
  private static final int PAGE_BYTES = 1 << 20;

  private final Disk disk;
  private final Streams streams;

  ReferenceIndex(Disk disk, Streams streams) {
    this.disk = disk;
    this.streams = streams;
  }

  /** The change of a key with exactly this clock. */
  public Optional<byte[]> find(int stream, byte[] key, long clock) {
    return Optional.ofNullable(disk.get(rowKey(stream, key, clock)));
  }

  /** The clock of a key's latest change, if that is no earlier than a time. */
  public OptionalLong latestFrom(int stream, byte[] key, long from) {
    byte[] end = rowKey(stream, key, Time.FOR_EVER);
    OptionalLong latest = OptionalLong.empty();
    for (List<Disk.Item> page;
        !(page =
                disk.scan(
                    rowKey(stream, key, latest.orElse(from - 1) + 1), end, PAGE_ITEMS, PAGE_BYTES))
            .isEmpty(); ) {
      latest = OptionalLong.of(streams.clock(stream, page.getLast().value()));
    }
    return latest;
  }

  /**
   * Whether a change of this one's key has the same value in its {@linkplain ReferenceRow#request
   * column}.
   */
  public boolean hasRequest(int stream, ReferenceRow row) {
    return disk.get(requestKey(stream, row)) != null;
  }

  /**
   * Some changes, by key and then by time.
   *
   * @param after the last change of the page before
   */
  public List<byte[]> page(int stream, Optional<ReferenceRow> after) {
    byte[] all = IndexKeys.REFERENCE_ROWS.key(stream).toBytes();
    byte[] from = after.map(last -> rowKey(stream, last.key(), last.clock() + 1)).orElse(all);
    return disk.scan(from, Space.after(all), PAGE_ITEMS, PAGE_BYTES).stream()
        .map(Disk.Item::value)
        .toList();
  }

  /** How many changes have a clock after one time, and no later than another. */
  long count(int stream, long after, long through) {
    byte[] from = Space.after(countPrefix(stream, after).toBytes());
    byte[] end = Space.after(countPrefix(stream, through).toBytes());
    long count = 0;
    for (List<Disk.Item> page; !(page = disk.scan(from, end, PAGE_ITEMS, PAGE_BYTES)).isEmpty(); ) {
      count += page.stream().mapToLong(item -> new In(item.value()).natural()).sum();
      from = new Out().raw(page.getLast().key()).octet(0).toBytes();
    }
    return count;
  }

  /** {@code earlier} is how many changes the stream had before these. */
  void add(int stream, List<byte[]> rows, long earlier, Batch batch) {
    forEachItem(stream, rows, earlier, batch::put);
  }

  void remove(int stream, List<byte[]> rows, long earlier, Batch batch) {
    forEachItem(stream, rows, earlier, (key, _) -> batch.delete(key));
  }

  private void forEachItem(
      int stream, List<byte[]> rows, long earlier, BiConsumer<byte[], byte[]> item) {
    Function<byte[], ReferenceRow> reader = streams.referenceRows(stream);
    var counts = new TreeMap<Long, Long>();
    for (byte[] stored : rows) {
      ReferenceRow row = reader.apply(stored);
      item.accept(rowKey(stream, row.key(), row.clock()), stored);
      if (row.request() != 0) {
        item.accept(requestKey(stream, row), new byte[0]);
      }
      counts.merge(row.clock(), 1L, Long::sum);
    }
    counts.forEach(
        (clock, count) ->
            item.accept(
                countPrefix(stream, clock).fixed(earlier).toBytes(),
                new Out().natural(count).toBytes()));
  }

  private static byte[] rowKey(int stream, byte[] key, long clock) {
    return IndexKeys.REFERENCE_ROWS.key(stream).bytes(key).fixed(clock ^ Long.MIN_VALUE).toBytes();
  }

  /** The row's key comes first, so a sorted snapshot reads and writes neighbours. */
  private static byte[] requestKey(int stream, ReferenceRow row) {
    return IndexKeys.REFERENCE_REQUESTS.key(stream).bytes(row.key()).fixed(row.request()).toBytes();
  }

  private static Out countPrefix(int stream, long clock) {
    return IndexKeys.REFERENCE_COUNTS.key(stream).fixed(clock ^ Long.MIN_VALUE);
  }
}
