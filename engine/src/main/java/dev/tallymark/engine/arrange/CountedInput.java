package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An arranged table whose rows are only counted. The engine is handed the totals of a window once
 * the depots that they wait for have closed it, and every row that came before those closes has
 * been folded in.
 */
final class CountedInput extends ArrangedInput {
  private final Engine.Setup setup;
  private final WindowedCount count;
  private final ArrangementLimits limits;
  private final int stream;
  private WindowCounter counter;

  /** The rows before this position must be folded in before a total is handed over. */
  private long queued;

  private @Nullable Cut aim;

  /** The totals of all earlier rows have been handed over, so one that comes now is a repeat. */
  private long firstUncounted = Time.NEVER;

  CountedInput(
      Engine.Setup setup, ArrangedRead read, ArrangedTable table, ArrangementLimits limits) {
    super(setup.schema(), read, table);
    this.setup = setup;
    this.limits = limits;
    count = read.count().orElseThrow();
    stream = read.spec().stream();
    counter = new WindowCounter(setup, table, count, limits);
  }

  @Override
  public long floor() {
    return Math.max(table().since(), windowAfter(settledClose(ownStream())));
  }

  @Override
  public boolean hasNewRows() {
    return queued < table().arrangement().head();
  }

  @Override
  long bytes() {
    return counter.bytes();
  }

  @Override
  long undefinedResults() {
    return counter.undefinedResults();
  }

  @Override
  void open() {
    counter.close();
    counter = new WindowCounter(setup, table(), count, limits);
    firstUncounted = floor();
    queueNewRows();
  }

  @Override
  void close() {
    counter.close();
  }

  @Override
  void aimAt(Cut cut) {
    aim = cut;
  }

  @Override
  void queueNewRows() {
    queued = table().arrangement().head();
  }

  @Override
  OptionalLong nextDue() {
    return counter.hasRowsBefore(queued) ? OptionalLong.of(firstUncounted) : counter.firstEnd();
  }

  @Override
  boolean hasRowsDue() {
    boolean due = counter.hasRowsBefore(queued) || (aim != null && counter.hasTotalUnder(aim));
    if (!due && aim != null) {
      firstUncounted = Math.max(firstUncounted, windowAfter(aim.through(stream)));
      counter.forgetBefore(firstUncounted);
    }
    return due;
  }

  @Override
  int siftNext(RowBatch batch, Receiver survivors) {
    if (counter.hasRowsBefore(queued)) {
      return counter.foldSome(queued, firstUncounted, batch);
    }
    if (counter.hasNextMoved()) {
      open();
      return 0;
    }

    WindowCounter.Total total = counter.takeTotal();
    var values = new Out().raw(table().row(total.position()));
    Values.writeNumber(values, total.count());
    var need = new Need(List.of(new Need.Part(stream, total.end(), total.owners())));
    var _ =
        survivors.take(
            count.counted().relation().name(), new Tuple(values.toBytes(), total.end(), need));
    return 0;
  }

  @Override
  OptionalLong awaitedClose() {
    return counter.firstEnd();
  }

  @Override
  List<Engine.Holdup> holdups(Cut cut) {
    return counter.holdups(cut);
  }

  @Override
  boolean awaits(Cut cut) {
    var due = new Due(cut.streams());
    addStepsTo(due);
    return due.isReachedBy(cut) || counter.awaits(cut);
  }

  @Override
  void addTo(Due due) {
    Depots owners = count.depotColumn().isPresent() ? SOME_DEPOT : Depots.ALL;
    counter.firstEnd().ifPresent(end -> due.awaitClose(stream, owners, end));
    addStepsTo(due);
  }

  /** The start of the first window that a close leaves open. */
  private long windowAfter(long close) {
    if (close == Time.FOR_EVER || close < -(1L << 62)) {
      return close == Time.FOR_EVER ? close : Time.NEVER;
    }
    return close + 1 - Math.floorMod(close + 1, count.members().width());
  }
}
