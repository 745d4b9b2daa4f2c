package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.key.ClockIndex;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One program's view of an arrangement: its own columns of the rows from its {@code since} on. The
 * arrangement may have rows that fail the view's guards. The plan's steps test those again.
 */
final class ArrangedTable implements RowSource {
  /** At most so many rows of a key are loaded ahead of a search. */
  private static final int PREFETCHED_ROWS = 12;

  private final ArrangementSpec spec;
  private final byte[] blankKey;
  private final int keyColumn;
  private final int clockColumn;
  private final long since;
  private final boolean isReference;
  private final Out out = new Out();
  private final List<Consumer<byte[]>> searchListeners = new ArrayList<>(0);
  private final FoundRows foundRows = new FoundRows();
  private final FoundKeys foundKeys;
  private long searchedFrom;
  private long droppedRows;
  private long purges;

  /** Those of the arrangements that it read before. */
  private long changesElsewhere;

  private Arrangement arrangement;
  private int[] columns = {};
  private long skippedBefore = Long.MAX_VALUE;
  private long lastSkip = Long.MAX_VALUE;
  private boolean leavesKeysOut;

  // Of all its searches: how many there were, the links that they followed, and the rows they gave.
  private long searches = 1;
  private long linksFollowed;
  private long rowsGiven;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads that run ahead.
  private long prefetched;

  ArrangedTable(Schema schema, ArrangementSpec spec, long since, Arrangement arrangement) {
    this(schema, spec, since, arrangement, new FoundKeys());
  }

  ArrangedTable(
      Schema schema,
      ArrangementSpec spec,
      long since,
      Arrangement arrangement,
      FoundKeys foundKeys) {
    this.foundKeys = foundKeys;
    this.spec = spec;
    this.since = since;
    searchedFrom = since;
    isReference = schema.isReference(spec.stream());
    this.arrangement = arrangement;
    keyColumn = spec.keyIndex();
    blankKey = Values.encode(List.of(spec.types(schema).get(keyColumn) == Type.SYMBOL ? "" : 0L));
    clockColumn = spec.clockIndex(schema);
    bind(arrangement);
  }

  /** No search may be under way. */
  void bind(Arrangement other) {
    Invariant.check(other.spec().covers(spec), "an arrangement has all that its readers read");
    changesElsewhere = changes() + 1;
    arrangement = other;
    purges += isReference ? 1 : 0;
    droppedRows = other.droppedRows();
    columns = spec.positionsIn(other.spec());
  }

  Arrangement arrangement() {
    return arrangement;
  }

  FoundRows foundRows() {
    return foundRows;
  }

  /** How many rows have left its arrangement since this was last called. */
  long takeDroppedRows() {
    long before = droppedRows;
    droppedRows = arrangement.droppedRows();
    return droppedRows - before;
  }

  /** Those that are told the key of each search. */
  List<Consumer<byte[]>> searchListeners() {
    return searchListeners;
  }

  long since() {
    return since;
  }

  /**
   * A row before its floor may have blanks in this view's columns, if it was sent for others. Only
   * a move or a restart brings such rows into view.
   */
  void searchFrom(long floor) {
    searchedFrom = floor;
  }

  /**
   * Its program sifts every new row from this position on, in all its tables, or has no use for it.
   */
  long skippedBefore() {
    return skippedBefore;
  }

  /** The count of {@link Arrangement#appendsToAny} when that position was set. */
  long lastSkip() {
    return lastSkip;
  }

  void setSkippedBefore(long position) {
    lastSkip = arrangement.appendsToAny();
    skippedBefore = position;
  }

  /** No step looks at the key, so {@link #tuples} gives all rows the same. */
  void leaveKeysOut() {
    leavesKeysOut = true;
  }

  /** The arrangement's number for a column of this view. */
  int arrangedColumn(int column) {
    return columns[column];
  }

  /** For a {@linkplain RowTerms computed} term. {@code row} has a variable for each column. */
  BatchExpression compile(Term term, List<Variable> row) {
    return BatchExpression.of(
            term,
            column ->
                Optional.of(
                    new BatchExpression.OwnColumn(arrangement, columns[row.indexOf(column)])))
        .orElseThrow();
  }

  List<BatchOperator.Filter> compile(List<Comparison> tests, List<Variable> row) {
    return tests.stream()
        .map(
            test ->
                new BatchOperator.Filter(
                    test.operator(), compile(test.left(), row), compile(test.right(), row)))
        .toList();
  }

  /**
   * Gives the rows of its present arrangement, on any one thread, even once the table has moved.
   */
  LongFunction<byte[]> rowReader() {
    Arrangement rows = arrangement;
    int[] own = columns;
    return position -> {
      var row = new Out();
      rows.write(position, own, row);
      return row.toBytes();
    };
  }

  byte[] row(long position) {
    out.clear();
    arrangement.write(position, columns, out);
    return out.toBytes();
  }

  /** How many of some rows {@link #tuples} should be asked for at once. It is at least one. */
  int rowsThatFit(IntToLongFunction positions, int count, RowBatch batch) {
    int fitting = 0;
    long plainUntil = Arrangement.NONE;
    long plainFrom = 0;
    for (long bytes = 0; fitting < count && bytes < batch.limits.batchBytes(); fitting++) {
      long position = positions.applyAsLong(fitting);
      if (plainFrom <= position && position < plainUntil) {
        continue;
      }
      Segment segment = arrangement.segmentAt(position);
      plainFrom = segment.start();
      plainUntil = arrangement.segmentEnd(position);
      for (int column : columns) {
        if (arrangement.hasSymbols(column) && segment.mayHaveHashes(column)) {
          plainUntil = Arrangement.NONE;
          if (Symbols.isHash(arrangement.get(position, column))) {
            bytes += arrangement.text(position, column).length;
          }
        }
      }
    }
    return fitting;
  }

  /** Up to a batch of rows, which are fetched together so that their cache misses overlap. */
  List<Tuple> tuples(LongArrayList positions, RowBatch batch) {
    int count = positions.size();
    if (count == 0) {
      return List.of();
    }
    touchColumns(positions.elements(), count);
    long[] keys = batch.vector(0);
    if (!leavesKeysOut) {
      for (int i = 0; i < count; i++) {
        keys[i] = arrangement.get(positions.getLong(i), arrangement.keyColumn());
      }
      arrangement.findTexts(keys, count, batch.probe);
    }
    var tuples = new ArrayList<Tuple>(count);
    for (int i = 0; i < count; i++) {
      long position = positions.getLong(i);
      int keyStart = 0;
      int keyEnd = 0;
      out.clear();
      for (int column : columns) {
        if (column != arrangement.keyColumn()) {
          arrangement.write(position, column, out);
        } else if (leavesKeysOut) {
          out.raw(blankKey);
        } else {
          keyStart = out.size();
          batch.probe.writeText(i, out);
          keyEnd = out.size();
        }
      }
      byte[] values = out.toBytes();
      if (keyEnd > 0 && foundKeys.isWanted()) {
        byte[] key = Arrays.copyOfRange(values, keyStart, keyEnd);
        foundKeys.put(arrangement, key, arrangement.keyIn(batch.probe, i));
      }
      long clock = arrangement.get(position, arrangement.clockColumn());
      tuples.add(new Tuple(values, clock, Need.NOTHING));
    }
    return tuples;
  }

  private void touchColumns(long[] positions, int count) {
    long sum = 0;
    for (int column : columns) {
      for (int i = 0; i < count && column != arrangement.keyColumn(); i++) {
        sum += arrangement.touch(positions[i], column);
      }
    }
    prefetched += sum;
  }

  @Override
  public void prefetch(List<byte[]> keys) {
    var unknown = new ArrayList<byte[]>();
    for (byte[] key : keys) {
      if (foundKeys.get(arrangement, key) == null) {
        unknown.add(key);
      }
    }
    List<Arrangement.Key> found = unknown.isEmpty() ? List.of() : arrangement.findKeys(unknown);
    long[] rows = new long[found.size()];
    for (int i = 0; i < rows.length; i++) {
      foundKeys.put(arrangement, unknown.get(i), found.get(i));
      rows[i] = found.get(i).lastRow();
    }
    // It loads what the searches so far have read on average.
    long steps = Math.clamp(Math.ceilDiv(linksFollowed, searches), 1, PREFETCHED_ROWS);
    for (int step = 0, count = rows.length; step < steps && count > 1; step++) {
      int kept = 0;
      long sum = 0;
      for (int i = 0; i < count; i++) {
        if (rows[i] >= arrangement.tail()) {
          sum += arrangement.touch(rows[i]);
          rows[kept++] = rows[i];
        }
      }
      prefetched += sum;
      count = kept;
      touchColumns(rows, 2 * rowsGiven > linksFollowed ? count : 0);
      for (int i = 0; i < count && step + 1 < steps; i++) {
        rows[i] = arrangement.previous(rows[i]);
      }
    }
  }

  @Override
  public boolean isEmpty() {
    return arrangement.head() == arrangement.tail();
  }

  @Override
  public int keyColumn() {
    return keyColumn;
  }

  @Override
  public int clockColumn() {
    return clockColumn;
  }

  @Override
  public boolean mayBeListed() {
    return isReference;
  }

  @Override
  public long purges() {
    return purges;
  }

  @Override
  public long changes() {
    return changesElsewhere + arrangement.head() + arrangement.droppedRows();
  }

  @Override
  public LongSupplier watch() {
    return new LongSupplier() {
      private long serial = -1;
      private long seen;

      @Override
      public long getAsLong() {
        long least = serial == arrangement.serial() ? earliestFrom(seen) : Long.MIN_VALUE;
        serial = arrangement.serial();
        seen = arrangement.head();
        return least;
      }
    };
  }

  private long earliestFrom(long position) {
    long least = Long.MAX_VALUE;
    for (long at = Math.max(position, arrangement.tail());
        at < arrangement.head();
        at = arrangement.segmentEnd(at)) {
      if (arrangement.rowOf(at) < arrangement.segmentAt(at).size()) {
        least = Math.min(least, arrangement.earliestFrom(at));
      }
    }
    return least;
  }

  @Override
  public long leastClock() {
    return arrangement.leastClock();
  }

  @Override
  public long greatestClock() {
    return arrangement.greatestClock();
  }

  @Override
  public Search newSearch() {
    return new KeySearch();
  }

  /** Walks the links of an ordinary key, and the index of a hot one. */
  private final class KeySearch implements Search {
    /** Most searches end at their first row, so each look at the index takes twice as many. */
    private static final int MOST_ROWS_PER_LOOK = 64;

    private byte[] key = {};
    private long position = Arrangement.NONE;
    private long firstPosition;

    // Of a hot key: the entry that was looked at last, and some that follow it.
    private ClockIndex.@Nullable Entry last;
    private Iterator<ClockIndex.Entry> ahead = Collections.emptyIterator();
    private int rowsPerLook;
    private long from;
    private long through;
    private long steps;
    private @Nullable RowListing listing;

    @Override
    public void startOnAll(long earliest, long latest) {
      listing = new RowListing(arrangement, columns, earliest, latest);
    }

    @Override
    public void start(byte[] wanted, long earliest, long latest) {
      listing = null;
      searchListeners.forEach(listener -> listener.accept(wanted));
      if (isEmpty()) {
        position = Arrangement.NONE;
        last = null;
        return;
      }
      Arrangement.Key found = foundKeys.get(arrangement, wanted);
      if (found == null) {
        found = arrangement.findKey(wanted);
        foundKeys.put(arrangement, wanted, found);
      }
      searches++;
      key = wanted;
      from = Math.max(earliest, searchedFrom);
      through = latest;
      firstPosition = arrangement.firstPositionOf(from);
      position = found.lastRow();
      last = found.isHot() ? new ClockIndex.Entry(found.id(), from, Arrangement.NONE) : null;
      ahead = Collections.emptyIterator();
      rowsPerLook = 1;
    }

    @Override
    public byte @Nullable [] next() {
      if (listing != null) {
        return nextListed(listing);
      }
      return last == null ? nextByLink() : nextByTime(last);
    }

    private byte @Nullable [] nextListed(RowListing all) {
      byte[] row = all.next();
      steps++;
      if (row != null && row.length > 0) {
        foundRows.add(all.position(), row.length);
      }
      return row;
    }

    @Override
    public long steps() {
      return steps;
    }

    private byte @Nullable [] nextByLink() {
      while (position >= Math.max(firstPosition, arrangement.tail())) {
        steps++;
        linksFollowed++;
        long current = position;
        long clock = arrangement.get(current, arrangement.clockColumn());
        position = arrangement.previous(current);
        if (from <= clock && clock <= through) {
          rowsGiven++;
          return rowOfKey(current);
        }
      }
      return null;
    }

    /** Once the key's last row has been dropped, its id may be another key's. */
    private byte @Nullable [] nextByTime(ClockIndex.Entry after) {
      for (ClockIndex.Entry entry = after;
          position >= arrangement.tail() && hasMoreAfter(entry); ) {
        steps++;
        entry = ahead.next();
        last = entry;
        if (entry.position() >= arrangement.tail()) {
          return rowOfKey(entry.position());
        }
      }
      return null;
    }

    private boolean hasMoreAfter(ClockIndex.Entry entry) {
      if (!ahead.hasNext() && rowsPerLook > 0) {
        rowsPerLook = Math.min(2 * rowsPerLook, MOST_ROWS_PER_LOOK);
        List<ClockIndex.Entry> found = arrangement.hotRows().after(entry, through, rowsPerLook);
        rowsPerLook = found.size() < rowsPerLook ? 0 : rowsPerLook;
        ahead = found.iterator();
      }
      return ahead.hasNext();
    }

    /** The key's text is at hand, and need not be looked up. */
    private byte[] rowOfKey(long row) {
      out.clear();
      for (int column : columns) {
        if (column == arrangement.keyColumn()) {
          out.raw(key);
        } else {
          arrangement.write(row, column, out);
        }
      }
      foundRows.add(row, out.size());
      return out.toBytes();
    }
  }
}
