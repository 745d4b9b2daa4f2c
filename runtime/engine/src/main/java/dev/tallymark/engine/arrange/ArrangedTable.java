package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.RowSource;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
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
    private @Nullable TimeIndex index;
    private long position = Arrangement.NONE;
    private long from;
    private long through;
    private long steps;

    @Override
    public void start(byte[] key, long earliest, long latest) {
      searchListeners.forEach(listener -> listener.accept(key));
      int id = arrangement.findKey(key);
      index = arrangement.indexOf(id);
      position = index == null ? arrangement.lastRowOf(id) : Arrangement.NONE;
      from = Math.max(earliest, since);
      through = latest;
    }

    @Override
    public byte @Nullable [] next() {
      return index == null ? nextByLink() : nextByTime(index);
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
          return row(current);
        }
      }
      return null;
    }

    private byte @Nullable [] nextByTime(TimeIndex byTime) {
      while (byTime.after(new TimeIndex.Entry(from, position)) instanceof TimeIndex.Entry entry
          && entry.clock() <= through) {
        steps++;
        from = entry.clock();
        position = entry.position();
        if (position >= arrangement.tail()) {
          return row(position);
        }
      }
      return null;
    }
  }
}
