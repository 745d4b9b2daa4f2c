package dev.tallymark.storage.row;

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

  /** The text of a symbol whose word is a hash. It must not be changed. */
  byte[] text(int row, int column);

  /** The text of any symbol, whose word the caller has read. */
  default byte[] textOf(long word, int row, int column) {
    return Symbols.isHash(word) ? text(row, column) : Symbols.textOf(word);
  }

  /** How many different words a column has, or zero if {@link #findEqual} must look at each row. */
  int distinctWords(int column);

  /**
   * Finds the rows of a range that have a word in a column, in ascending order, until {@code found}
   * is full. Returns how many it found. Its cost follows that number, and not the range.
   */
  int findEqual(int column, long word, int from, int to, int[] found);
}
