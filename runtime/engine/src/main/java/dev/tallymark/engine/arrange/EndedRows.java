package dev.tallymark.engine.arrange;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the rows of a reference's arrangement that no read after some time can find: those with a
 * later change of their key up to that time, and the deletions up to it. The arrangement must have
 * all changes of its keys through that time, but may link them by any column.
 *
 * <p>A first pass finds the keys that may have several rows, with two bits for each hash. So the
 * second needs memory only for those.
 */
public final class EndedRows {
  /** A set of numbers, most of which come in runs. */
  private static final class Positions {
    private final Long2LongOpenHashMap words = new Long2LongOpenHashMap();

    void add(long position) {
      words.mergeLong(position >>> 6, 1L << position, (old, bit) -> old | bit);
    }

    boolean has(long position) {
      return (words.get(position >>> 6) & 1L << position) != 0;
    }
  }

  /** One key in about this many is looked at again, though it has one row. */
  private static final int HASHES_PER_ROW = 64;

  private final Arrangement rows;
  private final long through;
  private final int deleted;
  private final int[] key;

  /** Rows from here on came after the search began. */
  private final long end;

  private final int hashes;
  private final BitSet seen = new BitSet();
  private final BitSet seenAgain = new BitSet();

  /** For each key that was seen again, its latest row so far, and the repeats of that. */
  private final Map<ByteBuffer, LongArrayList> latest = new HashMap<>();

  private final Positions ended = new Positions();
  private boolean isFirstPass = true;
  private long position;

  public EndedRows(Arrangement rows, Schema schema, long through) {
    this.rows = rows;
    this.through = through;
    Reference reference = Reference.of(schema.streams().get(rows.spec().stream()));
    deleted = rows.spec().columns().indexOf(reference.deleted());
    key = reference.key().stream().mapToInt(rows.spec().columns()::indexOf).toArray();
    end = rows.head();
    hashes = Math.clamp(rows.rows() * HASHES_PER_ROW, 1, 1 << 28);
  }

  public long through() {
    return through;
  }

  /** Looks at about so many rows, and says whether that was all. */
  public boolean search(int count) {
    for (int left = count; left > 0; left--) {
      position = Math.max(position, rows.tail());
      if (position >= end) {
        if (!isFirstPass) {
          latest.clear();
          return true;
        }
        isFirstPass = false;
        position = 0;
      } else if (rows.rowOf(position) >= rows.segmentAt(position).size()) {
        position = rows.segmentEnd(position);
      } else {
        lookAt(position++);
      }
    }
    return false;
  }

  public boolean areAny() {
    return !ended.words.isEmpty();
  }

  /** A row that came later with a clock up to its time is a repeat, perhaps of an ended one. */
  public boolean has(long row) {
    return row < end ? ended.has(row) : clockOf(row) <= through;
  }

  private void lookAt(long row) {
    if (clockOf(row) > through) {
      return;
    }
    int hash = hashOf(row);
    if (isFirstPass) {
      (seen.get(hash) ? seenAgain : seen).set(hash);
      return;
    }
    if (rows.get(row, deleted) != 0) {
      ended.add(row);
    }
    if (seenAgain.get(hash)) {
      compareWithLatest(row, latest.computeIfAbsent(keyOf(row), _ -> new LongArrayList(1)));
    }
  }

  private void compareWithLatest(long row, LongArrayList others) {
    long later = others.isEmpty() ? 0 : clockOf(row) - clockOf(others.getLong(0));
    if (later < 0) {
      ended.add(row);
      return;
    }
    if (later > 0) {
      others.forEach(ended::add);
      others.clear();
    }
    others.add(row);
  }

  private int hashOf(long row) {
    long hash = 0;
    for (int column : key) {
      hash = HashCommon.murmurHash3(hash + rows.get(row, column));
    }
    return Math.floorMod(hash, hashes);
  }

  private long clockOf(long row) {
    return rows.clockAt(row);
  }

  private ByteBuffer keyOf(long row) {
    var out = new Out();
    rows.write(row, key, out);
    return ByteBuffer.wrap(out.toBytes());
  }
}
