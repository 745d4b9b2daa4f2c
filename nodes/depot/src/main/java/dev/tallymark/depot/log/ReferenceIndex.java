package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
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
   * @param earlier how many facts its stream had before its entry. An open change comes after all.
   */
  public record Indexed(long earlier, byte[] row) {
    private static final long OPEN = Long.MAX_VALUE;

    public boolean isOpen() {
      return earlier == OPEN;
    }

    static Indexed of(byte[] value) {
      var in = new In(value);
      return new Indexed(in.signed(), in.rest());
    }
  }

  private static final int PAGE_ITEMS = 4_096;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int FEW_ITEMS = 4;

  private final Disk disk;
  private final Streams streams;
  private final OpenRows open;
  private final ChangeReceipts receipts;

  ReferenceIndex(Disk disk, Streams streams) {
    this.disk = disk;
    this.streams = streams;
    open = new OpenRows(disk);
    receipts = new ChangeReceipts(disk);
  }

  /** The change of a key with exactly this clock. */
  public Optional<byte[]> find(int stream, byte[] key, long clock) {
    return Optional.ofNullable(disk.get(rowKey(stream, key, clock))).map(it -> Indexed.of(it).row);
  }

  public OpenRows open() {
    return open;
  }

  public ChangeReceipts receipts() {
    return receipts;
  }

  /** A key's changes from one time through another. */
  public Iterator<Indexed> ofKey(int stream, byte[] key, long from, long through) {
    return changes(rowKey(stream, key, from), PagedScan.following(rowKey(stream, key, through)));
  }

  /**
   * A key's last change up to a time. The disk reads only forwards, so it halves a long history.
   */
  public Optional<Indexed> lastOf(int stream, byte[] key, long through) {
    Optional<Indexed> last = Optional.empty();
    long high = Math.min(through, -Reference.BEGINNING);
    long low = Reference.BEGINNING;
    for (long from = low; low <= high; from = low + (high - low) / 2) {
      List<Disk.Item> some =
          disk.scan(
              rowKey(stream, key, from),
              rowKey(stream, key, high + 1),
              FEW_ITEMS,
              Integer.MAX_VALUE);
      if (some.isEmpty()) {
        high = from - 1;
        continue;
      }
      last = Optional.of(Indexed.of(some.getLast().value()));
      low = some.size() < FEW_ITEMS ? high + 1 : streams.clock(stream, last.get().row) + 1;
    }
    return last;
  }

  /** The changes of all later keys, by key and then by time. */
  public Iterator<Indexed> afterKey(int stream, Optional<byte[]> key) {
    byte[] all = IndexKeys.REFERENCE_ROWS.key(stream).toBytes();
    return changes(
        key.map(last -> PagedScan.following(rowKey(stream, last, Time.FOR_EVER))).orElse(all),
        Space.after(all));
  }

  private Iterator<Indexed> changes(byte[] from, byte[] to) {
    return new PagedScan<>(disk, from, to, item -> Indexed.of(item.value()));
  }

  /** The order in which it has the keys. */
  public static int compareKeys(byte[] one, byte[] other) {
    return one.length == other.length
        ? Arrays.compareUnsigned(one, other)
        : Arrays.compareUnsigned(
            new Out().natural(one.length).toBytes(), new Out().natural(other.length).toBytes());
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

  boolean hasMarks(int stream) {
    byte[] all = IndexKeys.REFERENCE_REQUESTS.key(stream).toBytes();
    return !disk.scan(all, Space.after(all), 1, 1).isEmpty();
  }

  /** That of a first snapshot's row is only in the row. */
  boolean hasMark(int stream, byte[] key, long mark) {
    return disk.get(requestKey(stream, key, mark)) != null
        || find(stream, key, Reference.BEGINNING)
            .filter(first -> streams.referenceRows(stream).apply(first).request() == mark)
            .isPresent();
  }

  /** {@code earlier} is how many changes the stream had before these. */
  void add(int stream, List<byte[]> rows, long earlier, Batch batch) {
    forEachItem(stream, rows, earlier, Time.NEVER, batch::put);
    rows.stream()
        .map(streams.referenceRows(stream))
        .forEach(row -> batch.delete(OpenRows.key(stream, row.clock(), row.key())));
  }

  /** Returns the latest clock of the entry's rows. */
  long add(Entry.OpenChanges changes, Batch batch) {
    int stream = changes.stream();
    withdraw(stream, changes.withdrawn(), batch);
    addOpen(stream, changes.rows(), batch);
    changes.receipts().forEach(receipt -> receipts.add(stream, receipt, batch));
    LongSummaryStatistics clocks =
        changes.rows().stream().mapToLong(row -> streams.clock(stream, row)).summaryStatistics();
    if (!changes.withdrawn().isEmpty()) {
      // The log still has the rows, so a purge must come even if nothing else has ended one.
      ReferenceRow gone = streams.referenceRows(stream).apply(changes.withdrawn().getFirst());
      long clock = Math.min(gone.clock(), clocks.getMin());
      batch.put(changePrefix(stream, clock).raw(gone.key()).toBytes(), gone.key());
    }
    return Math.max(Time.NEVER, clocks.getMax());
  }

  void remove(Entry.OpenChanges changes, Batch batch) {
    if (!changes.isCarried()) {
      withdraw(changes.stream(), changes.rows(), batch);
      addOpen(changes.stream(), changes.withdrawn(), batch);
      changes.receipts().forEach(receipt -> receipts.remove(changes.stream(), receipt, batch));
    }
  }

  void addOpen(int stream, List<byte[]> rows, Batch batch) {
    Function<byte[], ReferenceRow> reader = streams.referenceRows(stream);
    for (byte[] stored : rows) {
      ReferenceRow row = reader.apply(stored);
      byte[] key = row.key();
      batch.put(
          rowKey(stream, key, row.clock()), new Out().signed(Indexed.OPEN).raw(stored).toBytes());
      batch.put(OpenRows.key(stream, row.clock(), key), stored);
    }
  }

  private void withdraw(int stream, List<byte[]> rows, Batch batch) {
    rows.stream()
        .map(streams.referenceRows(stream))
        .forEach(
            row ->
                batch
                    .delete(rowKey(stream, row.key(), row.clock()))
                    .delete(OpenRows.key(stream, row.clock(), row.key())));
  }

  /** For a copy of the log that began after these rows first came. */
  void addKept(int stream, List<byte[]> rows, long entry, Base base, Batch batch) {
    // No call's rows have a number below zero.
    forEachItem(stream, rows, -1 - entry, base.forgotten(stream), batch::put);
  }

  void remove(int stream, List<byte[]> rows, long earlier, Batch batch) {
    forEachItem(stream, rows, earlier, Time.NEVER, (key, _) -> batch.delete(key));
    rows.stream().map(streams.referenceRows(stream)).forEach(row -> delete(stream, row, batch));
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
      if (streams.isReference(stream)) {
        receipts.sweepSome(stream, through);
      }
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
        disk.eraseDeleted(Erasure.ALL);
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
    batch
        .delete(rowKey(stream, row.key(), row.clock()))
        .delete(requestKey(stream, row.key(), row.request()));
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

  /** An index of formats 10 or earlier has such an item for each stamped row. It names the key. */
  private static byte[] requestKey(int stream, byte[] key, long mark) {
    return IndexKeys.REFERENCE_REQUESTS.key(stream).bytes(key).fixed(mark).toBytes();
  }

  private static Out countPrefix(int stream, long clock) {
    return IndexKeys.REFERENCE_COUNTS.key(stream).fixed(clock ^ Long.MIN_VALUE);
  }
}
