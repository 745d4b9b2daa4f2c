package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.StoredFile;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one stream, kept once for all the programs that read them by one key.
 *
 * <p>Rows lie in order of arrival and never change, so a row is named by its position. Each links
 * back to the previous row of its key. A row may be here twice, since a depot may send it twice.
 * Rows leave oldest first, a segment at a time.
 */
public final class Arrangement {
  /** Stands for no position. It is below every real one. */
  static final long NONE = -1;

  // A row's first field is the distance to its key's previous row, or zero. Its columns follow.
  private static final int LINK = 0;

  // A key's word holds the position of its last row, and below that a count that stops when hot.
  private static final int COUNT_BITS = 8;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

  /** So many dropped rows are forgotten at a time. Each may read a key that is on the disk. */
  static final int ROWS_PER_SLICE = 256;

  private final ArrangementSpec spec;
  private final ValueDictionary values;
  private final long serial;
  private final int segmentBits;
  private final int hotKeyRows;
  private final int keyColumn;
  private final int clockColumn;
  private final SymbolTable keys;
  private final Int2ObjectOpenHashMap<TimeIndex> hotKeys = new Int2ObjectOpenHashMap<>(0);
  private final RowDecoder decoder;
  private final long[] row;
  private final long[] appended = new long[RowDecoder.BATCH_ROWS];
  private final long[] clocks = new long[RowDecoder.BATCH_ROWS];
  private final ArrivalOrder arrivals;
  private final KeyWatches watches = new KeyWatches();
  private final List<WindowCounter> counters = new ArrayList<>();
  private final Map<List<BatchOperator>, RefutedRows> refutations = new HashMap<>();

  // A ring, indexed by the number of a segment.
  private @Nullable Segment[] segments = new Segment[1];
  private final Out unwritten = new Out();
  private final List<StoredFile> files = new ArrayList<>();
  private @Nullable FileStore folder;
  private long tail;
  private long head;

  /** It lies below the tail, and its rows from {@code nextToForget} on still hold their symbols. */
  private @Nullable Segment dropped;

  private long nextToForget;
  private long nextToSpill;
  private long rows;
  private long segmentBytes;
  private long diskBytes;
  private long indexBytes;
  private long leastClock = Long.MAX_VALUE;
  private long greatestClock = Long.MIN_VALUE;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads that run ahead.
  private long prefetched;

  public Arrangement(
      Schema schema, ArrangementSpec spec, ValueDictionary values, ArrangementLimits limits) {
    this.spec = spec;
    this.values = values;
    serial = values.nextSerial();
    segmentBits = limits.segmentBits();
    hotKeyRows = limits.hotKeyRows();
    keyColumn = spec.keyIndex();
    clockColumn = spec.clockIndex(schema);
    keys = new SymbolTable(values.seed(), values.disk());
    decoder = new RowDecoder(spec.types(schema), keyColumn, keys, values);
    row = new long[fieldOf(spec.width())];
    arrivals = new ArrivalOrder(limits.earlyKeys());
  }

  public Arrangement(Schema schema, ArrangementSpec spec, ArrangementContext context) {
    this(schema, spec, context.values, context.limits);
    folder = context.files;
  }

  /** Has the rows that the manifest's arrangement had, but not always at the same positions. */
  public static Arrangement open(
      Schema schema, ArrangementSpec spec, ArrangementContext context, Manifest manifest) {
    var opened = new Arrangement(schema, spec, context.values, context.limits);
    for (StoredFile file : manifest.files()) {
      MemorySegment contents = context.files.map(file);
      if (!file.matches(contents)) {
        throw new DamagedFile(file, "fails its checksum");
      }
      opened.append(contents.toArray(ValueLayout.JAVA_BYTE));
    }
    opened.files.addAll(manifest.files());
    opened.folder = context.files;
    return opened;
  }

  /** Writes what is buffered. The manifest's files have yet to be synced. */
  public Manifest flush() {
    if (unwritten.size() > 0) {
      try (FileStore.Writer writer = requireNonNull(folder).create()) {
        writer.append(MemorySegment.ofArray(unwritten.toBytes()));
        files.add(writer.finish());
      }
      unwritten.clear();
    }
    return new Manifest(files(), new TaggedFields());
  }

  /** The finished files that it uses now. */
  public List<StoredFile> files() {
    return List.copyOf(files);
  }

  public ArrivalOrder arrivals() {
    return arrivals;
  }

  public ArrangementSpec spec() {
    return spec;
  }

  public long rows() {
    return rows;
  }

  public long heapBytes() {
    return segmentBytes + keys.heapBytes() + indexBytes + watches.unreservedBytes();
  }

  public long diskBytes() {
    return diskBytes + keys.diskBytes();
  }

  /**
   * Appends rows, which are given one after another in the form of {@link Values}.
   *
   * @return the latest clock among them
   */
  public long append(byte[] encoded) {
    long latest = Long.MIN_VALUE;
    if (folder != null) {
      unwritten.raw(encoded);
    }
    decoder.open(encoded);
    for (int count = decoder.nextBatch(); count > 0; count = decoder.nextBatch()) {
      for (int i = 0; i < count; i++) {
        appended[i] = head;
        decoder.decode(i, row, fieldOf(0));
        clocks[i] = appendRow();
        latest = Math.max(latest, clocks[i]);
      }
      arrivals.appended(appended, clocks, decoder.hashes, count);
      watches.hear(decoder.hashes, appended, count);
    }
    return latest;
  }

  /** Whether these are whole rows with the right types. {@link #append} cannot undo a part. */
  public boolean couldAppend(byte[] encoded) {
    return decoder.areWhole(encoded);
  }

  /**
   * Does a little to drop the segments whose clocks are all earlier than the floor, and says
   * whether there was any. A lone open segment that the floor has entered is packed, so that it can
   * be dropped in time.
   */
  public boolean dropOldestBelow(long floor) {
    if (dropped != null) {
      forgetSlice(dropped);
      return true;
    }
    if (tail == head) {
      return false;
    }
    Segment oldest = segmentAt(tail);
    if (!oldest.isPacked() && oldest.earliest() < floor) {
      endSegment(oldest);
    }
    return oldest.latestKept() < floor && drop(oldest);
  }

  /** Drops the oldest segment whatever it holds, and says whether there was one. */
  boolean dropOldest() {
    boolean any = dropOldestBelow(Long.MAX_VALUE);
    while (dropped != null) {
      forgetSlice(dropped);
    }
    return any;
  }

  /** Gives up its keys at once, and hands over its rows. It may not be used again. */
  public DiscardedRows discard() {
    int[] symbolFields =
        IntStream.range(0, spec.width())
            .filter(decoder::isInDictionary)
            .map(Arrangement::fieldOf)
            .toArray();
    var rest = new DiscardedRows(values, symbolFields, dropped == null ? 0 : rowOf(nextToForget));
    if (dropped != null) {
      rest.add(dropped);
    }
    for (; tail < head; tail = segmentEnd(tail)) {
      rest.add(segmentAt(tail));
    }
    keys.abandon();
    return rest;
  }

  /** No reader sees its rows from now on. A key whose last row is below the tail has none. */
  private boolean drop(Segment oldest) {
    dropped = oldest;
    nextToForget = tail;
    rows -= oldest.size();
    segments[slotOf(tail)] = null;
    tail = segmentEnd(tail);
    forgetSlice(oldest);
    return true;
  }

  private void forgetSlice(Segment oldest) {
    int from = rowOf(nextToForget);
    int end = Math.min(oldest.size(), from + ROWS_PER_SLICE);
    forgetRows(oldest, nextToForget - from, from, end);
    nextToForget += end - from;
    if (end == oldest.size()) {
      oldest.release(values.disk());
      segmentBytes -= oldest.heapBytes();
      diskBytes -= oldest.diskBytes();
      dropped = null;
    }
  }

  public void spillLongStrings() {
    keys.spillLongStrings();
  }

  /** Moves a little to the disk, and says whether it could: old rows, and then cold keys. */
  public boolean spillOne() {
    return spillSegment() || keys.spillColdPage();
  }

  private boolean spillSegment() {
    for (nextToSpill = Math.max(nextToSpill, tail);
        nextToSpill < head && segmentAt(nextToSpill).isPacked();
        nextToSpill = segmentEnd(nextToSpill)) {
      Segment segment = segmentAt(nextToSpill);
      if (segment.canSpill()) {
        long before = segment.heapBytes();
        boolean spilled = segment.spill(values.disk());
        segmentBytes += segment.heapBytes() - before;
        diskBytes += segment.diskBytes();
        return spilled;
      }
    }
    return false;
  }

  /** Every position below this one has been dropped. */
  public long tail() {
    return tail;
  }

  /** The position of the next row. */
  public long head() {
    return head;
  }

  /** The first position of the next segment. A segment that ended early leaves a gap before it. */
  long segmentEnd(long position) {
    return ((position >>> segmentBits) + 1) << segmentBits;
  }

  Segment segmentAt(long position) {
    return requireNonNull(segments[slotOf(position)]);
  }

  /** The place of a position within its segment. */
  int rowOf(long position) {
    return (int) position & ((1 << segmentBits) - 1);
  }

  /** No other arrangement of its dictionary has had this number. */
  long serial() {
    return serial;
  }

  int keyColumn() {
    return keyColumn;
  }

  int clockColumn() {
    return clockColumn;
  }

  /** No row that was ever here had an earlier clock. */
  public long leastClock() {
    return leastClock;
  }

  public long greatestClock() {
    return greatestClock;
  }

  ValueDictionary values() {
    return values;
  }

  /** A number as it is, a key as its id here, and another symbol as its id in the dictionary. */
  long get(long position, int column) {
    return segmentAt(position).get(rowOf(position), fieldOf(column));
  }

  static int fieldOf(int column) {
    return LINK + 1 + column;
  }

  /** The previous row of the same key. It has been dropped if it is below the tail. */
  long previous(long position) {
    long distance = segmentAt(position).get(rowOf(position), LINK);
    return distance == 0 ? NONE : position - distance;
  }

  /** Those that are told of each row that is appended. */
  KeyWatches watches() {
    return watches;
  }

  /** The counts of its rows that further programs may share. */
  List<WindowCounter> counters() {
    return counters;
  }

  /** What each of the anti-joins on its rows has found lately. */
  Map<List<BatchOperator>, RefutedRows> refutations() {
    return refutations;
  }

  long hashOf(byte[] key) {
    return keys.hash(key, 0, key.length);
  }

  long hashOfKey(int id) {
    return keys.hashOf(id);
  }

  int findKey(byte[] encoded) {
    return keys.find(hashOf(encoded), encoded, 0, encoded.length);
  }

  /** Turns the ids of some keys of another arrangement into their ids here. */
  void findKeys(Arrangement other, long[] ids, int count) {
    if (other != this) {
      keys.translate(other.keys, ids, count);
    }
  }

  long lastRowOf(int key) {
    return key == SymbolTable.ABSENT ? NONE : keys.word(key) >>> COUNT_BITS;
  }

  @Nullable TimeIndex indexOf(int key) {
    return key != SymbolTable.ABSENT && isHot(keys.word(key)) ? hotKeys.get(key) : null;
  }

  /** Writes some columns of a row in the form of {@link Values}. */
  void write(long position, int[] columns, Out out) {
    for (int column : columns) {
      long word = get(position, column);
      if (column == keyColumn) {
        keys.write((int) word, out);
      } else if (decoder.isInDictionary(column)) {
        values.write((int) word, out);
      } else {
        Values.writeNumber(out, word);
      }
    }
  }

  /** Appends the row that was decoded last, and returns its clock. */
  private long appendRow() {
    int key = (int) row[fieldOf(keyColumn)];
    long clock = row[fieldOf(clockColumn)];
    long before = keys.word(key);
    long position = head;
    row[LINK] = before == 0 ? 0 : position - (before >>> COUNT_BITS);
    keys.setWord(key, position << COUNT_BITS | Math.min(hotKeyRows, (before & COUNT_MASK) + 1));
    store(clock);
    if (isHot(before)) {
      TimeIndex index = hotKeys.get(key);
      indexBytes -= index.bytes();
      index.add(clock, position);
      indexBytes += index.bytes();
    } else if (isHot(keys.word(key))) {
      buildIndex(key, position);
    }
    return clock;
  }

  private void store(long clock) {
    if (rowOf(head) == 0) {
      beginSegment();
    }
    Segment open = segmentAt(head);
    segmentBytes -= open.heapBytes();
    open.append(row, clock);
    segmentBytes += open.heapBytes();
    rows++;
    leastClock = Math.min(leastClock, clock);
    greatestClock = Math.max(greatestClock, clock);
    if (rowOf(head + 1) == 0) {
      endSegment(open);
    } else {
      head++;
    }
  }

  private void beginSegment() {
    if ((head - tail) >>> segmentBits == segments.length) {
      @Nullable Segment[] old = segments;
      segments = new Segment[2 * old.length];
      for (long position = tail; position < head; position = segmentEnd(position)) {
        segments[slotOf(position)] = old[(int) (position >>> segmentBits) & (old.length - 1)];
      }
    }
    segments[slotOf(head)] =
        new Segment(row.length, Math.clamp(rows / 4, 8, 1 << Math.max(3, segmentBits)));
    segmentBytes += segmentAt(head).heapBytes();
  }

  private void endSegment(Segment open) {
    segmentBytes -= open.heapBytes();
    open.pack();
    segmentBytes += open.heapBytes();
    head = segmentEnd(head);
  }

  private void buildIndex(int key, long last) {
    var index = new TimeIndex();
    for (long position = last; position >= tail; position = previous(position)) {
      index.add(get(position, clockColumn), position);
    }
    // The count includes rows that have been dropped. An index pays only for those that are left.
    if (2 * index.size() < hotKeyRows) {
      coolDown(key, index.size());
    } else {
      hotKeys.put(key, index);
      indexBytes += index.bytes();
    }
  }

  private void coolDown(int key, long rowsLeft) {
    keys.setWord(key, lastRowOf(key) << COUNT_BITS | Math.max(1, rowsLeft));
  }

  /** Releases the symbols of some rows of a segment, and the keys whose last rows they are. */
  private void forgetRows(Segment oldest, long start, int from, int end) {
    for (int i = from; i < end; i++) {
      if (i % RowDecoder.BATCH_ROWS == 0) {
        long sum = 0;
        for (int ahead = i; ahead < Math.min(end, i + RowDecoder.BATCH_ROWS); ahead++) {
          sum += keys.word((int) oldest.get(ahead, fieldOf(keyColumn)));
        }
        prefetched = sum;
      }
      for (int column = 0; column < spec.width(); column++) {
        if (decoder.isInDictionary(column)) {
          values.release((int) oldest.get(i, fieldOf(column)));
        }
      }
      int key = (int) oldest.get(i, fieldOf(keyColumn));
      boolean isLast = lastRowOf(key) == start + i;
      if (indexOf(key) instanceof TimeIndex index) {
        indexBytes -= index.bytes();
        index.remove(oldest.get(i, fieldOf(clockColumn)), start + i);
        if (isLast || 4 * index.size() < hotKeyRows) {
          hotKeys.remove(key);
          coolDown(key, index.size());
        } else {
          indexBytes += index.bytes();
        }
      }
      if (isLast) {
        keys.remove(key);
      }
    }
  }

  private boolean isHot(long keyWord) {
    return (keyWord & COUNT_MASK) == hotKeyRows;
  }

  private int slotOf(long position) {
    return (int) (position >>> segmentBits) & (segments.length - 1);
  }
}
