package dev.tallymark.storage.table;

import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.key.KeyIds;
import dev.tallymark.storage.key.PieceKeys;
import dev.tallymark.storage.row.BufferedSegment;
import dev.tallymark.storage.row.Segments;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Appends rows to a table in three phases, each on several cores if there are enough rows: decoding
 * by piece, indexing by partition of the keys, and filling the columns by piece.
 */
final class Appender {

  /** Every partition visits every piece, so smaller ones are joined. */
  private static final int PIECE_BYTES = 512 << 10;

  /** So that a slow one idles no other worker. */
  private static final int PIECES_A_WORKER = 4;

  /** Less than any row takes. It only guesses whether some bytes are worth several cores. */
  private static final int LEAST_ROW_BYTES = 16;

  /** The rows of one array of bytes. */
  private static final class Piece {
    final NewRows rows;
    final PieceKeys keys;
    final LongSummaryStatistics clocks;

    boolean hasHotKeys;

    Piece(NewRows rows, PieceKeys keys, LongSummaryStatistics clocks) {
      this.clocks = clocks;
      this.rows = rows;
      this.keys = keys;
    }
  }

  private final RowTable table;
  private final Segments segments;
  private final Workers workers;
  private final TableLimits limits;

  Appender(RowTable table, Segments segments, Workers workers, TableLimits limits) {
    this.table = table;
    this.segments = segments;
    this.workers = workers;
    this.limits = limits;
  }

  /** Returns the least and the greatest of their clocks. If decoding fails, nothing is appended. */
  LongSummaryStatistics append(
      List<byte[]> encoded,
      long bytes,
      Function<List<byte[]>, NewRows> decoder,
      RowTable.Arrival arrival) {
    boolean areFew =
        bytes / LEAST_ROW_BYTES
            < (arrival == RowTable.Arrival.LIVE ? limits.segmentRows() : limits.parallelRows());
    Workers cores = areFew ? Workers.ALONE : workers;
    long pieceBytes = areFew ? bytes : bytes / cores.count() / PIECES_A_WORKER;
    List<List<byte[]>> groups = groupsOf(encoded, Math.min(PIECE_BYTES, pieceBytes));
    var pieces = new Piece[groups.size()];
    int partitionBits = table.keys().partitionBitsFor(bytes);
    Workers.Task decode =
        (i, _) -> pieces[i] = pieceOf(decoder.apply(groups.get(i)), partitionBits);
    workers.besideReaders(() -> cores.run(pieces.length, decode));
    var keys = new ArrayList<PieceKeys>(pieces.length);
    var clocks = new LongSummaryStatistics();
    for (Piece piece : pieces) {
      piece.keys.beginAt(segments.head() + clocks.getCount());
      keys.add(piece.keys);
      clocks.combine(piece.clocks);
    }
    table.keys().add(keys, bytes, cores, () -> fillAll(pieces, (int) clocks.getCount(), cores));
    return clocks;
  }

  /** The segments get their room only now, since each collection meanwhile would copy it. */
  private void fillAll(Piece[] pieces, int rows, Workers cores) {
    segments.extend(rows);
    cores.run(pieces.length, (i, _) -> fill(pieces[i]));
    if (Stream.of(pieces).anyMatch(piece -> piece.hasHotKeys)) {
      long[] added = new long[KeyIds.PARTITIONS];
      cores.run(added.length, (i, _) -> added[i] = indexHotRows(pieces, i));
      table.hotRows().endAdding(LongStream.of(added).sum(), segments.head());
    }
  }

  /** Each but the last has at least so many bytes. */
  private static List<List<byte[]>> groupsOf(List<byte[]> encoded, long leastBytes) {
    var groups = new ArrayList<List<byte[]>>();
    for (int first = 0, end = 0; first < encoded.size(); first = end) {
      long bytes = 0;
      do {
        bytes += encoded.get(end++).length;
      } while (end < encoded.size() && bytes < leastBytes);
      groups.add(encoded.subList(first, end));
    }
    return groups;
  }

  private Piece pieceOf(NewRows rows, int partitionBits) {
    long[] spans = rows.words[table.keyColumn()];
    return new Piece(
        rows,
        new PieceKeys(table.keys().hash(), rows.takeSource(), spans, rows.size, partitionBits),
        new LongSummaryStatistics(
            rows.size, rows.least(table.clockColumn()), rows.greatest(table.clockColumn()), 0));
  }

  private void fill(Piece piece) {
    NewRows rows = piece.rows;
    long[] links = new long[rows.size];
    for (int i = 0; i < rows.size; i++) {
      int row = piece.keys.row(i);
      long earlier = piece.keys.earlierState(i);
      rows.words[table.keyColumn()][row] = piece.keys.id(i);
      links[row] =
          earlier == KeyIds.NO_ROWS
              ? 0
              : piece.keys.firstPosition() + row - KeyIds.lastRow(earlier);
      piece.hasHotKeys |= KeyIds.count(earlier) + 1 >= limits.hotKeyRows();
    }
    for (int done = 0; done < rows.size; ) {
      var segment = (BufferedSegment) segments.at(piece.keys.firstPosition() + done);
      int at = segments.rowOf(piece.keys.firstPosition() + done);
      int count = Math.min(rows.size - done, segment.size() - at);
      for (int column = 0; column < rows.words.length; column++) {
        System.arraycopy(rows.words[column], done, segment.words(column), at, count);
        int texts = Math.min(count, rows.texts[column].length - done);
        if (texts > 0) {
          System.arraycopy(rows.texts[column], done, segment.texts(column), at, texts);
        }
      }
      System.arraycopy(links, done, segment.words(rows.words.length), at, count);
      segment.filled(at, at + count, rows.textBytes * count / rows.size);
      done += count;
    }
  }

  /** A key that turns hot brings all its earlier rows with it. Returns the number of rows. */
  private int indexHotRows(Piece[] pieces, int partition) {
    var fields = new LongArrayList();
    int count = 0;
    for (Piece piece : pieces) {
      int end = piece.keys.startOf(KeyIds.startOfPartition(partition + 1));
      for (int i = piece.keys.startOf(KeyIds.startOfPartition(partition)); i < end; i++) {
        long position = piece.keys.firstPosition() + piece.keys.row(i);
        int earlierRows = KeyIds.count(piece.keys.earlierState(i));
        for (; earlierRows + 1 >= limits.hotKeyRows() && position >= segments.tail(); count++) {
          fields.add(piece.keys.id(i));
          fields.add(table.get(position, table.clockColumn()));
          fields.add(position);
          position = earlierRows == limits.hotKeyRows() ? KeyIds.NONE : table.previous(position);
        }
      }
    }
    if (count > 0) {
      table.hotRows().add(partition, fields.toLongArray());
    }
    return count;
  }
}
