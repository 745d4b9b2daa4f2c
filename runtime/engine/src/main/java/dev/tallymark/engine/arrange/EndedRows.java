package dev.tallymark.engine.arrange;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the rows of a reference's arrangement that no read after some time can find: those with a
 * later change of their key up to that time, and the deletions up to it. The arrangement must have
 * all changes through that time.
 */
public final class EndedRows {
  /** A set of positions, most of which come in runs. */
  private static final class Positions {
    private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();

    void add(long position) {
      words.mergeLong(position >>> 6, 1L << position, (old, bit) -> old | bit);
    }

    boolean has(long position) {
      return (words.get(position >>> 6) & 1L << position) != 0;
    }
  }

  private final Arrangement rows;
  private final long through;
  private final int deleted;

  /** The columns of the reference's key, but for the one by which the rows are linked. */
  private final int[] restOfKey;

  /** Rows from here on came after the search began. */
  private final long end;

  private final Positions visited = new Positions();
  private final Positions ended = new Positions();

  /** The starts of the segments that it has yet to finish. It goes backwards. */
  private final LongArrayList segments = new LongArrayList();

  private long position;

  public EndedRows(Arrangement rows, Schema schema, long through) {
    this.rows = rows;
    this.through = through;
    Reference reference = Reference.of(schema.streams().get(rows.spec().stream()));
    deleted = rows.spec().columns().indexOf(reference.deleted());
    restOfKey =
        reference.key().stream()
            .filter(column -> column != rows.spec().key())
            .mapToInt(rows.spec().columns()::indexOf)
            .toArray();
    end = rows.head();
    for (long at = rows.tail(); at < end; at = rows.segmentEnd(at)) {
      segments.add(at);
    }
    position = end;
  }

  public long through() {
    return through;
  }

  /** Looks at about so many rows, and says whether that was all. */
  public boolean search(int count) {
    for (int left = count; left > 0 && !segments.isEmpty(); ) {
      long start = segments.topLong();
      position =
          start < rows.tail() ? start : Math.min(position, start + rows.segmentAt(start).size());
      for (; left > 0 && position > start; left--) {
        position--;
        if (!visited.has(position) && (hasEarlierRow(position) || isDeletion(position))) {
          left -= searchKeyOf(position);
        }
      }
      if (position == start) {
        segments.popLong();
      }
    }
    return segments.isEmpty();
  }

  public boolean areAny() {
    return !ended.words.isEmpty();
  }

  /** A row that came later with a clock up to its time is a repeat, perhaps of an ended one. */
  public boolean has(long row) {
    return row < end ? ended.has(row) : clockOf(row) <= through;
  }

  /** Returns how many rows are linked to this one, which is the last of them. */
  private int searchKeyOf(long last) {
    Map<ByteBuffer, Long> latest = new HashMap<>();
    var closed = new LongArrayList();
    int count = 0;
    for (long row = last; row >= rows.tail(); row = rows.previous(row), count++) {
      visited.add(row);
      if (clockOf(row) <= through) {
        closed.add(row);
        latest.merge(restOfKey(row), clockOf(row), Math::max);
      }
    }
    for (int i = 0; i < closed.size(); i++) {
      long row = closed.getLong(i);
      if (isDeletion(row) || clockOf(row) < latest.getOrDefault(restOfKey(row), through)) {
        ended.add(row);
      }
    }
    return count;
  }

  private boolean hasEarlierRow(long row) {
    return rows.previous(row) >= rows.tail();
  }

  private boolean isDeletion(long row) {
    return rows.get(row, deleted) != 0;
  }

  private long clockOf(long row) {
    return rows.get(row, rows.clockColumn());
  }

  private ByteBuffer restOfKey(long row) {
    var out = new Out();
    rows.write(row, restOfKey, out);
    return ByteBuffer.wrap(out.toBytes());
  }
}
