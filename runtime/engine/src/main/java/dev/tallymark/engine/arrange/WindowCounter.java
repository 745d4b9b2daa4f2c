package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.arrange.Windows;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.arrange.CountedWindow.Partition;
import dev.tallymark.engine.arrange.RowMembers.Outcome;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Depots;
import dev.tallymark.storage.key.ClockIndex;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Totals the distinct members of each group and window, folding rows in as they come. A member
 * counts if no earlier row of its key gives the same, which a {@link RangeCount} finds out. So it
 * keeps one number for a group and nothing for a row. It is never saved, since the rows of an open
 * window are still in the arrangement.
 *
 * <p>Programs that ask for the same count, say with different thresholds, share one counter.
 * Whichever runs first folds the new rows in, and each takes its own {@link WindowTotals}. They may
 * run at once, so each holds the counter's lock while it uses the counter or its totals.
 */
final class WindowCounter {

  /** The counter takes this many shares at a time. */
  private static final int SHARES_A_TURN = 256;

  private final Arrangement rows;
  private final RowMembers.Compiled question;
  private final RowMembers members;
  private final Windows windowing;
  private final RepeatSearch search;
  private final int rowsATurn;
  private final Pages pages;
  private final int clockColumn;

  /** Which of the question's values names the depot that a total waits for, or -1. */
  private final int depotValue;

  // The question's values for the row that is being folded in, and for an earlier one.
  private final long[] words;
  private final long[] earlierWords;

  /** By their starts. */
  private final TreeMap<Long, CountedWindow> windows = new TreeMap<>();

  private final List<WindowTotals> readers = new ArrayList<>();

  /** Rows with an earlier clock are passed over. It never falls within an open window. */
  private long from;

  /** It still has every total of the windows that end from this time on. */
  private long wholeFrom;

  private long partitions;
  private @Nullable CountedWindow recent;

  /** Every earlier position has been folded in. */
  private long position;

  private long groups;
  private long windowBytes;
  private long pagedBytes;

  /** Those from {@link #position} on that are being counted, in order. */
  private final ArrayDeque<RangeCount> ranges = new ArrayDeque<>();

  /** Of the arrangement, when those were last looked at. */
  private long tail;

  /** So many shares of the first range have been taken. */
  private int taken;

  /** How far the members of a hot key have been listed for the next share, if that has begun. */
  private ClockIndex.@Nullable Entry lastListed;

  private WindowCounter(
      Engine.Setup setup,
      ArrangedTable table,
      ArrangedRead read,
      ArrangementLimits limits,
      Pages pages,
      long from) {
    this.pages = pages;
    rowsATurn = limits.rowsPerPartialCut();
    WindowedCount count = read.count().orElseThrow();
    Sieve sieve =
        new TriggerFilter(read, read.triggers(), Map.of(read.relation(), table), setup.statics())
            .sieveAt(0);
    this.from = from;
    wholeFrom = from;
    question = RowMembers.Compiled.of(count.question(), table);
    members = new RowMembers(setup, table, read, question);
    windowing = new Windows(count.question().window());
    rows = table.arrangement();
    search =
        new RepeatSearch(
            rows, question, sieve, new Windows(count.question().window()), limits.probeSteps());
    clockColumn = rows.clockColumn();
    depotValue = question.depot().map(question.values()::indexOf).orElse(-1);
    words = new long[question.values().size()];
    earlierWords = new long[words.length];
  }

  /**
   * The totals of the rows from a clock on. They must be {@linkplain #close closed}.
   *
   * @param own where a counter that is not to be shared keeps its state
   */
  static WindowTotals open(
      Engine.Setup setup,
      ArrangedTable table,
      ArrangedRead read,
      ArrangementLimits limits,
      long from,
      Optional<Pages> own) {
    WindowedCount count = read.count().orElseThrow();
    var question = RowMembers.Compiled.of(count.question(), table);
    boolean shared = own.isEmpty() && question.mayBeShared();
    List<WindowCounter> offered = shared ? table.arrangement().counters() : new ArrayList<>();

    synchronized (offered) {
      for (WindowCounter counter : offered) {
        synchronized (counter) {
          if (counter.canServe(question, from)) {
            return counter.addReader(from);
          }
        }
      }
      offered.add(new WindowCounter(setup, table, read, limits, own.orElse(Pages.HEAP), from));
      return offered.getLast().addReader(from);
    }
  }

  private synchronized WindowTotals addReader(long wantedFrom) {
    readers.add(new WindowTotals(this, rows.spec().stream(), wantedFrom));
    return readers.getLast();
  }

  private boolean canServe(RowMembers.Compiled asked, long wantedFrom) {
    return question.equals(asked)
        && wantedFrom >= wholeFrom
        && (wantedFrom == from || windowing.start(wantedFrom) == wantedFrom)
        && windows.values().stream().noneMatch(this::hasMoved);
  }

  synchronized boolean hasRowsBefore(long end) {
    return position < end;
  }

  synchronized long groups() {
    return groups;
  }

  /** Each reader's share. */
  synchronized long bytes() {
    return (windowBytes + members.bytes() + (ranges.isEmpty() ? 0 : ranges.getFirst().bytes()))
        / Math.max(1, readers.size());
  }

  /** The part of all readers' bytes that lies in pages. */
  synchronized long pagedBytes() {
    return pagedBytes;
  }

  synchronized boolean isShared() {
    return readers.size() > 1;
  }

  synchronized long undefinedResults() {
    return members.undefinedResults();
  }

  /** Works a little on the rows before {@code end}, and returns how many it has folded in. */
  synchronized int foldSome(long end, RowBatch batch) {
    noteDroppedRows();
    if (position >= end) {
      return 0;
    }
    if (ranges.isEmpty()) {
      if (!(rangeAt(position, end) instanceof RangeCount next)) {
        position = after(position, end);
        return 0;
      }
      ranges.add(next);
    }
    RangeCount range = ranges.getFirst();
    position = Math.max(position, range.start);
    if (range.canGoOn()) {
      range.countBatch(batch);
      if (range.canGoOn()) {
        return 0;
      }
    }
    for (int most = taken + SHARES_A_TURN; taken < range.size(); taken++) {
      if (taken == most || !take(range, batch)) {
        reweighRecent();
        return 0;
      }
    }
    reweighRecent();
    int folded = (int) (range.position() - position);
    taken = 0;
    position = range.position();
    if (position < range.end) {
      range.clear();
    } else {
      position = after(ranges.removeFirst().start, range.end);
    }
    return folded;
  }

  /** Offers about so many of the next rows before {@code end} to other workers. */
  synchronized void offerRows(long end, long mostRows, Consumer<RowsAhead> helpers) {
    noteDroppedRows();
    long next = ranges.isEmpty() ? position : after(ranges.getLast().start, ranges.getLast().end);
    for (; next < end && next - position < mostRows; next = after(next, end)) {
      if (rangeAt(next, end) instanceof RangeCount range) {
        ranges.add(range);
      }
    }
    ranges.stream().filter(RangeCount::canGoOn).forEach(helpers);
  }

  /** The rest of a segment. Null if it has no row that counts. */
  private @Nullable RangeCount rangeAt(long start, long end) {
    Segment segment = rows.segmentAt(start);
    long stop = Math.min(end, segment.start() + segment.size());
    return segment.latest() < from || start >= stop
        ? null
        : new RangeCount(rows, question, search, start, stop, from);
  }

  /** Where the next range begins. A segment that has ended early leaves a gap. */
  private long after(long start, long end) {
    Segment segment = rows.segmentAt(start);
    long stop = Math.min(end, segment.start() + segment.size());
    boolean ended =
        stop == segment.start() + segment.size() && rows.segmentEnd(start) <= rows.head();
    return ended ? rows.segmentEnd(start) : stop;
  }

  /**
   * A row that was counted ahead may repeat one that has moved before it was folded in. So only a
   * range that follows folded rows stays.
   */
  private void noteDroppedRows() {
    if (tail != rows.tail()) {
      tail = rows.tail();
      int staying = position < tail ? 0 : 1;
      while (ranges.size() > staying) {
        ranges.removeLast();
      }
      if (ranges.isEmpty()) {
        position = Math.max(position, tail);
        taken = 0;
        lastListed = null;
      }
    }
  }

  Collection<CountedWindow> windowsEndingFrom(long time) {
    return windows.floorEntry(time) instanceof Map.Entry<Long, CountedWindow> latest
        ? windows.tailMap(latest.getKey(), latest.getValue().end >= time).values()
        : windows.values();
  }

  /** How many it has ever made. */
  long partitions() {
    return partitions;
  }

  /** Only {@link FutureRows} lets the rows of an open window leave their positions. */
  boolean hasMoved(CountedWindow window) {
    return window.firstPosition < rows.tail();
  }

  /** Lets go of a partition's counts, unless some reader has yet to take them. */
  void releaseIfSpent(Partition partition) {
    if (readers.stream().noneMatch(reader -> reader.wants(partition))) {
      wholeFrom = Math.max(wholeFrom, partition.window.end + 1);
      release(partition);
    }
  }

  private void release(Partition partition) {
    groups -= partition.groups;
    partition.window.release(partition);
    reweigh(partition.window);
  }

  /** Forgets the windows that every reader has passed. No row will be folded into those. */
  void forgetSpentWindows() {
    from = readers.stream().mapToLong(WindowTotals::from).min().orElse(from);
    wholeFrom = Math.max(wholeFrom, from);

    while (!windows.isEmpty() && windows.firstEntry().getValue().end < from) {
      CountedWindow spent = windows.pollFirstEntry().getValue();
      spent.ordered.forEach(this::release);
      windowBytes -= spent.bytes();
      pagedBytes -= spent.pagedBytes();
      spent.close();
      recent = null;
    }
  }

  void close(WindowTotals reader) {
    synchronized (rows.counters()) {
      synchronized (this) {
        readers.remove(reader);
        forgetSpentWindows();
        if (readers.isEmpty()) {
          rows.counters().remove(this);
          windows.values().forEach(CountedWindow::close);
          windows.clear();
          recent = null;
        }
      }
    }
  }

  /** Folds in the range's next share, and says whether it has. If not, that takes more turns. */
  private boolean take(RangeCount range, RowBatch batch) {
    long at = range.positionOf(taken);
    Segment segment = rows.segmentAt(at);
    int row = rows.rowOf(at);
    long clock = segment.get(row, clockColumn);
    if (clock < from) {
      lastListed = null;
      return true;
    }
    CountedWindow window = windowOf(clock, at);
    List<Outcome> outcomes = members.of(segment, row, window, words, batch);
    boolean isNew = range.verdictOn(taken) == RepeatSearch.NEW;
    if (outcomes == null || !(isNew || hasMoved(window) || listMembers(range, window, batch))) {
      return false;
    }
    batch.work += 1 + outcomes.size();
    int weight = words.length - 1;
    for (Outcome outcome : outcomes) {
      // A moved window is counted again when a partition falls due, so each depot must have one.
      Partition partition = partitionOf(window, outcome, segment, row);
      if (!hasMoved(window)
          && (isNew || window.crowdedMembers.add(keyAt(at), nameOf(outcome, words, weight, window)))
          && !partition.isOut) {
        long group = nameOf(outcome, words, question.groupValues(), window);
        long added = isNew ? range.weightOf(taken) : words[weight];
        groups += window.add(partition, group, added, outcome, at) ? 1 : 0;
      }
    }
    lastListed = null;
    return true;
  }

  /**
   * Notes some of the members that the earlier rows of the next share's key have given. True after
   * the last. A crowded key is listed once, since each of its later new rows comes here too.
   */
  private boolean listMembers(RangeCount range, CountedWindow window, RowBatch batch) {
    long at = range.positionOf(taken);
    long key = keyAt(at);
    boolean isCrowded = range.verdictOn(taken) == RepeatSearch.CROWDED;
    if (isCrowded && window.crowdedKeys.find(key, range.firstPositionOf(taken)) != Rows.NONE) {
      return true;
    }
    if (isCrowded && rows.isHot(key)) {
      ClockIndex.Entry last =
          lastListed == null
              ? new ClockIndex.Entry(key, window.start, Arrangement.NONE)
              : lastListed;
      List<ClockIndex.Entry> some = rows.hotRows().after(last, window.end, rowsATurn);
      some.forEach(entry -> noteMembers(entry.position(), at, window, batch));
      if (some.size() == rowsATurn) {
        lastListed = some.getLast();
        return false;
      }
    } else {
      for (long row = rows.previous(at); row >= window.firstPosition; row = rows.previous(row)) {
        noteMembers(row, at, window, batch);
      }
    }
    if (isCrowded) {
      var _ = window.crowdedKeys.add(key, range.firstPositionOf(taken));
    }
    return true;
  }

  /** Those of a row of the same key, if it comes before {@code at} and is in the window. */
  private void noteMembers(long row, long at, CountedWindow window, RowBatch batch) {
    batch.work++;
    if (window.firstPosition <= row && row < at) {
      for (Outcome outcome : outcomesOf(row, window)) {
        var _ =
            window.crowdedMembers.add(
                keyAt(at), nameOf(outcome, earlierWords, words.length - 1, window));
      }
    }
  }

  /** Of the members that an earlier row has given to the window. It sets the earlier words. */
  private List<Outcome> outcomesOf(long earlier, CountedWindow window) {
    Segment segment = rows.segmentAt(earlier);
    long clock = segment.get(rows.rowOf(earlier), clockColumn);
    return Math.max(from, window.start) <= clock && clock <= window.end
        ? members.ofEarlier(segment, rows.rowOf(earlier), window, earlierWords)
        : List.of();
  }

  /** One word for an outcome and the first values of a member. */
  private long nameOf(Outcome outcome, long[] values, int count, CountedWindow window) {
    long name = outcome.number();
    for (int value = 0; value < count; value++) {
      name =
          value == 0 && question.inputs().isEmpty() ? values[0] : window.pair(name, values[value]);
    }
    return name;
  }

  private Partition partitionOf(CountedWindow window, Outcome outcome, Segment segment, int row) {
    BatchExpression depot = question.depot().orElse(null);
    long name = depot == null ? outcome.number() : depotValue < 0 ? 0 : words[depotValue];
    Partition partition = window.partitions.get(name);
    if (partition == null) {
      partition =
          new Partition(
              window,
              depot == null
                  ? outcome.owners()
                  : Depots.named(List.of(new String(depot.textAt(segment, row), UTF_8))));
      window.partitions.put(name, partition);
      window.ordered.add(partition);
      partitions++;
    }
    return partition;
  }

  private CountedWindow windowOf(long clock, long at) {
    if (recent == null || clock < recent.start || clock > recent.end) {
      reweighRecent();
      recent =
          windows.computeIfAbsent(
              windowing.start(clock),
              start -> new CountedWindow(start, windowing.end(start), at, pages));
    }
    return recent;
  }

  private void reweighRecent() {
    if (recent != null) {
      reweigh(recent);
    }
  }

  private void reweigh(CountedWindow window) {
    windowBytes -= window.bytes();
    pagedBytes -= window.pagedBytes();
    window.reweigh();
    windowBytes += window.bytes();
    pagedBytes += window.pagedBytes();
  }

  private long keyAt(long at) {
    return rows.get(at, rows.keyColumn());
  }
}
