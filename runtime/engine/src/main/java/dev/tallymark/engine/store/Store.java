package dev.tallymark.engine.store;

import static dev.tallymark.engine.store.Rows.NONE;

import dev.tallymark.engine.Pages;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tuples of one shape, with their indexes and origins. It is a set if it has an index, and a bag
 * otherwise. A row that is added can be told from a repeat at once, but queries see it only when it
 * is published: that is what makes evaluation semi-naive.
 */
public final class Store {
  private static final Watch[] NO_WATCHES = {};

  private static final class Watch {
    final int column;
    long least = Long.MIN_VALUE;

    Watch(int column) {
      this.column = column;
    }
  }

  private final List<Type> types;
  private final boolean frugal;
  private final Pages pages;
  private final int arity;
  private final Rows rows;
  private final Origins origins;
  private final Bits hidden = new Bits();
  private final Bits unchanged = new Bits();
  private final long[] scratch;

  // The first one tells repeats.
  private Index[] indexes = new Index[0];
  private Watch[] watches = NO_WATCHES;
  private boolean probed;
  private int savedNumber = NONE;
  private @Nullable Still still;
  private @Nullable Symbols marking;

  public Store(List<Type> types) {
    this(types, false, Pages.HEAP);
  }

  /** A frugal store gives up some speed for fuller hash tables. */
  public Store(List<Type> types, boolean frugal, Pages pages) {
    this.pages = pages;
    this.frugal = frugal;
    this.types = types;
    arity = types.size();
    rows = new Rows(arity, pages);
    origins = new Origins(rows, arity);
    scratch = new long[arity];
  }

  public List<Type> types() {
    return types;
  }

  public Rows rows() {
    return rows;
  }

  /** An index on these columns, in rising order, that is then sorted by one more, or by any. */
  public Index index(int[] key, int rangeColumn) {
    for (Index index : indexes) {
      if (index.serves(key, rangeColumn)) {
        return index;
      }
    }
    IntStream others =
        IntStream.range(0, arity).filter(c -> c != rangeColumn && Arrays.binarySearch(key, c) < 0);
    int[] order = IntStream.concat(IntStream.of(rangeColumn), others).filter(c -> c >= 0).toArray();
    var index = new Index(rows, key, order, new Slots(frugal, pages));
    indexes = Arrays.copyOf(indexes, indexes.length + 1);
    indexes[indexes.length - 1] = index;
    // The longest key has the smallest trees.
    Arrays.sort(indexes, Comparator.comparingInt(Index::keyLength).reversed());
    return index;
  }

  /** How many words its indexes read, between them, to take in one row. */
  public int indexedWords() {
    return indexes.length * arity;
  }

  /** Notes that a query looks rows up here. */
  public void markProbed() {
    probed = true;
  }

  public boolean isProbed() {
    return probed;
  }

  /** Call this once every query has asked for its index. */
  public void makeSet() {
    if (indexes.length == 0) {
      index(IntStream.range(0, arity).toArray(), -1);
    }
  }

  public boolean isSet() {
    return indexes.length > 0;
  }

  /** The new row, or none for a repeat. */
  public int add(long[] tuple, long stamp, Need need) {
    int row = append(tuple, stamp, need);
    return indexes.length == 0 || enter(row, tuple) ? row : NONE;
  }

  /** The first half of {@link #add}: a row that may yet turn out to be a repeat. */
  public int append(long[] tuple, long stamp, Need need) {
    int row = savedNumber == NONE ? rows.allocate() : rows.allocate(savedNumber);
    savedNumber = NONE;
    rows.write(row, tuple, arity);
    if (indexes.length > 0) {
      hidden.set(row);
    }
    origins.set(row, stamp, need);
    if (marking != null) {
      mark(row, marking);
    }
    return row;
  }

  /** The second half, for a set. A repeat is released, and gives false. */
  public boolean enter(int row) {
    read(row, scratch);
    return enter(row, scratch);
  }

  /** The same, for one who has read the row. */
  public boolean enter(int row, long[] tuple) {
    if (indexes[0].insert(row, tuple)) {
      return true;
    }
    release(row);
    return false;
  }

  /** Brings into the cache what it takes to enter, publish or remove these rows. */
  public void fetch(IntArrayList some) {
    rows.fetch(some.elements(), some.size());
    fetchCopies(this, some.elements(), 0, some.size());
  }

  /** Brings into the cache what it takes to add copies of some rows of a store of this shape. */
  public void fetchCopies(Store source, int[] some, int from, int to) {
    for (Index index : indexes) {
      for (int i = from; i < to; i++) {
        source.read(some[i], scratch);
        index.expect(scratch);
      }
      index.fetchExpected();
    }
  }

  /** Brings into the cache the bits that change when these rows are removed. */
  public void fetchMarks(int[] some, int count) {
    hidden.fetch(some, count);
    rows.fetchMarks(some, count);
  }

  /**
   * Each call of the result gives the least value in this column among the rows that have been
   * published or changed since the last call. It is the greatest {@code long} if none has.
   */
  public LongSupplier watch(int column) {
    var watch = new Watch(column);
    watches = Arrays.copyOf(watches, watches.length + 1);
    watches[watches.length - 1] = watch;
    return () -> {
      long least = watch.least;
      watch.least = Long.MAX_VALUE;
      return least;
    };
  }

  private void tellWatches(int row) {
    for (Watch watch : watches) {
      watch.least = Math.min(watch.least, rows.get(row, watch.column));
    }
  }

  public void publish(int row) {
    tellWatches(row);
    if (indexes.length > 1) {
      read(row, scratch);
      for (int i = 1; i < indexes.length; i++) {
        indexes[i].insert(row, scratch);
      }
    }
    if (indexes.length > 0) {
      hidden.clear(row);
    }
  }

  public boolean isPublished(int row) {
    return !hidden.has(row);
  }

  /** For a number that may have been released since: whether a query could find its row. */
  public boolean holdsPublished(int row) {
    return indexes.length > 0 && rows.isInUse(row) && isPublished(row);
  }

  public void remove(int row) {
    withdraw(row);
    release(row);
  }

  /** The first half of {@link #remove}: nothing finds the row any more, but its number is taken. */
  public void withdraw(int row) {
    if (indexes.length > 0) {
      read(row, scratch);
      for (int i = isPublished(row) ? indexes.length - 1 : 0; i >= 0; i--) {
        indexes[i].remove(scratch);
      }
      hidden.set(row);
    }
  }

  /** Whoever saves rows adds them to this set. They leave it when they change or go. */
  public Bits unchanged() {
    return unchanged;
  }

  /** The next row that is added was saved under this number, and gets it again. */
  public void expectSavedRow(int row) {
    savedNumber = row;
    unchanged.set(row);
  }

  /** The row is not, or no longer, as a layer has it. */
  public void noteChange(int row) {
    if (unchanged.has(row)) {
      unchanged.clear(row);
    }
  }

  public void release(int row) {
    noteChange(row);
    if (still == null || !still.keeps(row)) {
      origins.forget(row);
      rows.free(row);
    }
  }

  /** The index that {@link #find} uses. */
  public Index primary() {
    return indexes[0];
  }

  /** The row of a set that equals the tuple, or none. */
  public int find(long[] tuple) {
    return indexes[0].find(tuple);
  }

  public void read(int row, long[] tuple) {
    rows.read(row, tuple, arity);
  }

  public long stamp(int row) {
    return origins.stamp(row);
  }

  public Need need(int row) {
    return origins.need(row);
  }

  /** Changes a value that no index needs to find the row, and adds to what the row relies on. */
  public void update(int row, int column, long value, long stamp, Need need) {
    if (still != null) {
      still.handOver(row);
    }
    noteChange(row);
    long latest = Math.max(stamp, stamp(row));
    rows.set(row, column, value);
    tellWatches(row);
    origins.set(row, latest, need(row).and(need));
  }

  /** For a store whose rows have no needs. */
  public void clear() {
    rows.clear();
    unchanged.retainAll(new Bits());
    for (Index index : indexes) {
      index.clear();
    }
  }

  /** The rows that it has now, but for some. There is one at a time. */
  public Still still(Bits except, IntConsumer reader) {
    Invariant.check(still == null, "a store is saved once at a time");
    still = new Still(this, rows.allBut(except), reader);
    return still;
  }

  /** Whether the row has been released, and is numbered only for the sake of a {@link Still}. */
  public boolean isGone(int row) {
    return still != null && still.aloneKeeps(row);
  }

  void moveOn() {
    still = null;
  }

  public boolean hasSymbols() {
    return types.contains(Type.SYMBOL);
  }

  public void mark(int row, Symbols symbols) {
    for (int column = 0; column < arity; column++) {
      if (types.get(column) == Type.SYMBOL) {
        symbols.mark(rows.get(row, column));
      }
    }
  }

  /** Null ends it. */
  public void markNewRowsIn(@Nullable Symbols symbols) {
    marking = symbols;
  }

  /** About how much of it stays on the heap, wherever its pages are. */
  public long unpagedBytes() {
    return Math.min(bytes(), Pages.pageBytes()) + rows.size() / 2 + origins.unpagedBytes();
  }

  public long bytes() {
    long bytes = rows.bytes() + rows.size() / 2 + origins.bytes();
    for (Index index : indexes) {
      bytes += index.bytes();
    }
    return bytes;
  }
}
