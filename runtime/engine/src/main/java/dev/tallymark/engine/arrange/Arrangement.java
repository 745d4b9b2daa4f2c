package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.key.ClockIndex;
import dev.tallymark.storage.key.KeyIds;
import dev.tallymark.storage.key.KeyProbe;
import dev.tallymark.storage.row.ColumnKind;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Segments;
import dev.tallymark.storage.row.Symbols;
import dev.tallymark.storage.table.RowTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The rows of one stream, kept once for all the programs that read them by one key, in a {@link
 * RowTable}. A row is named by its position. It may be here twice, since a depot may send it twice.
 *
 * <p>Any threads may read it at once, while its owner does not append, flush, drop or compact. An
 * append tells its workers when they may read all the same. Every call may throw {@link
 * DamagedFile}.
 */
public final class Arrangement {
  /** Stands for no position, and for no key. It is below every real one. */
  static final long NONE = KeyIds.NONE;

  /** Linking to so many rows takes a worker about a millisecond. */
  private static final long LINKS_A_STEP = 16_384;

  private final ArrangementSpec spec;
  private final ArrangementContext context;
  private final long serial;
  private final RowTable table;
  private final Segments segments;
  private final RowDecoder decoder;
  private final RowExpiry expiry;

  private final NextRows nextRows;
  private final ClockPeaks peaks;
  private long droppedRows;
  private final KeyWatches watches = new KeyWatches();
  private final List<WindowCounter> counters = new ArrayList<>();
  private final SiftFamilies families = new SiftFamilies();

  /** Since the last append. Thousands of programs ask about the same few positions. */
  private final Map<Long, Long> earliestByPosition = new ConcurrentHashMap<>();

  public Arrangement(Schema schema, ArrangementSpec spec, ArrangementContext context) {
    this(
        schema,
        spec,
        context,
        kinds ->
            new RowTable(
                kinds, context.files, context.workers, context.keyHash(), context.limits.table()));
  }

  private Arrangement(
      Schema schema,
      ArrangementSpec spec,
      ArrangementContext context,
      Function<List<ColumnKind>, RowTable> newTable) {
    this.spec = spec;
    this.context = context;
    decoder = new RowDecoder(spec.types(schema), spec.keyIndex());
    table = newTable.apply(decoder.kinds(spec.clockIndex(schema)));
    serial = context.admit(table.keys().hash());
    segments = table.segments();
    var stream = (Relation.Stream) schema.streams().get(spec.stream()).kind();
    expiry = new RowExpiry(table, stream.offsite());
    nextRows = new NextRows(this);
    peaks = new ClockPeaks(segments);
  }

  /** The arrangement as it was flushed, here or on a peer. It maps the files, and reads no row. */
  public static Arrangement open(
      Schema schema, ArrangementSpec spec, ArrangementContext context, Manifest manifest) {
    return new Arrangement(
        schema,
        spec,
        context,
        kinds -> RowTable.open(kinds, context.files, context.workers, manifest));
  }

  /** Writes what is buffered. The manifest's files have yet to be synced. */
  public Manifest flush() {
    return table.flush();
  }

  /** The finished files that it uses now. It deletes none itself. */
  public List<StoredFile> files() {
    return table.files();
  }

  /** Discards the files that are half written. It may not be used again. */
  public void close() {
    table.close();
    nextRows.clear();
  }

  public ArrangementSpec spec() {
    return spec;
  }

  public long rows() {
    return segments.rows();
  }

  /** Since it was opened. */
  long droppedRows() {
    return droppedRows;
  }

  /** That of the write buffer, most of which {@link #flush} frees. */
  public long heapBytes() {
    return table.bufferBytes();
  }

  public long diskBytes() {
    return table.fileBytes();
  }

  /**
   * Appends rows, which are given one after another in the form of {@link Values}.
   *
   * @return the latest clock among them
   */
  public long append(byte[] encoded) {
    return append(List.of(encoded));
  }

  /** The same for several pieces, in order. Many rows are appended on all the workers. */
  public long append(List<byte[]> pieces) {
    return append(pieces, RowTable.Arrival.BULK);
  }

  public long append(List<byte[]> pieces, RowTable.Arrival arrival) {
    if (expiry.stepMillis().isEmpty()) {
      return table.append(pieces, decoder::decode, this::announce, arrival);
    }
    long latest = Long.MIN_VALUE;
    for (ClockSteps.Step step :
        ClockSteps.of(pieces, spec.width(), clockColumn(), expiry.stepMillis().getAsLong())) {
      expiry.beforeAppending(step.start());
      latest =
          Math.max(latest, table.append(step.pieces(), decoder::decode, this::announce, arrival));
    }
    return latest;
  }

  /** Tells those who listen of the rows from this position on. */
  private void announce(long first) {
    context.appends++;
    peaks.noteRowsFrom(first);
    earliestByPosition.clear();
    watches.hear(first, head(), position -> hashOfKey(get(position, keyColumn())), context.workers);
    var _ = nextRows.extend(2 * (head() - first));
  }

  /** Whether these are whole rows with the right types. {@link #append} cannot undo a part. */
  public boolean couldAppend(byte[] encoded) {
    return decoder.areWhole(encoded);
  }

  /** Drops the oldest segment if its clocks are all earlier than the floor, and says if it did. */
  public boolean dropOldestBelow(long floor) {
    long before = rows();
    boolean dropped = expiry.dropOldestBelow(floor);
    droppedRows += before - rows();
    peaks.noteDrop();
    return dropped;
  }

  /** Whether only a copy of the other rows can rid it of some that an offsite limit forbids. */
  public boolean hasOverdueRows(long floor) {
    return expiry.hasOverdueRows(floor);
  }

  /** The segment's rows with later clocks have been moved: see {@link FutureRows}. */
  void keepOnlyThrough(long segmentStart, long clock) {
    expiry.keepOnlyThrough(segmentStart, clock);
  }

  /**
   * Takes one short step of merging or purging files, or of linking rows, and says whether there
   * was one.
   */
  public boolean compactSome() {
    return table.compactSome() || nextRows.extend(LINKS_A_STEP * context.workers.count());
  }

  /** Few rows will follow, so {@link #compactSome} may merge what the many have left. */
  public void endBackfill() {
    table.keys().endBackfill();
  }

  /** Every position below this one has been dropped. */
  public long tail() {
    return segments.tail();
  }

  /** No row with this clock or a later one lies before the result, which is not below the tail. */
  long firstPositionOf(long clock) {
    return peaks.firstPositionOf(clock);
  }

  /** The position of the next row. */
  public long head() {
    return segments.head();
  }

  /** The first position of the next segment. A segment that ended early leaves a gap before it. */
  long segmentEnd(long position) {
    return segments.endOf(position);
  }

  /** It must not be kept while the owner changes the arrangement, since its file may then go. */
  Segment segmentAt(long position) {
    return segments.at(position);
  }

  /** The place of a position within its segment. */
  int rowOf(long position) {
    return segments.rowOf(position);
  }

  /** The least clock of the rows from this one to the end of its segment. */
  long earliestFrom(long position) {
    Segment segment = segmentAt(position);
    if (position == segment.start()) {
      return segment.earliest();
    }
    return earliestByPosition.computeIfAbsent(
        position, _ -> segment.leastFrom(rowOf(position), clockColumn()));
  }

  /** No other arrangement of its context has had this number. */
  long serial() {
    return serial;
  }

  int keyColumn() {
    return table.keyColumn();
  }

  int clockColumn() {
    return table.clockColumn();
  }

  /** Whether the column's words are those of {@link Symbols}. */
  boolean hasSymbols(int column) {
    return decoder.hasSymbols(column);
  }

  public long clockAt(long position) {
    return get(position, clockColumn());
  }

  /** No row that was ever here had an earlier clock. */
  public long leastClock() {
    return table.leastClock();
  }

  public long greatestClock() {
    return table.greatestClock();
  }

  /** A number as it is, a key as its id here, and another symbol as its word in {@link Symbols}. */
  long get(long position, int column) {
    return table.get(position, column);
  }

  /** See {@link Segments#getEach}. */
  long getEach(int column, long[] positions, int count) {
    return segments.getEach(column, positions, count);
  }

  /** The UTF-8 of a symbol outside the key. It must not be changed. */
  byte[] text(long position, int column) {
    return segmentAt(position).textOf(get(position, column), rowOf(position), column);
  }

  /** The previous row of the same key. It has been dropped if it is below the tail. */
  long previous(long position) {
    return table.previous(position);
  }

  /** See {@link RowTable#touch}. */
  long touch(long position) {
    return table.touch(position);
  }

  NextRows nextRows() {
    return nextRows;
  }

  /** See {@link RowTable#linkColumn}. */
  int linkColumn() {
    return table.linkColumn();
  }

  /** See {@link Segment#touch}. */
  long touch(long position, int column) {
    return segmentAt(position).touch(rowOf(position), column);
  }

  /** Those that are told of each row that is appended. */
  KeyWatches watches() {
    return watches;
  }

  /** The counts of its rows that further programs may share. It is its own lock. */
  List<WindowCounter> counters() {
    return counters;
  }

  /** The sifts of its rows that programs share. */
  SiftFamilies families() {
    return families;
  }

  /** It changes whenever an arrangement of the same context gains rows. */
  long appendsToAny() {
    return context.appends;
  }

  /** All the arrangements of a context hash a key alike. */
  long hashOf(byte[] key) {
    return hashOfKey(firstIdOf(key));
  }

  static long hashOfKey(long id) {
    return HashCommon.murmurHash3(KeyIds.firstOf(id));
  }

  /**
   * A key's id and last row, both {@link #NONE} if it has none, and whether it is indexed by time.
   */
  record Key(long id, long lastRow, boolean isHot) {}

  Key findKey(byte[] encoded) {
    var probe = new KeyProbe(1);
    var _ = probe.find(table.keys(), encoded);
    return keyIn(probe, 0);
  }

  /** The same for several, whose cache misses overlap. */
  List<Key> findKeys(List<byte[]> encoded) {
    var probe = new KeyProbe(encoded.size());
    probe.findEach(table.keys(), encoded);
    return IntStream.range(0, encoded.size()).mapToObj(slot -> keyIn(probe, slot)).toList();
  }

  /** What a probe's last search here has found. */
  Key keyIn(KeyProbe probe, int slot) {
    long state = probe.foundState(slot);
    return new Key(probe.foundId(slot), KeyIds.lastRow(state), table.isHot(state));
  }

  boolean isHot(long key) {
    return table.isHot(new KeyProbe(1).stateOf(table.keys(), key));
  }

  /** Turns the ids of some keys of an arrangement, which may be this, into their last rows here. */
  void findLastRows(Arrangement owner, long[] ids, int count, KeyProbe probe) {
    probe.translate(owner.table.keys(), table.keys(), ids, count);
    for (int i = 0; i < count; i++) {
      ids[i] = KeyIds.lastRow(ids[i]);
    }
  }

  /** A probe that can write the text of each of these keys. */
  KeyProbe findTexts(long... keys) {
    var probe = new KeyProbe(keys.length);
    findTexts(keys, keys.length, probe);
    return probe;
  }

  void findTexts(long[] keys, int count, KeyProbe probe) {
    probe.findTexts(table.keys(), keys, count);
  }

  ArrangementContext context() {
    return context;
  }

  ClockIndex hotRows() {
    return table.hotRows();
  }

  /** Writes some columns of a row in the form of {@link Values}. */
  void write(long position, int[] columns, Out out) {
    for (int column : columns) {
      write(position, column, out);
    }
  }

  void write(long position, int column, Out out) {
    if (column == keyColumn()) {
      findTexts(get(position, column)).writeText(0, out);
    } else if (hasSymbols(column)) {
      Values.writeSymbol(out, text(position, column));
    } else {
      Values.writeNumber(out, get(position, column));
    }
  }

  private long firstIdOf(byte[] key) {
    return table.keys().hash().firstIdOf(key, 0, key.length);
  }
}
