package dev.tallymark.engine.store;

import static dev.tallymark.engine.store.Rows.NONE;

import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Tuples of one shape, with their indexes and origins. It is a set if it has an index, and a bag
 * otherwise. A row that is added can be told from a repeat at once, but queries see it only when it
 * is published: that is what makes evaluation semi-naive.
 */
public final class Store {
  private final List<Type> types;
  private final boolean frugal;
  private final int arity;
  private final Rows rows;
  private final Origins origins;
  private final Bits hidden = new Bits();
  private final long[] scratch;

  // The first one tells repeats.
  private Index[] indexes = new Index[0];
  private boolean probed;

  public Store(List<Type> types) {
    this(types, false);
  }

  /** A frugal store gives up some speed for fuller hash tables. */
  public Store(List<Type> types, boolean frugal) {
    this.frugal = frugal;
    this.types = types;
    arity = types.size();
    rows = new Rows(arity);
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
    var index = new Index(rows, key, order, frugal);
    indexes = Arrays.copyOf(indexes, indexes.length + 1);
    indexes[indexes.length - 1] = index;
    // The longest key has the smallest trees.
    Arrays.sort(indexes, Comparator.comparingInt(Index::keyLength).reversed());
    return index;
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

  /** The new row, or none for a repeat. */
  public int add(long[] tuple, long stamp, Need need) {
    int row = append(tuple, stamp, need);
    return indexes.length == 0 || enter(row, tuple) ? row : NONE;
  }

  /** The first half of {@link #add}: a row that may yet turn out to be a repeat. */
  public int append(long[] tuple, long stamp, Need need) {
    int row = rows.allocate();
    long[] page = rows.page(row);
    int offset = rows.offset(row);
    for (int column = 0; column < arity; column++) {
      page[offset + column] = tuple[column];
    }
    if (indexes.length > 0) {
      hidden.set(row);
    }
    origins.set(row, stamp, need);
    return row;
  }

  /** The second half, for a set. A repeat is released, and gives false. */
  public boolean enter(int row) {
    read(row, scratch);
    return enter(row, scratch);
  }

  private boolean enter(int row, long[] tuple) {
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

  public void publish(int row) {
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

  public void release(int row) {
    origins.forget(row);
    rows.free(row);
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
    long[] page = rows.page(row);
    int offset = rows.offset(row);
    for (int column = 0; column < arity; column++) {
      tuple[column] = page[offset + column];
    }
  }

  public long stamp(int row) {
    return origins.stamp(row);
  }

  public Need need(int row) {
    return origins.need(row);
  }

  /** Changes a value that no index needs to find the row, and adds to what the row relies on. */
  public void update(int row, int column, long value, long stamp, Need need) {
    long latest = Math.max(stamp, stamp(row));
    rows.set(row, column, value);
    origins.set(row, latest, need(row).and(need));
  }

  /** For a store whose rows have no needs. */
  public void clear() {
    rows.clear();
    for (Index index : indexes) {
      index.clear();
    }
  }

  public void markSymbols(LongConsumer mark) {
    int[] columns = IntStream.range(0, arity).filter(c -> types.get(c) == Type.SYMBOL).toArray();
    for (int row = rows.after(NONE); row != NONE && columns.length > 0; row = rows.after(row)) {
      for (int column : columns) {
        mark.accept(rows.get(row, column));
      }
    }
  }

  public long bytes() {
    long bytes = rows.bytes() + origins.bytes();
    for (Index index : indexes) {
      bytes += index.bytes();
    }
    return bytes;
  }
}
