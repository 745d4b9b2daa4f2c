package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.KeyedSteps;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchOperator.EarlierRows;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An arranged table from whose rows some {@link KeyedSteps} are recomputed, key by key.
 *
 * <p>It takes batches of rows in order of position. For each, the engine is handed what follows
 * from those rows and their keys' earlier rows, but not from the earlier rows alone. So each tuple
 * is handed over with the last row that it needs.
 *
 * <p>What follows from <i>old</i> rows alone is not wanted: it was handed over before the engine
 * settled, or it is from before the program's start. So an old row is passed over, unless its key
 * has had a newer row before it. A program that starts now thus evaluates nothing of the history.
 */
final class RecomputedInput extends ArrangedInput {
  /** No row that is left before {@code end} has a clock before {@code earliest}. */
  private record Bound(long end, long earliest) {}

  private final KeyedSteps steps;
  private final KeyCache cache;
  private final long start;

  /** Both parts of these rise from the first to the last. */
  private final ArrayDeque<Bound> bounds = new ArrayDeque<>();

  private @Nullable RecentKeys recentKeys;
  private boolean hasMetNewRows;

  /** Discards the rows whose keys have too few, or no seed. */
  private @Nullable Sieve sieve;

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
      Pages pages,
      long start,
      Consumer<byte[]> onNewRow) {
    super(schema, read, table);
    steps = read.keyed().orElseThrow();
    cache = new KeyCache(schema, steps, table, limits.rowsPerPartialCut(), pages, onNewRow);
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
    hasMetNewRows = false;
    sieve =
        new Sieve(
            rows(),
            List.of(
                steps.leastRows() > 1
                    ? List.of(enoughRows())
                    : steps.seed().stream().map(this::followsSeed).toList()),
            true);
    if (awaitsOldRows) {
      recentKeys = RecentKeys.join(Stream.of(rows()), oldThrough).orElse(null);
    }
    position = rows().tail();
    queued = position;
    queueNewRows();
  }

  private BatchOperator followsSeed(KeyedSteps.Seed seed) {
    var isSeed =
        new Filter(
            Operator.EQUAL,
            new BatchExpression.PartnerColumn(rows(), table().arrangedColumn(seed.column())),
            table().compile(seed.constant(), List.of()));
    return new BatchOperator.KeyLookup(
        false, rows(), rows(), List.of(isSeed), BatchOperator.KeyLookup.Walk.ONLY_BACK, List.of());
  }

  /** A row outlasts those that it derives something with, so none of them is a window earlier. */
  private BatchOperator enoughRows() {
    var clock = new OwnColumn(rows(), rows().clockColumn());
    long window = read().windowMillis();
    return new EarlierRows(
        rows(),
        steps.leastRows(),
        window == RetentionLag.UNBOUNDED
            ? new Constant(Time.NEVER)
            : new Arithmetic(Functor.SUBTRACT, clock, new Constant(window)));
  }

  @Override
  void close() {
    if (sieve != null) {
      sieve.close();
    }
    cache.clear();
    bounds.clear();
    leaveRecentKeys();
  }

  private void leaveRecentKeys() {
    if (recentKeys != null) {
      recentKeys.leave();
      recentKeys = null;
    }
  }

  @Override
  void aimAt(Cut cut) {
    if (awaitsOldRows && settledThrough() > oldThrough) {
      awaitsOldRows = false;
      leaveRecentKeys();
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
    int taken = cache.isBusy() ? 0 : takeNextRows(batch, floor());
    if (cache.isBusy()) {
      cache.work(batch, survivors);
    }
    while (!bounds.isEmpty() && bounds.getFirst().end <= position) {
      bounds.removeFirst();
    }
    return taken;
  }

  @Override
  long bytes() {
    return cache.bytes() + (recentKeys == null ? 0 : recentKeys.bytes());
  }

  @Override
  long pagedBytes() {
    return cache.pagedBytes();
  }

  @Override
  long undefinedResults() {
    return cache.undefinedResults();
  }

  /** Moves on by a batch, or past the rest of a segment. Returns how many rows it took. */
  private int takeNextRows(RowBatch batch, long floor) {
    Arrangement rows = rows();
    batch.work++;
    if (position < rows.tail()) {
      position = Math.min(queued, rows.tail());
      return 0;
    }
    Segment segment = rows.segmentAt(position);
    hasMetNewRows |= segment.latest() > oldThrough;
    boolean allOld = segment.latest() <= oldThrough && !(awaitsOldRows && hasMetNewRows);
    if (allOld || segment.latest() < floor || rows.rowOf(position) >= segment.size()) {
      position = Math.min(queued, rows.segmentEnd(position));
      return 0;
    }

    long first = position;
    long end = Math.min(queued, segment.start() + segment.size());
    OptionalLong chosen =
        recentKeys != null && segment.earliest() <= oldThrough
            ? recentKeys.select(rows, batch, first, end)
            : OptionalLong.empty();
    position = chosen.orElseGet(() -> requireNonNull(sieve).select(batch, first, end));
    long firstNew = after(oldThrough);
    new Filter(
            Operator.GREATER_OR_EQUAL,
            new OwnColumn(rows, rows.clockColumn()),
            new Constant(awaitsOldRows ? floor : Math.max(floor, firstNew)))
        .apply(batch, batch.rows);
    if (segment.earliest() < firstNew) {
      new EarlierRows(rows, 1, new Constant(firstNew)).apply(batch, batch.rows);
    }
    requireNonNull(sieve).sift(batch);
    if (batch.rows.size > 0) {
      cache.add(batch, floor);
    }
    return (int) (position - first);
  }

  private Arrangement rows() {
    return table().arrangement();
  }
}
