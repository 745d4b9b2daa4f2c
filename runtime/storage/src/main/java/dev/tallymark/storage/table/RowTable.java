package dev.tallymark.storage.table;

import dev.tallymark.seal.In;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.key.ClockIndex;
import dev.tallymark.storage.key.KeyHash;
import dev.tallymark.storage.key.KeyIds;
import dev.tallymark.storage.key.KeyIndex;
import dev.tallymark.storage.row.ColumnKind;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Segments;
import dev.tallymark.storage.run.Runs;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Rows with a key and a clock, in write-once files behind a write buffer. The heap holds that
 * buffer and the files' directories, and two bytes for each of the newest keys.
 *
 * <p>Rows lie in order of arrival and never change, so a row is named by its position. Each links
 * back to the previous row of its key, and an index finds each key's last row.
 *
 * <p>Reading changes nothing, so any threads may read while the owner changes nothing. Every call
 * may throw {@link DamagedFile}, after which the table must be closed.
 */
public final class RowTable {
  /** How rows come. */
  public enum Arrival {
    /**
     * A message at a time, with time to spare. Waking other threads would cost more than it saves.
     */
    LIVE,
    /** As fast as they can be appended. */
    BULK
  }

  // The tags of a manifest's fields.
  private static final int SEED = 1;
  private static final int LIMITS = 2;
  private static final int LEAST_CLOCK = 3;
  private static final int GREATEST_CLOCK = 4;
  private static final int SEGMENTS = 5;
  private static final int KEY_RUNS = 6;
  private static final int CLOCK_RUNS = 7;
  private static final int INVERTIBLE_HASH = 8;

  private final TableLimits limits;
  private final long batchBytes;
  private final int keyColumn;
  private final int clockColumn;
  private final int linkColumn;
  private final Segments segments;
  private final KeyIndex keys;
  private final ClockIndex hotRows;
  private final Appender appender;
  private final List<Runs<?>> allRuns;
  private long leastClock = Long.MAX_VALUE;
  private long greatestClock = Long.MIN_VALUE;

  public RowTable(
      List<ColumnKind> columns,
      FileStore folder,
      Workers workers,
      KeyHash hash,
      TableLimits limits) {
    this.limits = limits;
    batchBytes = limits.batchBytes(workers.count());
    keyColumn = columns.indexOf(ColumnKind.KEY);
    clockColumn = columns.indexOf(ColumnKind.CLOCK);
    linkColumn = columns.size();
    List<ColumnKind> kinds = Stream.concat(columns.stream(), Stream.of(ColumnKind.LINK)).toList();
    segments = new Segments(kinds, folder, workers, hash.seed(), limits);
    keys = new KeyIndex(folder, workers, hash, limits);
    hotRows = new ClockIndex(folder, workers, limits);
    allRuns = List.of(keys.runs(), hotRows.runs(), segments.runs());
    appender = new Appender(this, segments, workers, limits);
  }

  /** The table as it was flushed, with the limits that it had. It reads next to nothing. */
  public static RowTable open(
      List<ColumnKind> columns, FileStore folder, Workers workers, Manifest manifest) {
    In saved = field(manifest, LIMITS);
    var limits = new TableLimits(saved.index(), saved.index());
    boolean isInvertible = manifest.state().get(INVERTIBLE_HASH, In::flag).orElse(false);
    var hash = new KeyHash(field(manifest, SEED).fixed(), isInvertible);
    var table = new RowTable(columns, folder, workers, hash, limits);
    table.leastClock = field(manifest, LEAST_CLOCK).signed();
    table.greatestClock = field(manifest, GREATEST_CLOCK).signed();
    table.segments.open(field(manifest, SEGMENTS));
    table.keys.open(field(manifest, KEY_RUNS), table.segments.head());
    table.hotRows.runs().read(field(manifest, CLOCK_RUNS));
    table.trimIndexes();
    return table;
  }

  private static In field(Manifest manifest, int tag) {
    return manifest
        .state()
        .get(tag, in -> in)
        .orElseThrow(() -> new In.Malformed("a manifest lacks its field " + tag));
  }

  /** Writes what is buffered. The manifest's files have yet to be synced. */
  public Manifest flush() {
    keys.flush(segments.head());
    hotRows.flush(segments.head());
    TaggedFields state =
        new TaggedFields()
            .put(SEED, keys.hash(), (hash, out) -> out.fixed(hash.seed()))
            .put(LIMITS, limits, (l, out) -> out.natural(l.segmentBits()).natural(l.hotKeyRows()))
            .put(LEAST_CLOCK, leastClock, (clock, out) -> out.signed(clock))
            .put(GREATEST_CLOCK, greatestClock, (clock, out) -> out.signed(clock))
            .put(SEGMENTS, segments, Segments::save)
            .put(KEY_RUNS, keys.runs(), Runs::write)
            .put(CLOCK_RUNS, hotRows.runs(), Runs::write)
            .put(INVERTIBLE_HASH, keys.hash(), (hash, out) -> out.flag(hash.isInvertible()));
    return new Manifest(files(), state);
  }

  /** The finished files that it uses now. Others that it has written may be deleted. */
  public List<StoredFile> files() {
    return Stream.of(segments.files(), keys.runs().files(), hotRows.runs().files())
        .flatMap(some -> some)
        .toList();
  }

  public long fileBytes() {
    return segments.fileBytes() + keys.runs().bytes() + hotRows.runs().bytes();
  }

  public long bufferBytes() {
    return segments.bufferBytes() + keys.bufferBytes() + hotRows.bufferBytes();
  }

  /**
   * Appends the rows of some pieces, in order, and returns the latest clock among them.
   *
   * @param decoder is given some consecutive pieces, by several threads at once
   * @param listener hears that there are new rows from a position on, while they are in the buffer
   */
  public long append(
      List<byte[]> pieces, Function<List<byte[]>, NewRows> decoder, LongConsumer listener) {
    return append(pieces, decoder, listener, Arrival.BULK);
  }

  public long append(
      List<byte[]> pieces,
      Function<List<byte[]>, NewRows> decoder,
      LongConsumer listener,
      Arrival arrival) {
    long latest = Long.MIN_VALUE;
    for (int first = 0, end = 0; first < pieces.size(); first = end) {
      long bytes = 0;
      while (end < pieces.size() && bytes < batchBytes) {
        bytes += pieces.get(end++).length;
      }
      long position = segments.head();
      LongSummaryStatistics clocks =
          appender.append(pieces.subList(first, end), bytes, decoder, arrival);
      latest = Math.max(latest, clocks.getMax());
      leastClock = Math.min(leastClock, clocks.getMin());
      greatestClock = Math.max(greatestClock, latest);
      listener.accept(position);
      segments.packIfFull();
    }
    return latest;
  }

  /** Drops the oldest segment, which must have ended, without a look at its rows. */
  public void dropOldest() {
    segments.dropOldest();
    trimIndexes();
  }

  /** Has {@link #compactSome} take the dropped rows, and their keys, out of every file. */
  public void purge() {
    allRuns.forEach(Runs::purge);
  }

  /** Takes one short step of merging or purging files, and says whether there was one. */
  public boolean compactSome() {
    return allRuns.stream().anyMatch(Runs::compactSome);
  }

  /** Discards the files that are half written. */
  public void close() {
    allRuns.forEach(Runs::close);
  }

  public int keyColumn() {
    return keyColumn;
  }

  public int clockColumn() {
    return clockColumn;
  }

  /** No row that was ever here had an earlier clock. */
  public long leastClock() {
    return leastClock;
  }

  public long greatestClock() {
    return greatestClock;
  }

  public Segments segments() {
    return segments;
  }

  public KeyIndex keys() {
    return keys;
  }

  /** It has all the rows of each key that {@link #isHot}. */
  public ClockIndex hotRows() {
    return hotRows;
  }

  public boolean isHot(long keyState) {
    return KeyIds.count(keyState) == limits.hotKeyRows();
  }

  public long get(long position, int column) {
    return segments.at(position).get(segments.rowOf(position), column);
  }

  /** The previous row of the same key. It has been dropped if it is below the tail. */
  public long previous(long position) {
    long distance = get(position, linkColumn);
    return distance == 0 ? KeyIds.NONE : position - distance;
  }

  /** It has the distance to the previous row of the same key, or zero. */
  public int linkColumn() {
    return linkColumn;
  }

  /** Loads the clock and the link of a row ahead of their use. The result means nothing. */
  public long touch(long position) {
    Segment segment = segments.at(position);
    int row = segments.rowOf(position);
    return segment.touch(row, clockColumn) + segment.touch(row, linkColumn);
  }

  private void trimIndexes() {
    keys.keepOnly(segments.tail(), segments.head());
    hotRows.dropBelow(segments.tail());
  }
}
