package dev.tallymark.storage.row;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/** Consecutive rows of a table, as columns of words. Any thread may read it between appends. */
public sealed interface Segment permits BufferedSegment, PackedSegment {
  /** The position of its first row. */
  long start();

  int size();

  /** The least clock of its rows. */
  long earliest();

  long latest();

  long get(int row, int column);

  /** Loads the memory that {@link #get} would read. The result means nothing. */
  long touch(int row, int column);

  /** Replaces the ascending numbers of some rows by their words in a column. */
  void gather(int column, long[] rows, int count);

  /** Copies the words of consecutive rows. */
  void read(int column, int from, int to, long[] into);

  /** The least word of a column, from this row on. */
  long leastFrom(int from, int column);

  /** The text of a symbol whose word is a hash. It must not be changed. */
  byte[] text(int row, int column);

  /** The text of any symbol, whose word the caller has read. */
  default byte[] textOf(long word, int row, int column) {
    return Symbols.isHash(word) ? text(row, column) : Symbols.textOf(word);
  }

  /** False only if no symbol of the column has a hash for its word. */
  default boolean mayHaveHashes(int column) {
    return true;
  }

  /** How many different words a column has, or zero if {@link #markAny} must look at each row. */
  int distinctWords(int column);

  /**
   * Marks the rows of a range that have one of some words in a column. Where the column has many
   * values, the cost follows the number of those rows, and not the range.
   */
  void markAny(int column, LongSet wanted, int from, int to, BitSet marks);

  /** No row from one up to the result has one of the words. It skips only what is quick to skip. */
  default int skipOthers(int column, LongSet wanted, int from) {
    return from;
  }
}
