package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.arrange.Windows;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An arranged table whose rows are only counted. The engine is handed the totals of a window once
 * the depots that they wait for have closed it, and every row that came before those closes has
 * been folded in.
 */
final class CountedInput extends ArrangedInput {
  /** A smaller count would keep as much of the heap in its first pages. */
  private static final long LEAST_MOVED_BYTES = 256 << 10;

  private final Engine.Setup setup;
  private final WindowedCount count;
  private final Windows windows;
  private final ArrangementLimits limits;

  private final Pages pages;

  /** A counter that may be shared stays on the heap. Any other lies in the program's pages. */
  private boolean shares;

  private WindowTotals totals;
  private WindowCounter counter;

  /**
   * The first end as of its own last look. Another program may have folded in a new window since,
   * and this one has to notice that as a change, or it would sleep through that window's close.
   */
  private OptionalLong knownEnd = OptionalLong.empty();

  /** The rows before this position must be folded in before a total is handed over. */
  private long queued;

  /** As of its own last look. Another thread may fold them in at any time. */
  private boolean hasRowsToFold;

  private @Nullable Cut aim;

  /** {@code shares} is false for a copy of a program, which is given cuts that do not hold. */
  CountedInput(
      Engine.Setup setup,
      ArrangedRead read,
      ArrangedTable table,
      ArrangementLimits limits,
      Pages pages,
      boolean shares) {
    super(setup.schema(), read, table);
    this.setup = setup;
    this.limits = limits;
    count = read.count().orElseThrow();

    windows = new Windows(count.question().window());
    this.shares = shares;
    this.pages = pages;
    totals = WindowCounter.open(setup, table, read, limits, table.since(), Optional.of(pages));
    counter = totals.counter();
  }

  @Override
  public long floor() {
    return Math.max(table().since(), windowAfter(settledClose(stream)));
  }

  @Override
  public boolean hasNewRows() {
    return hasUnqueuedRows() && !canPutOffNewRows();
  }

  private boolean hasUnqueuedRows() {
    return queued < table().arrangement().head();
  }

  /**
   * It is woken anyway when its first window ends, and no new row can be due before. Meanwhile it
   * folds whole segments, for which the groups are fetched from memory once.
   */
  private boolean canPutOffNewRows() {
    return table().arrangement().head() < table().arrangement().segmentEnd(queued)
        && aim != null
        && knownEnd.isPresent()
        && aim.furthest(stream) < knownEnd.getAsLong()
        && windows.start(knownEnd.getAsLong()) <= totals.from();
  }

  @Override
  public void offerNextRows(long mostRows, Consumer<RowsAhead> helpers) {
    if (hasRowsToFold) {
      counter.offerRows(queued, mostRows, helpers);
    }
  }

  @Override
  long bytes() {
    return counter.bytes();
  }

  @Override
  long pagedBytes() {
    return shares ? 0 : counter.pagedBytes();
  }

  @Override
  long pendingTotals() {
    return counter.groups();
  }

  @Override
  long undefinedResults() {
    return counter.undefinedResults();
  }

  @Override
  void open() {
    close();
    totals =
        WindowCounter.open(
            setup,
            table(),
            read(),
            limits,
            floor(),
            shares ? Optional.empty() : Optional.of(pages));
    counter = totals.counter();
    queueNewRows();
  }

  @Override
  void close() {
    counter.close(totals);
  }

  @Override
  void aimAt(Cut cut) {
    aim = cut;
  }

  @Override
  void queueNewRows() {
    queued = table().arrangement().head();
    hasRowsToFold = counter.hasRowsBefore(queued) || mustLeaveTheHeap();
  }

  @Override
  OptionalLong nextDue() {
    return hasRowsToFold ? OptionalLong.of(totals.from()) : totals.firstEnd();
  }

  @Override
  boolean hasRowsDue() {
    boolean due = hasRowsToFold || (aim != null && totals.hasTotalUnder(aim));
    if (!due && aim != null) {
      totals.forgetBefore(windowAfter(aim.through(stream)));
    }
    if (!due) {
      knownEnd = totals.firstEnd();
    }
    return due;
  }

  @Override
  int siftNext(RowBatch batch, Receiver survivors) {
    if (hasRowsToFold && mustLeaveTheHeap()) {
      shares = false;
      open();
    }
    if (hasRowsToFold) {
      int folded = counter.foldSome(queued, batch);
      hasRowsToFold = counter.hasRowsBefore(queued);
      return folded;
    }
    if (totals.hasNextMoved()) {
      open();
      return 0;
    }

    WindowTotals.Total total = totals.takeTotal();
    var values = new Out().raw(table().row(total.position()));
    Values.writeNumber(values.raw(total.labels().array()), total.count());
    Depots owners = requireNonNull(aim).resolve(stream, total.owners(), total.end());
    var need = new Need(List.of(new Need.Part(stream, total.end(), owners)));
    var _ =
        survivors.take(
            count.counted().relation().name(), new Tuple(values.toBytes(), total.end(), need));
    return 0;
  }

  /**
   * Each of its readers must then count again, for itself, so a shared one stays unless it is
   * large.
   */
  private boolean mustLeaveTheHeap() {
    return shares
        && counter.pagedBytes() > LEAST_MOVED_BYTES
        && pages.isCrowdedBy(counter.isShared() ? counter.pagedBytes() : Long.MAX_VALUE);
  }

  @Override
  OptionalLong awaitedClose() {
    return knownEnd;
  }

  /** It has none to show, but the rows that it has put off may name further depots. */
  @Override
  Optional<CandidateTrial.Preview> previewCandidates(long mostRows) {
    long end = table().arrangement().head();
    if (!hasUnqueuedRows() || !canPutOffNewRows() || hasRowsToFold) {
      return Optional.empty();
    }
    return Optional.of(
        (batch, _) -> {
          var _ = counter.foldSome(end, batch);
          return counter.hasRowsBefore(end);
        });
  }

  @Override
  List<Engine.Holdup> holdups(Cut cut) {
    return totals.holdups(cut);
  }

  @Override
  boolean awaits(Cut cut) {
    return totals.awaits(cut)
        || (hasUnqueuedRows() && cut.furthest(stream) >= knownEnd.orElse(Time.NEVER));
  }

  @Override
  void addTo(Due due) {
    Depots owners = count.waitsForEveryDepot() ? Depots.ALL : SOME_DEPOT;
    totals.firstEnd().ifPresent(end -> due.awaitClose(stream, owners, end));
  }

  /** The start of the first window that a close leaves open. */
  private long windowAfter(long close) {
    if (close == Time.FOR_EVER || close < -(1L << 62)) {
      return close == Time.FOR_EVER ? close : Time.NEVER;
    }
    return windows.start(close + 1);
  }
}
