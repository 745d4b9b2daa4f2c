package dev.tallymark.engine.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which rows of an arrangement one table of one program has yet to sift, and sifts them
 * roughly in order of their clocks. It holds ranges of positions and no rows, and it is never
 * saved: it can be made again from the arrangement and one time. With a {@link SiftOrder}, that
 * order's times take the place of the clocks throughout.
 */
final class TriggerCursor {
  /** Positions of one segment. Of their rows, those with a clock from {@code from} on are left. */
  private final class Range implements Comparable<Range> {
    final long start;
    long end;
    long from;

    /** If not null, only these rows count, by their places in the segment. */
    final @Nullable IntArrayList listed;

    Range(long start, long end, long from, @Nullable IntArrayList listed) {
      this.start = start;
      this.end = end;
      this.from = from;
      this.listed = listed;
    }

    /** When it falls due: at least half the spread early, so that no close waits for its sift. */
    long due() {
      long half = spreadMillis / 2;
      return Saturating.subtract(
          from, half + Math.unsignedMultiplyHigh(start * GOLDEN_RATIO, half));
    }

    @Override
    public int compareTo(Range other) {
      int order = Long.compare(due(), other.due());
      return order != 0 ? order : Long.compare(start, other.start);
    }
  }

  /** Several times what a usual anti-join takes. With costlier operators a preview is shorter. */
  private static final long PREVIEW_VALUES_PER_ROW = 128;

  /** With more, it does not look for one that is really due, and takes it that there is one. */
  private static final int MOST_EARLY_RANGES = 256;

  private static final int RANGE_BYTES = 48;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final Arrangement arrangement;
  private final long spreadMillis;
  private final TriggerFilter filter;
  private final BatchExpression clock;
  private final @Nullable SiftOrder order;
  private final PriorityQueue<Range> ranges = new PriorityQueue<>();

  /** The range that was queued last, while more rows can still be added to it. */
  private @Nullable Range growing;

  /** Every earlier position is in a range, or done. */
  private long queued;

  private int rangesAfterPurge;
  private long rowsSinceHelp;
  private @Nullable HistorySkip history;

  /** How far it has sifted ahead for its family, in the present range. */
  private long helpedTo;

  // The range that is being sifted, how far, up to which clock, and the least clock that it
  // skipped.
  private @Nullable Range current;
  private long position;
  private long limit;
  private OptionalLong skipped = OptionalLong.empty();

  /**
   * @param spreadMillis ranges fall due early, by different parts of this. A backfill leaves many
   *     segments with the same earliest clock, which would otherwise all be sifted at one close.
   */
  TriggerCursor(Arrangement arrangement, TriggerFilter filter, long spreadMillis) {
    this(arrangement, filter, spreadMillis, null);
  }

  TriggerCursor(
      Arrangement arrangement, TriggerFilter filter, long spreadMillis, @Nullable SiftOrder order) {
    this.order = order;
    this.spreadMillis = spreadMillis;
    this.arrangement = arrangement;
    this.filter = filter;
    clock = new BatchExpression.OwnColumn(arrangement, arrangement.clockColumn());
  }

  TriggerFilter filter() {
    return filter;
  }

  /** It then sifts only those old rows that the history cannot skip. */
  void consult(HistorySkip skip) {
    history = skip;
  }

  long bytes() {
    return filter.bytes() + (long) RANGE_BYTES * ranges.size();
  }

  /** Whether a row has come that may pass. The others do not wake its program. */
  boolean hasNewRows() {
    if (queued < arrangement.head()
        && queued >= arrangement.tail()
        && arrangement.head() < arrangement.segmentEnd(queued)) {
      long first = filter.sieveAt(queued).firstCandidate(queued);
      if (growing != null && growing.end == queued && arrangement.rowOf(queued) > 0) {
        growing.end = first;
      }
      queued = first;
    }
    return queued < arrangement.head();
  }

  /** Whether it is certain that no row which has come is earlier than one that it has queued. */
  boolean canPutOffNewRows() {
    return order == null
        && queued < arrangement.head()
        && queued >= arrangement.tail()
        && arrangement.head() < arrangement.segmentEnd(queued)
        && ranges.peek() instanceof Range next
        && next.from <= arrangement.segmentAt(queued).earliest();
  }

  /** Takes note of the rows that have come. Those with an earlier clock than this are repeats. */
  void queueNewRows(long repeatsBefore) {
    long from = order == null ? Math.max(repeatsBefore, filter.leastClock()) : repeatsBefore;
    queued = Math.max(queued, arrangement.tail());
    while (hasNewRows()) {
      Segment segment = arrangement.segmentAt(queued);
      int firstRow = arrangement.rowOf(queued);
      long end = queued - firstRow + segment.size();
      if (queued < end && segment.latest() >= from) {
        queue(queued, end, leastTime(arrangement.earliestFrom(queued)), from);
      }
      queued = Math.min(arrangement.segmentEnd(queued), arrangement.head());
    }
    purge();
  }

  /** Takes note of some ascending rows that have come, but for those before {@code from}. */
  void queueRows(LongArrayList rows, long from) {
    for (int next = 0; next < rows.size(); ) {
      long start = rows.getLong(next);
      var listed = new IntArrayList(1);
      long earliest = Time.FOR_EVER;
      long end = start;
      for (; next < rows.size() && rows.getLong(next) < arrangement.segmentEnd(start); next++) {
        long row = rows.getLong(next);
        if (row >= end && row >= arrangement.tail()) {
          listed.add(arrangement.rowOf(row));
          earliest = Math.min(earliest, arrangement.get(row, arrangement.clockColumn()));
          end = row + 1;
        }
      }
      if (!listed.isEmpty()) {
        ranges.add(new Range(start, end, Math.max(from, earliest), listed));
      }
    }
  }

  /** The rows that have come, and have not been queued, count as done. */
  void skipNewRows() {
    queued = arrangement.head();
    purge();
  }

  private void purge() {
    // The range of a future row that has been moved would otherwise wait until its time came.
    if (ranges.size() > 2 * rangesAfterPurge) {
      ranges.removeIf(range -> range.start < arrangement.tail());
      rangesAfterPurge = ranges.size();
    }
  }

  /** A lower bound on the clocks of the rows that are queued and not yet sifted. */
  OptionalLong earliest() {
    Range next = ranges.peek();
    Range first = current == null || (next != null && next.due() < current.due()) ? next : current;
    return first == null ? OptionalLong.empty() : OptionalLong.of(first.due());
  }

  /** Whether a row with a clock up to this one may be left. */
  boolean hasRowsThrough(long due) {
    return current != null || (ranges.peek() instanceof Range next && next.due() <= due);
  }

  /** The same, but for the ranges that only fall due early. */
  boolean mustSiftThrough(long due) {
    boolean must = current != null && current.from <= due;
    var early = new ArrayList<Range>(0);
    while (!must && ranges.peek() instanceof Range next && next.due() <= due) {
      must = next.from <= due || early.size() == MOST_EARLY_RANGES;
      if (!must) {
        early.add(ranges.remove());
      }
    }
    ranges.addAll(early);
    return must;
  }

  /**
   * Sifts one batch of the earliest range, and hands over the positions of the rows that pass. If
   * it begins that range, it takes the rows with a clock up to {@code through}.
   *
   * @return how many rows it sifted
   */
  int siftNext(RowBatch batch, long through, ArrangedTable table, LongConsumer survivors) {
    Range range = current != null ? current : begin(through);
    long end = range.end;
    int sifted = 0;
    if (position >= arrangement.tail()) {
      Sieve sieve = filter.sieveAt(position);
      OptionalLong chosen = selectChosen(batch, range, position);
      if (chosen.isEmpty() && helpsFamily(batch, sieve, range)) {
        return 0;
      }
      end =
          chosen.isPresent()
              ? chosen.getAsLong()
              : sieve.select(batch, position, range.end, filter.lastSkip());
      int looked = range.listed == null ? (int) (end - position) : batch.rows.size;
      sifted = looked - keepBetween(batch, range.from, limit);
      sieve.sift(batch);
      IntToLongFunction passed = i -> batch.positions[batch.rows.slots[i]];
      int fitting = table.rowsThatFit(passed, batch.rows.size, batch);
      if (fitting < batch.rows.size) {
        end = passed.applyAsLong(fitting);
        sifted = range.listed == null ? Math.min(sifted, (int) (end - position)) : fitting;
      }
      for (int i = 0; i < fitting; i++) {
        survivors.accept(passed.applyAsLong(i));
      }
    }
    rowsSinceHelp += end - position;
    position = end;
    if (position == range.end) {
      finish(range);
    }
    return sifted;
  }

  /** Fills the batch, and returns how far it has looked, if only some rows of the range count. */
  private OptionalLong selectChosen(RowBatch batch, Range range, long from) {
    if (range.listed != null) {
      long base = from - arrangement.rowOf(from);
      return OptionalLong.of(batch.selectListed(base, range.listed, from, range.end));
    }
    return history != null && history.keysFor(range.from) instanceof RecentKeys recent
        ? recent.select(arrangement, batch, from, range.end)
        : OptionalLong.empty();
  }

  /**
   * The members of a family catch up with each other, and would then wait while one tests each row.
   * So they test later rows meanwhile. Says whether it has.
   */
  private boolean helpsFamily(RowBatch batch, Sieve sieve, Range range) {
    if (order != null || !(sieve.familyBusyAt(position) instanceof FamilySift family)) {
      return false;
    }
    helpedTo = Math.max(helpedTo, FamilySift.pageEnd(position));
    while (helpedTo < range.end && family.isBusyAt(helpedTo)) {
      helpedTo = FamilySift.pageEnd(helpedTo);
    }
    if (helpedTo >= range.end) {
      return false;
    }
    long to = Math.min(range.end, FamilySift.pageEnd(helpedTo));
    helpedTo =
        new SiftAhead(family, clock, helpedTo, to, range.from, limit).siftBatch(batch, helpedTo);
    return true;
  }

  /**
   * Cuts the present range short. Its rest gets a bound of its own, which may let a cut through.
   */
  void requeueRest() {
    if (!(current instanceof Range range)) {
      return;
    }
    long[] clocks = new long[(int) (range.end - position)];
    int row = arrangement.rowOf(position);
    arrangement
        .segmentAt(position)
        .read(arrangement.clockColumn(), row, row + clocks.length, clocks);
    OptionalLong earliest = LongStream.of(clocks).filter(time -> time >= range.from).min();
    if (earliest.isPresent()) {
      long from = Math.max(range.from, leastTime(earliest.getAsLong()));
      ranges.add(new Range(position, range.end, from, range.listed));
    }
    range.end = position;
    finish(range);
  }

  private void finish(Range range) {
    current = null;
    skipped.ifPresent(from -> ranges.add(new Range(range.start, range.end, from, range.listed)));
  }

  /** Offers its next rows: a few more than it has got through since it was last asked. */
  void offerNextRows(long mostRows, Consumer<RowsAhead> helpers) {
    long wanted = Math.min(mostRows, rowsSinceHelp + rowsSinceHelp / 4);
    rowsSinceHelp = 0;
    if (order != null || !(filter.sieveAt(position).denseFamily() instanceof FamilySift family)) {
      return;
    }
    var next = new ArrayList<Range>();
    wanted -=
        current == null || wanted == 0 ? 0 : offer(current, position, wanted, family, helpers);
    while (wanted > 0 && ranges.peek() instanceof Range range && range.due() <= limit) {
      next.add(ranges.remove());
      wanted -= offer(range, range.start, wanted, family, helpers);
    }
    ranges.addAll(next);
  }

  private long offer(
      Range range, long start, long mostRows, FamilySift family, Consumer<RowsAhead> helpers) {
    long end = Math.min(range.end, start + mostRows);
    for (long at = start; at < end && at >= arrangement.tail(); at = FamilySift.pageEnd(at)) {
      long to = Math.min(end, FamilySift.pageEnd(at));
      helpers.accept(new SiftAhead(family, clock, at, to, range.from, limit));
    }
    return end - start;
  }

  /** Shows what the earliest ranges would hand over, within bounds, and leaves them queued. */
  final class Preview {
    private final PriorityQueue<Range> left = new PriorityQueue<>();
    private long rowsLeft;
    private long workLeft;

    Preview(long mostRows) {
      rowsLeft = mostRows;
      workLeft = mostRows * PREVIEW_VALUES_PER_ROW;
      Stream.concat(ranges.stream(), Stream.ofNullable(current))
          .forEach(range -> left.add(new Range(range.start, range.end, range.from, null)));
    }

    boolean hasRowsBefore(long time) {
      return left.peek() instanceof Range range && range.from < time;
    }

    /** Shows one more batch, or says that none is left. The cursor may move between calls. */
    boolean showNext(RowBatch batch, LongConsumer survivors) {
      if (rowsLeft <= 0 || workLeft <= 0 || !(left.poll() instanceof Range range)) {
        return false;
      }
      if (range.start < arrangement.tail()) {
        return true;
      }
      long workBefore = batch.work;
      OptionalLong wasSkipped = skipped;
      Sieve sieve = filter.sieveAt(range.start);
      long end = sieve.select(batch, range.start, range.end, filter.lastSkip());
      var _ = keepBetween(batch, range.from, Time.FOR_EVER);
      skipped = wasSkipped;
      sieve.sift(batch);
      for (int i = 0; i < batch.rows.size; i++) {
        survivors.accept(batch.positions[batch.rows.slots[i]]);
      }
      rowsLeft -= end - range.start;
      workLeft -= batch.work - workBefore;
      if (end < range.end) {
        left.add(new Range(end, range.end, range.from, null));
      }
      return true;
    }
  }

  void close() {
    filter.close();
  }

  /**
   * Rows that come a few at a time share one range, unless that would make an earlier row look
   * undone, or a repeat look new.
   */
  private void queue(long start, long end, long earliest, long from) {
    if (growing instanceof Range last
        && last.end == start
        && arrangement.rowOf(start) > 0
        && earliest >= from) {
      last.end = end;
      if (earliest < last.from) {
        ranges.remove(last);
        last.from = earliest;
        ranges.add(last);
      }
      return;
    }
    var range = new Range(start, end, Math.max(earliest, from), null);
    ranges.add(range);
    growing = earliest >= from ? range : null;
  }

  private long leastTime(long clock) {
    return order == null ? clock : Saturating.subtract(clock, order.horizonMillis());
  }

  private Range begin(long through) {
    Range range = ranges.remove();
    growing = range.equals(growing) ? null : growing;
    current = range;
    position = range.start;
    helpedTo = position;
    limit = through;
    skipped = OptionalLong.empty();
    return range;
  }

  /** Keeps the batch's rows that have a clock in the range, and returns how many others it had. */
  private int keepBetween(RowBatch batch, long from, long through) {
    RowBatch.Selection rows = batch.rows;
    int count = rows.size;
    if (count == 0) {
      return 0;
    }
    Segment segment = arrangement.segmentAt(batch.positions[0]);
    if (order == null && from <= segment.earliest() && segment.latest() <= through) {
      return 0;
    }
    long[] clocks = order == null ? clock.evaluate(batch, rows, 0) : order.evaluate(batch, rows);
    long least = skipped.orElse(Time.FOR_EVER);
    boolean skips = skipped.isPresent();
    int kept = 0;
    for (int i = 0; i < rows.size; i++) {
      if (clocks[i] > through) {
        least = Math.min(least, clocks[i]);
        skips = true;
      } else if (clocks[i] >= from) {
        rows.slots[kept++] = rows.slots[i];
      }
    }
    rows.size = kept;
    skipped = skips ? OptionalLong.of(least) : OptionalLong.empty();
    return count - kept;
  }
}
