package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.KeyedSteps;
import dev.tallymark.engine.Due;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * An arranged table from whose rows some {@link KeyedSteps} are recomputed, key by key.
 *
 * <p>It takes the rows in order of position. For each, the engine is handed what follows from that
 * row and its key's earlier rows, but not from the earlier rows alone. So each tuple is handed over
 * with the last row that it needs.
 *
 * <p>What follows from <i>old</i> rows alone is not wanted: it was handed over before the engine
 * settled, or it is from before the program's start. So an old row is passed over, unless its key
 * has had a newer row before it. A program that starts now thus evaluates nothing of the history.
 */
final class RecomputedInput extends ArrangedInput {
  /** Keys share the bits that say which have had a new row. A shared bit only costs time. */
  private static final int KEY_BITS = 1 << 20;

  /** No row that is left before {@code end} has a clock before {@code earliest}. */
  private record Bound(long end, long earliest) {}

  private final KeyedSteps steps;
  private final KeyCache cache;
  private final long start;

  /** Both parts of these rise from the first to the last. */
  private final ArrayDeque<Bound> bounds = new ArrayDeque<>();

  private BitSet keysWithNewRows = new BitSet();
  private long oldThrough;

  /** False once every old row has been taken. One that comes after that is a repeat. */
  private boolean awaitsOldRows;

  private long position;
  private long queued;

  /** Answers that follow from the facts up to {@code start} may be left out. */
  RecomputedInput(
      Schema schema,
      ArrangedRead read,
      ArrangedTable table,
      ArrangementLimits limits,
      long start,
      Consumer<byte[]> onNewRow) {
    super(schema, read, table);
    steps = read.keyed().orElseThrow();
    cache = new KeyCache(schema, steps, table, limits.rowsPerPartialCut(), onNewRow);
    this.start = steps.onlyAnswers() ? start : Time.NEVER;
  }

  @Override
  public long floor() {
    return retainedFrom(firstIncomplete());
  }

  @Override
  public boolean hasNewRows() {
    return queued < rows().head();
  }

  @Override
  void open() {
    close();
    oldThrough = Math.max(start, settledThrough());
    awaitsOldRows = oldThrough != Time.NEVER;
    position = rows().tail();
    queued = position;
    queueNewRows();
  }

  @Override
  void close() {
    cache.clear();
    bounds.clear();
    keysWithNewRows = new BitSet();
  }

  @Override
  void aimAt(Cut cut) {
    if (awaitsOldRows && settledThrough() > oldThrough) {
      awaitsOldRows = false;
      keysWithNewRows = new BitSet();
    }
  }

  @Override
  void queueNewRows() {
    position = Math.max(position, rows().tail());
    for (queued = Math.max(queued, position); hasNewRows(); ) {
      long earliest = rows().segmentAt(queued).earliest();
      queued = Math.min(rows().head(), rows().segmentEnd(queued));
      while (!bounds.isEmpty() && bounds.getLast().earliest >= earliest) {
        bounds.removeLast();
      }
      bounds.add(new Bound(queued, earliest));
    }
  }

  @Override
  OptionalLong nextDue() {
    if (cache.isBusy()) {
      return OptionalLong.of(Time.NEVER);
    }
    return position < queued ? OptionalLong.of(bounds.getFirst().earliest) : OptionalLong.empty();
  }

  @Override
  OptionalLong awaitedClose() {
    return OptionalLong.empty();
  }

  @Override
  boolean hasRowsDue() {
    return cache.isBusy() || position < queued;
  }

  @Override
  int siftNext(RowBatch batch, Receiver survivors) {
    int taken = 0;
    long floor = floor();
    for (int left = batch.limits.batchRows(); left > 0 && hasRowsDue(); left--) {
      if (!cache.isBusy()) {
        taken += takeNextRow(batch, floor);
      }
      if (cache.isBusy() && !cache.work(batch, survivors)) {
        break;
      }
    }
    while (!bounds.isEmpty() && bounds.getFirst().end <= position) {
      bounds.removeFirst();
    }
    return taken;
  }

  @Override
  boolean awaits(Cut cut) {
    var due = new Due(cut.streams());
    addStepsTo(due);
    return due.isReachedBy(cut);
  }

  @Override
  void addTo(Due due) {
    addStepsTo(due);
  }

  @Override
  long bytes() {
    return cache.bytes() + keysWithNewRows.size() / Byte.SIZE;
  }

  @Override
  long undefinedResults() {
    return cache.undefinedResults();
  }

  /** Moves on by a row, or past the rest of a segment. Returns how many rows it took. */
  private int takeNextRow(RowBatch batch, long floor) {
    Arrangement rows = rows();
    batch.work++;
    if (position < rows.tail()) {
      position = Math.min(queued, rows.tail());
      return 0;
    }
    Segment segment = rows.segmentAt(position);
    boolean allOld = segment.latest() <= oldThrough && keysWithNewRows.isEmpty();
    if (allOld || segment.latest() < floor || rows.rowOf(position) >= segment.size()) {
      position = Math.min(queued, rows.segmentEnd(position));
      return 0;
    }

    long row = position++;
    long clock = rows.get(row, rows.clockColumn());
    long key = rows.get(row, rows.keyColumn());
    int bit = Math.floorMod(Arrangement.hashOfKey(key), KEY_BITS);
    if (clock > oldThrough && awaitsOldRows) {
      keysWithNewRows.set(bit);
    }
    boolean wanted = clock > oldThrough || keysWithNewRows.get(bit);
    if (clock >= floor && wanted && (cache.has(key) || hasEnoughRows(row, floor, batch))) {
      cache.add(key, row, floor);
    }
    return 1;
  }

  /** It may say yes for a key with many rows that are too old, since it looks only so far. */
  private boolean hasEnoughRows(long last, long floor, RowBatch batch) {
    Arrangement rows = rows();
    long lacking = steps.leastRows() - 1;
    long row = last;
    for (int left = batch.limits.probeSteps(); left > 0 && lacking > 0; left--) {
      row = rows.previous(row);
      if (row < rows.tail()) {
        return false;
      }
      lacking -= rows.get(row, rows.clockColumn()) >= floor ? 1 : 0;
      batch.work += 2;
    }
    return true;
  }

  private Arrangement rows() {
    return table().arrangement();
  }
}
