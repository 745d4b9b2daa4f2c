package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Substring;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.node.link.FlagTest;
import dev.tallymark.node.link.RowMatcher;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one fact where it lies, with its columns located. One object serves for fact after
 * fact, and for all who look at each.
 */
final class LocatedFact {
  private byte[] bytes = {};

  /** Where each column starts, and then where the fact ends. */
  private int[] starts = new int[8];

  private int columns;
  private @Nullable AddedColumns added;

  /** The hashes of the columns whose bits are set in {@code hashed}. */
  private final long[] hashes = new long[Long.SIZE];

  /** The same for the numbers, and {@code decoded}. */
  private final long[] numbers = new long[Long.SIZE];

  private long decoded;
  private long hashed;
  private int hashedKey;
  private int shard;

  void open(FactBatch batch, int row) {
    open(batch.buffer(), batch.from(row), batch.to(row));
  }

  /** The same, with defaults for the added columns that the stored row leaves out. */
  void open(FactBatch batch, int row, AddedColumns gained) {
    open(batch, row);
    if (columns < gained.columns()) {
      open(gained.whole(toBytes()));
    }
    added = gained.isEmpty() ? null : gained;
  }

  void open(byte[] fact) {
    open(fact, 0, fact.length);
  }

  private void open(byte[] buffer, int from, int to) {
    bytes = buffer;
    added = null;
    hashed = 0;
    decoded = 0;
    hashedKey = -1;
    while ((columns = Values.locate(buffer, from, to, starts)) < 0) {
      starts = new int[2 * starts.length];
    }
  }

  long number(int column) {
    if (column >= numbers.length) {
      return Values.number(bytes, starts[column], 0);
    }
    if ((decoded & (1L << column)) == 0) {
      decoded |= 1L << column;
      numbers[column] = Values.number(bytes, starts[column], 0);
    }
    return numbers[column];
  }

  /** As {@link Values#hash} gives it. */
  long hash(int column) {
    if (column >= hashes.length) {
      return Values.hash(bytes, starts[column], starts[column + 1]);
    }
    if ((hashed & (1L << column)) == 0) {
      hashed |= 1L << column;
      hashes[column] = Values.hash(bytes, starts[column], starts[column + 1]);
    }
    return hashes[column];
  }

  long hash(PartTest.Part part) {
    int end = starts[part.column() + 1];
    int first = end - Values.symbolLength(bytes, starts[part.column()]);
    Substring found = Substring.of(bytes, first, end, part.start(), part.length());
    return Values.hash(bytes, found.from(), found.to());
  }

  boolean passes(RowMatcher matcher, long clock) {
    return matcher.passes(bytes, starts, clock);
  }

  /** Of the column's encoded value. */
  int length(int column) {
    return starts[column + 1] - starts[column];
  }

  /** See {@link Blinder#putToken}. */
  int blind(int column, Blinder blinder, byte[] target) {
    int length = Values.symbolLength(bytes, starts[column]);
    return blinder.putToken(bytes, starts[column + 1] - length, length, target);
  }

  boolean passes(FlagTest test) {
    return test.holds(bytes, starts);
  }

  int shardBy(int key, int shards) {
    if (hashedKey != key) {
      hashedKey = key;
      shard = Values.shardOfValue(bytes, starts[key], shards);
    }
    return shard;
  }

  /**
   * How many bytes it has outside these columns, which are in ascending order. Defaults of added
   * columns do not count, so the size is the same under every revision of the schema.
   */
  int sizeWithout(int[] some) {
    int size = starts[columns] - starts[0];
    for (int column : some) {
      size -= starts[column + 1] - starts[column];
    }
    for (int column = added == null ? columns : added.first(); column < columns; column++) {
      if (Arrays.binarySearch(some, column) < 0
          && requireNonNull(added).isDefault(column, bytes, starts[column], starts[column + 1])) {
        size -= starts[column + 1] - starts[column];
      }
    }
    return size;
  }

  /** Writes the columns from the first up to, but not including, the end. */
  void copy(int first, int end, Out out) {
    out.raw(bytes, starts[first], starts[end] - starts[first]);
  }

  byte[] toBytes() {
    return Arrays.copyOfRange(bytes, starts[0], starts[columns]);
  }
}
