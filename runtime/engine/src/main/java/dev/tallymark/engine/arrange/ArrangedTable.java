package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.RowSource;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.key.ClockIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One program's view of an arrangement: its own columns of the rows from its {@code since} on. The
 * arrangement may have rows that fail the view's guards. The plan's steps test those again.
 */
final class ArrangedTable implements RowSource {
  private final ArrangementSpec spec;
  private final int keyColumn;
  private final int clockColumn;
  private final long since;
  private final Out out = new Out();
  private final List<Consumer<byte[]>> searchListeners = new ArrayList<>(0);
  private Arrangement arrangement;
  private int[] columns = {};

  ArrangedTable(Schema schema, ArrangementSpec spec, long since, Arrangement arrangement) {
    this.spec = spec;
    this.since = since;
    this.arrangement = arrangement;
    keyColumn = spec.keyIndex();
    clockColumn = spec.clockIndex(schema);
    bind(arrangement);
  }

  /** No search may be under way. */
  void bind(Arrangement other) {
    Invariant.check(other.spec().covers(spec), "an arrangement has all that its readers read");
    arrangement = other;
    columns = spec.positionsIn(other.spec());
  }

  Arrangement arrangement() {
    return arrangement;
  }

  /** Those that are told the key of each search. */
  List<Consumer<byte[]>> searchListeners() {
    return searchListeners;
  }

  long since() {
    return since;
  }

  /** The arrangement's number for a column of this view. */
  int arrangedColumn(int column) {
    return columns[column];
  }

  byte[] row(long position) {
    out.clear();
    arrangement.write(position, columns, out);
    return out.toBytes();
  }

  @Override
  public int keyColumn() {
    return keyColumn;
  }

  @Override
  public int clockColumn() {
    return clockColumn;
  }

  @Override
  public long leastClock() {
    return arrangement.leastClock();
  }

  @Override
  public long greatestClock() {
    return arrangement.greatestClock();
  }

  @Override
  public Search newSearch() {
    return new KeySearch();
  }

  /** Walks the links of an ordinary key, and the index of a hot one. */
  private final class KeySearch implements Search {
    /** Most searches end at their first row, so each look at the index takes twice as many. */
    private static final int MOST_ROWS_PER_LOOK = 64;

    private byte[] key = {};
    private long position = Arrangement.NONE;

    // Of a hot key: the entry that was looked at last, and some that follow it.
    private ClockIndex.@Nullable Entry last;
    private Iterator<ClockIndex.Entry> ahead = Collections.emptyIterator();
    private int rowsPerLook;
    private long from;
    private long through;
    private long steps;

    @Override
    public void start(byte[] wanted, long earliest, long latest) {
      searchListeners.forEach(listener -> listener.accept(wanted));
      Arrangement.Key found = arrangement.findKey(wanted);
      key = wanted;
      from = Math.max(earliest, since);
      through = latest;
      position = found.lastRow();
      last = found.isHot() ? new ClockIndex.Entry(found.id(), from, Arrangement.NONE) : null;
      ahead = Collections.emptyIterator();
      rowsPerLook = 1;
    }

    @Override
    public byte @Nullable [] next() {
      return last == null ? nextByLink() : nextByTime(last);
    }

    @Override
    public long steps() {
      return steps;
    }

    private byte @Nullable [] nextByLink() {
      while (position >= arrangement.tail()) {
        steps++;
        long current = position;
        long clock = arrangement.get(current, arrangement.clockColumn());
        position = arrangement.previous(current);
        if (from <= clock && clock <= through) {
          return rowOfKey(current);
        }
      }
      return null;
    }

    /** Once the key's last row has been dropped, its id may be another key's. */
    private byte @Nullable [] nextByTime(ClockIndex.Entry after) {
      for (ClockIndex.Entry entry = after;
          position >= arrangement.tail() && hasMoreAfter(entry); ) {
        steps++;
        entry = ahead.next();
        last = entry;
        if (entry.position() >= arrangement.tail()) {
          return rowOfKey(entry.position());
        }
      }
      return null;
    }

    private boolean hasMoreAfter(ClockIndex.Entry entry) {
      if (!ahead.hasNext() && rowsPerLook > 0) {
        rowsPerLook = Math.min(2 * rowsPerLook, MOST_ROWS_PER_LOOK);
        List<ClockIndex.Entry> found = arrangement.hotRows().after(entry, through, rowsPerLook);
        rowsPerLook = found.size() < rowsPerLook ? 0 : rowsPerLook;
        ahead = found.iterator();
      }
      return ahead.hasNext();
    }

    /** The key's text is at hand, and need not be looked up. */
    private byte[] rowOfKey(long row) {
      out.clear();
      for (int column : columns) {
        if (column == arrangement.keyColumn()) {
          out.raw(key);
        } else {
          arrangement.write(row, column, out);
        }
      }
      return out.toBytes();
    }
  }
}
