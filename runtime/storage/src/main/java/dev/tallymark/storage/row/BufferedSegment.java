package dev.tallymark.storage.row;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** A segment in the write buffer. Several threads may fill rows of their own at once. */
public final class BufferedSegment implements Segment {
  private static final int INDEXED_WORD_BYTES = 80;

  /** Finding the rows of a word costs about as much as a look at so many rows. */
  private static final int ROWS_PER_SEARCH = 8;

  /** The rows of each word of one column. The first reader after an append brings it up to date. */
  private static final class RowsByWord {
    final Long2ObjectOpenHashMap<IntArrayList> rows = new Long2ObjectOpenHashMap<>(0);
    volatile int size;

    synchronized void extend(long[] words, int end) {
      for (int row = size; row < end; row++) {
        rows.computeIfAbsent(words[row], _ -> new IntArrayList(2)).add(row);
      }
      size = end;
    }
  }

  private final long start;
  private final long[][] words;
  private final byte[][][] texts;
  private final List<ColumnKind> kinds;
  private final RowsByWord[] indexes;
  private int size;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;
  private long textBytes;

  BufferedSegment(long start, List<ColumnKind> kinds) {
    this.start = start;
    this.kinds = kinds;
    words = new long[kinds.size()][0];
    texts = new byte[kinds.size()][0][];
    indexes = Stream.generate(RowsByWord::new).limit(kinds.size()).toArray(RowsByWord[]::new);
  }

  /** Adds rows, which must be given room and be filled before anything reads them. */
  void extend(int rows) {
    size += rows;
  }

  void makeRoom(int leastRows, int mostRows) {
    if (size > words[0].length) {
      reserve(Math.clamp(Math.max(size, 2 * words[0].length), leastRows, mostRows));
    }
  }

  private void reserve(int capacity) {
    for (int column = 0; column < words.length; column++) {
      words[column] = Arrays.copyOf(words[column], capacity);
      if (kinds.get(column) == ColumnKind.SYMBOL) {
        texts[column] = Arrays.copyOf(texts[column], capacity);
      }
    }
  }

  /** A column's words by row, to be filled. */
  public long[] words(int column) {
    return words[column];
  }

  /** A column's texts by row, to be filled where the word is a hash. */
  public byte[][] texts(int column) {
    return texts[column];
  }

  /** These rows have been filled, with texts that take so much memory. */
  public void filled(int from, int to, long bytesOfTexts) {
    long[] clocks = words[kinds.indexOf(ColumnKind.CLOCK)];
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = from; row < to; row++) {
      least = Math.min(least, clocks[row]);
      greatest = Math.max(greatest, clocks[row]);
    }
    synchronized (this) {
      earliest = Math.min(earliest, least);
      latest = Math.max(latest, greatest);
      textBytes += bytesOfTexts;
    }
  }

  long textBytes() {
    return textBytes;
  }

  long heapBytes() {
    long bytes = textBytes;
    for (int column = 0; column < words.length; column++) {
      bytes += (long) Long.BYTES * words[column].length;
      bytes += (long) Integer.BYTES * (texts[column].length + indexes[column].size);
      bytes += (long) INDEXED_WORD_BYTES * indexes[column].rows.size();
    }
    return bytes;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long earliest() {
    return earliest;
  }

  @Override
  public long latest() {
    return latest;
  }

  @Override
  public long get(int row, int column) {
    return words[column][row];
  }

  @Override
  public long touch(int row, int column) {
    return get(row, column);
  }

  @Override
  public void gather(int column, long[] rows, int count) {
    long[] own = words[column];
    for (int i = 0; i < count; i++) {
      rows[i] = own[(int) rows[i]];
    }
  }

  @Override
  public byte[] text(int row, int column) {
    return texts[column][row];
  }

  private Long2ObjectOpenHashMap<IntArrayList> rowsByWord(int column) {
    RowsByWord index = indexes[column];
    if (index.size < size) {
      index.extend(words[column], size);
    }
    return index.rows;
  }

  @Override
  public int distinctWords(int column) {
    return rowsByWord(column).size();
  }

  @Override
  public void markAny(int column, LongSet wanted, int from, int to, BitSet marks) {
    if (isQuickerToScan(wanted, to - from)) {
      for (int row = from; row < to; row++) {
        if (wanted.contains(words[column][row])) {
          marks.set(row);
        }
      }
      return;
    }
    for (LongIterator each = wanted.iterator(); each.hasNext(); ) {
      if (rowsByWord(column).get(each.nextLong()) instanceof IntArrayList rows) {
        for (int i = placeOf(from, rows); i < rows.size() && rows.getInt(i) < to; i++) {
          marks.set(rows.getInt(i));
        }
      }
    }
  }

  @Override
  public int skipOthers(int column, LongSet wanted, int from) {
    int first = from;
    for (; first < size && isQuickerToScan(wanted, first - from); first++) {
      if (wanted.contains(words[column][first])) {
        return first;
      }
    }
    int found = size;
    for (LongIterator each = wanted.iterator(); first < size && each.hasNext(); ) {
      if (rowsByWord(column).get(each.nextLong()) instanceof IntArrayList rows
          && rows.getInt(rows.size() - 1) >= first) {
        found = Math.min(found, rows.getInt(placeOf(first, rows)));
      }
    }
    return found;
  }

  private static boolean isQuickerToScan(LongSet wanted, int rows) {
    return rows <= ROWS_PER_SEARCH * wanted.size();
  }

  /** Where the first of some ascending rows is that is not before this one. */
  private static int placeOf(int row, IntArrayList rows) {
    int place = Arrays.binarySearch(rows.elements(), 0, rows.size(), row);
    return place < 0 ? ~place : place;
  }

  @Override
  public void read(int column, int from, int to, long[] into) {
    System.arraycopy(words[column], from, into, 0, to - from);
  }

  @Override
  public long leastFrom(int from, int column) {
    long[] own = words[column];
    long least = Long.MAX_VALUE;
    for (int row = from; row < size; row++) {
      least = Math.min(least, own[row]);
    }
    return least;
  }
}
