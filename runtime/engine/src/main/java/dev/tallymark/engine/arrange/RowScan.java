package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.key.KeyProbe;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayList;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads all the rows of an arrangement in order of arrival, those that come meanwhile included. It
 * uses the arrangement's workers, so only the owner's thread may call it.
 */
public final class RowScan {
  /** Consecutive rows of one segment. */
  private record Batch(long start, int count) {}

  /** The first rows of a batch. */
  private record Encoded(Out rows, int count) {}

  private final Arrangement rows;
  private final ArrangementLimits limits;
  private final LongPredicate isLeftOut;
  private int batchRows;
  private boolean areWide;
  private long position;

  /** {@code isLeftOut} is asked about positions, on the workers. */
  public RowScan(Arrangement rows, LongPredicate isLeftOut) {
    this.isLeftOut = isLeftOut;
    this.rows = rows;
    limits = rows.context().limits;
    batchRows = limits.batchRows();
  }

  public RowScan(Arrangement rows) {
    this(rows, _ -> false);
  }

  public boolean hasMore() {
    return Math.max(position, rows.tail()) < rows.head();
  }

  /**
   * At most so many rows, and fewer if they are wide, as {@link Arrangement#append} takes them.
   * Empty if it has had all, or has left all these out.
   */
  public byte[] next(int count) {
    var batches = new ArrayList<Batch>();
    position = Math.max(position, rows.tail());
    for (int left = areWide ? Math.min(count, batchRows) : count;
        left > 0 && position < rows.head(); ) {
      int rest = rows.segmentAt(position).size() - rows.rowOf(position);
      int taken = Math.min(rest, Math.min(left, batchRows));
      if (taken > 0) {
        batches.add(new Batch(position, taken));
        position += taken;
        left -= taken;
      } else {
        position = rows.segmentEnd(position);
      }
    }
    Encoded[] encoded = new Encoded[batches.size()];
    rows.context().workers.run(encoded.length, (i, _) -> encoded[i] = encode(batches.get(i)));
    var out = new Out(Stream.of(encoded).mapToInt(some -> some.rows.size()).sum());
    for (int i = 0; i < encoded.length; i++) {
      out.raw(encoded[i].rows.toBytes());
      areWide = encoded[i].count < batches.get(i).count;
      batchRows = Math.min(limits.batchRows(), 2 * (areWide ? encoded[i].count : batchRows));
      if (areWide) {
        position = batches.get(i).start + encoded[i].count;
        break;
      }
    }
    return out.toBytes();
  }

  private Encoded encode(Batch batch) {
    Segment segment = rows.segmentAt(batch.start);
    int first = rows.rowOf(batch.start);
    long[][] words = new long[rows.spec().width()][];
    for (int column = 0; column < words.length; column++) {
      words[column] = LongStream.range(first, first + (long) batch.count).toArray();
      segment.gather(column, words[column], batch.count);
    }
    KeyProbe keys = rows.findTexts(words[rows.keyColumn()]);
    var out = new Out(batch.count * words.length * Long.BYTES);
    int row = 0;
    for (; row < batch.count && out.size() < limits.batchBytes(); row++) {
      if (isLeftOut.test(batch.start + row)) {
        continue;
      }
      for (int column = 0; column < words.length; column++) {
        long word = words[column][row];
        if (column == rows.keyColumn()) {
          keys.writeText(row, out);
        } else if (rows.hasSymbols(column)) {
          Values.writeSymbol(out, segment.textOf(word, first + row, column));
        } else {
          Values.writeNumber(out, word);
        }
      }
    }
    return new Encoded(out, row);
  }
}
