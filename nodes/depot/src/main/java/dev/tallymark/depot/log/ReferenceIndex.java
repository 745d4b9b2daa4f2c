package dev.tallymark.depot.log;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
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
  /**
   * A change as it is stored.
   *
   * @param earlier how many changes its stream had before its call
   */
  public record Indexed(long earlier, byte[] row) {
    static Indexed of(byte[] value) {
      var in = new In(value);
      return new Indexed(in.signed(), in.rest());
    }
  }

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
    return Optional.ofNullable(disk.get(rowKey(stream, key, clock))).map(it -> Indexed.of(it).row);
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
      latest = OptionalLong.of(streams.clock(stream, Indexed.of(page.getLast().value()).row));
    }
    return latest;
  }

  /**
   * Whether a change of this one's key has the same value in its {@linkplain ReferenceRow#request
   * column}.
   */
  public boolean hasRequest(int stream, ReferenceRow row) {
    return disk.get(requestKey(stream, row)) != null
        || find(stream, row.key(), Reference.BEGINNING)
            .filter(first -> streams.referenceRows(stream).apply(first).request() == row.request())
            .isPresent();
  }

  /**
   * False only if it has no change of any of these rows' keys. One search tells so for each part of
   * a sorted first snapshot.
   */
  public boolean mayHaveAnyKeyOf(int stream, List<ReferenceRow> rows) {
    byte[] least = null;
    byte[] greatest = null;
    for (ReferenceRow row : rows) {
      byte[] key = new Out(Long.BYTES).bytes(row.key()).toBytes();
      least = least == null || Arrays.compareUnsigned(key, least) < 0 ? key : least;
      greatest = greatest == null || Arrays.compareUnsigned(key, greatest) > 0 ? key : greatest;
    }
    return least != null
        && greatest != null
        && !disk.scan(
                IndexKeys.REFERENCE_ROWS.key(stream).raw(least).toBytes(),
                Space.after(IndexKeys.REFERENCE_ROWS.key(stream).raw(greatest).toBytes()),
                1,
                1)
            .isEmpty();
  }

  /**
   * Some changes, by key and then by time.
   *
   * @param after the last change of the page before
   */
  public List<Indexed> page(int stream, Optional<ReferenceRow> after) {
    byte[] all = IndexKeys.REFERENCE_ROWS.key(stream).toBytes();
    byte[] from = after.map(last -> rowKey(stream, last.key(), last.clock() + 1)).orElse(all);
    return disk.scan(from, Space.after(all), PAGE_ITEMS, PAGE_BYTES).stream()
        .map(item -> Indexed.of(item.value()))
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

  /** The first clock from a time on of a change that may have ended a row, and is not purged. */
  public OptionalLong firstUnpurged(int stream, long from) {
    byte[] end = Space.after(IndexKeys.REFERENCE_CHANGES.key(stream).toBytes());
    return disk.scan(changePrefix(stream, from).toBytes(), end, 1, Integer.MAX_VALUE).stream()
        .mapToLong(this::clockOf)
        .findFirst();
  }

  /** {@code earlier} is how many changes the stream had before these. */
  void add(int stream, List<byte[]> rows, long earlier, Batch batch) {
    forEachItem(stream, rows, earlier, Time.NEVER, batch::put);
  }

  /** For a copy of the log that began after these rows first came. */
  void addKept(int stream, List<byte[]> rows, long entry, Base base, Batch batch) {
    // No call's rows have a number below zero.
    forEachItem(stream, rows, -1 - entry, base.forgotten(stream), batch::put);
  }

  void remove(int stream, List<byte[]> rows, long earlier, Batch batch) {
    forEachItem(stream, rows, earlier, Time.NEVER, (key, _) -> batch.delete(key));
  }

  /**
   * Deletes a page of what the log has purged. A key's rows go in one write with the deletion that
   * ended them, so no row that was ended ever seems to hold.
   */
  void sweepSome(Base base) {
    for (int stream = 0;
        base.wholeFrom() > base.prefix().position() && stream < streams.count();
        stream++) {
      long through = base.forgotten(stream);
      List<Disk.Item> due =
          streams.isReference(stream) ? unpurged(stream, through, PAGE_ITEMS) : List.of();
      if (!due.isEmpty()) {
        var batch = new Batch();
        var swept = new HashSet<ByteBuffer>();
        for (Disk.Item change : due) {
          batch.delete(change.key());
          if (swept.add(ByteBuffer.wrap(change.value()))) {
            sweep(stream, change.value(), through, batch);
          }
        }
        byte[] counts = IndexKeys.REFERENCE_COUNTS.key(stream).toBytes();
        boolean isLast = unpurged(stream, through, due.size() + 1).size() == due.size();
        disk.eraseDeleted();
        disk.write(
            isLast
                ? batch.deleteRange(counts, Space.after(countPrefix(stream, through).toBytes()))
                : batch);
        return;
      }
    }
  }

  private void sweep(int stream, byte[] key, long through, Batch batch) {
    Function<byte[], ReferenceRow> reader = streams.referenceRows(stream);
    byte[] end = rowKey(stream, key, through + 1);
    ReferenceRow last = null;
    for (List<Disk.Item> page;
        !(page =
                disk.scan(
                    rowKey(stream, key, last == null ? Time.NEVER : last.clock() + 1),
                    end,
                    PAGE_ITEMS,
                    PAGE_BYTES))
            .isEmpty(); ) {
      for (Disk.Item item : page) {
        if (last != null) {
          delete(stream, last, batch);
        }
        last = reader.apply(Indexed.of(item.value()).row);
      }
    }
    if (last != null && last.isDeletion()) {
      delete(stream, last, batch);
    }
  }

  private static void delete(int stream, ReferenceRow row, Batch batch) {
    batch.delete(rowKey(stream, row.key(), row.clock())).delete(requestKey(stream, row));
  }

  private List<Disk.Item> unpurged(int stream, long through, int most) {
    return disk.scan(
        IndexKeys.REFERENCE_CHANGES.key(stream).toBytes(),
        Space.after(changePrefix(stream, through).toBytes()),
        most,
        Integer.MAX_VALUE);
  }

  private long clockOf(Disk.Item change) {
    var in = new In(change.key());
    var _ = in.skip(IndexKeys.REFERENCE_CHANGES.key(0).size());
    return in.fixed() ^ Long.MIN_VALUE;
  }

  /** Of the changes up to {@code purged}, it needs only the rows. */
  private void forEachItem(
      int stream, List<byte[]> rows, long earlier, long purged, BiConsumer<byte[], byte[]> item) {
    Function<byte[], ReferenceRow> reader = streams.referenceRows(stream);
    var counts = new TreeMap<Long, Long>();
    for (byte[] stored : rows) {
      ReferenceRow row = reader.apply(stored);
      byte[] key = row.key();
      item.accept(
          rowKey(stream, key, row.clock()), new Out().signed(earlier).raw(stored).toBytes());
      // The mark of a first snapshot's row is found in the row.
      if (row.request() != 0 && row.clock() != Reference.BEGINNING) {
        item.accept(requestKey(stream, row), new byte[0]);
      }
      if (row.clock() > purged) {
        counts.merge(row.clock(), 1L, Long::sum);
        if (row.clock() > Reference.BEGINNING || row.isDeletion()) {
          item.accept(changePrefix(stream, row.clock()).raw(key).toBytes(), key);
        }
      }
    }
    counts.forEach(
        (clock, count) ->
            item.accept(
                countPrefix(stream, clock).fixed(earlier).toBytes(),
                new Out().natural(count).toBytes()));
  }

  private static Out changePrefix(int stream, long clock) {
    return IndexKeys.REFERENCE_CHANGES.key(stream).fixed(clock ^ Long.MIN_VALUE);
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
