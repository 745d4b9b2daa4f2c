package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import java.util.List;

/**
 * Turns rows in the form of {@link Values} into words: a number as it is, a key as its id, and
 * another symbol as its id in the dictionary. It takes a batch at a time, so that the cache misses
 * of their keys overlap.
 */
final class RowDecoder {
  static final int BATCH_ROWS = 64;

  /** Of the keys of the present batch. */
  final long[] hashes = new long[BATCH_ROWS];

  private final SymbolTable keys;
  private final ValueDictionary values;
  private final int keyColumn;
  private final boolean[] symbolic;
  private final Values.Reader reader = new Values.Reader();
  private final int[] likelyIds = new int[BATCH_ROWS];

  /** Row by row, each number, and where each symbol starts and how long it is. */
  private final long[] parsed;

  /** In the same order, the hash of each symbol that does not repeat the row before. */
  private final long[] symbolHashes;

  private final boolean[] repeated;
  private final long[] rareHashes;
  private final int[] rareIds;
  private byte[] encoded = {};

  RowDecoder(List<Type> types, int keyColumn, SymbolTable keys, ValueDictionary values) {
    this.keys = keys;
    this.values = values;
    this.keyColumn = keyColumn;
    symbolic = new boolean[types.size()];
    for (int column = 0; column < symbolic.length; column++) {
      symbolic[column] = types.get(column) == Type.SYMBOL;
    }
    parsed = new long[BATCH_ROWS * symbolic.length];
    symbolHashes = new long[parsed.length];
    repeated = new boolean[parsed.length];
    rareHashes = new long[parsed.length];
    rareIds = new int[parsed.length];
  }

  /** Whether the column's words are ids in the dictionary. */
  boolean isInDictionary(int column) {
    return symbolic[column] && column != keyColumn;
  }

  boolean areWhole(byte[] rows) {
    var check = new Values.Reader();
    check.open(rows);
    try {
      while (check.hasMore()) {
        for (boolean isSymbol : symbolic) {
          if (check.next() != isSymbol) {
            return false;
          }
        }
      }
      return true;
    } catch (In.Malformed _) {
      return false;
    }
  }

  void open(byte[] rows) {
    encoded = rows;
    reader.open(rows);
  }

  /** Checks the next rows and hashes their keys. Returns how many there are. */
  int nextBatch() {
    int count = 0;
    for (int at = 0; count < BATCH_ROWS && reader.hasMore(); count++) {
      for (int column = 0; column < symbolic.length; column++) {
        int start = reader.position();
        if (reader.next() != symbolic[column]) {
          throw new In.Malformed("column " + column + " has a value of another type");
        }
        int length = reader.position() - start;
        parsed[at++] =
            symbolic[column] || column == keyColumn
                ? (long) start << Integer.SIZE | length
                : reader.number();
        if (column == keyColumn) {
          hashes[count] = keys.hash(encoded, start, length);
        }
      }
    }
    keys.prefetch(hashes, count, likelyIds);
    prefetchSymbols(count);
    return count;
  }

  /**
   * Retains the symbols of one row of the batch. Rows must be decoded in order, into the same
   * array.
   *
   * @param first where in the array the first column goes
   */
  void decode(int row, long[] words, int first) {
    for (int column = 0; column < symbolic.length; column++) {
      int at = row * symbolic.length + column;
      long value = parsed[at];
      int start = (int) (value >>> Integer.SIZE);
      if (column == keyColumn) {
        words[first + column] = intern(row, start, (int) value);
      } else if (!symbolic[column]) {
        words[first + column] = value;
      } else if (repeated[at]) {
        values.retain((int) words[first + column]);
      } else {
        words[first + column] = values.retain(symbolHashes[at], encoded, start, (int) value);
      }
    }
  }

  private void prefetchSymbols(int rows) {
    int width = symbolic.length;
    int rare = 0;
    for (int column = 0; column < width; column++) {
      for (int at = column; isInDictionary(column) && at < rows * width; at += width) {
        repeated[at] = at >= width && repeats(parsed[at], parsed[at - width]);
        if (!repeated[at]) {
          long hash = values.hash(encoded, (int) (parsed[at] >>> Integer.SIZE), (int) parsed[at]);
          symbolHashes[at] = hash;
          rareHashes[rare] = hash;
          rare += values.isPopular(hash) ? 0 : 1;
        }
      }
    }
    values.prefetch(rareHashes, rare, rareIds);
  }

  private int intern(int row, int start, int length) {
    int likely = likelyIds[row];
    return likely != SymbolTable.ABSENT && keys.matches(likely, encoded, start, length)
        ? likely
        : keys.intern(hashes[row], encoded, start, length);
  }

  /** A depot's rows have much in common. Symbols begin with their lengths. */
  private boolean repeats(long symbol, long earlier) {
    int start = (int) (symbol >>> Integer.SIZE);
    int earlierStart = (int) (earlier >>> Integer.SIZE);
    for (int i = 0; i < (int) symbol; i++) {
      if (encoded[start + i] != encoded[earlierStart + i]) {
        return false;
      }
    }
    return true;
  }
}
