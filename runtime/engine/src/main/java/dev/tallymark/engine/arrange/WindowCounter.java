package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.arrange.Windows;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.engine.arrange.CountedWindow.Partition;
import dev.tallymark.engine.arrange.RowMembers.Outcome;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.seal.Depots;
import dev.tallymark.storage.key.ClockIndex;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Totals the distinct members of each group and window, folding rows in as they come. A member
 * counts if no earlier row of its key gives the same, which the key's links tell. So it keeps one
 * number for a group and nothing for a row. It is never saved, since the rows of an open window are
 * still in the arrangement.
 *
 * <p>Programs that ask for the same count, say with different thresholds, share one counter.
 * Whichever runs first folds the new rows in, and each takes its own {@link WindowTotals}. They may
 * run at once, so each holds the counter's lock while it uses the counter or its totals.
 */
final class WindowCounter {

  /** Whether a row gives a member that no earlier one has given. */
  private enum Novelty {
    NEW,
    OLD,
    NOT_YET_KNOWN
  }

  /** How far it has come with a row that takes several turns, since its key has many. */
  private record Unfinished(long row, int outcomesDone, ClockIndex.Entry lastRead) {}

  private final Arrangement rows;
  private final RowMembers.Compiled question;
  private final RowMembers members;
  private final Windows windowing;
  private final int mostLinks;
  private final int rowsATurn;
  private final Pages pages;
  private final int clockColumn;

  /** Which of the question's values names the depot that a total waits for, or -1. */
  private final int depotValue;

  /** If so, only rows with one clock can give the same member. */
  private final boolean membersHaveClocks;

  // The question's values for the row that is being folded in, and for an earlier one.
  private final long[] words;
  private final long[] earlierWords;

  /** Spares the exact tests most of the rows that would fail them. */
  private final Sieve sieve;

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
  private @Nullable Unfinished unfinished;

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
    sieve =
        new TriggerFilter(read, read.triggers(), Map.of(read.relation(), table), setup.statics())
            .sieveAt(0);
    this.from = from;
    wholeFrom = from;
    question = RowMembers.Compiled.of(count.question(), table);
    members = new RowMembers(setup, table, read, question);
    windowing = new Windows(count.question().window());
    rows = table.arrangement();
    mostLinks = limits.probeSteps();
    clockColumn = rows.clockColumn();
    depotValue = question.depot().map(question.values()::indexOf).orElse(-1);
    membersHaveClocks =
        count.question().identity().contains(count.question().row().get(table.clockColumn()));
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
    return (windowBytes + members.bytes()) / Math.max(1, readers.size());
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

  /** Folds in the next few rows before {@code end}, and returns how many it looked at. */
  synchronized int foldSome(long end, RowBatch batch) {
    position = Math.max(position, rows.tail());
    if (position >= end) {
      return 0;
    }
    Segment segment = rows.segmentAt(position);
    long first = position;
    long stop = Math.min(end, segment.start() + segment.size());
    boolean skips = segment.latest() < from || first >= stop;
    if (!skips) {
      stop = sieve.select(batch, first, stop);
      var clock = new OwnColumn(rows, clockColumn);
      if (segment.earliest() < from) {
        new Filter(Operator.GREATER_OR_EQUAL, clock, new Constant(from)).apply(batch, batch.rows);
      }
      members.filter(batch);
      if (question.inputs().isPresent()) {
        sieve.sift(batch);
      }
      members.prepare(batch);
      long[] clocks = clock.evaluate(batch, batch.rows, members.depth());
      for (int i = 0; i < batch.rows.size; i++) {
        long at = batch.positions[batch.rows.slots[i]];
        if (!fold(segment, at, i, clocks[i], batch)) {
          stop = at;
          break;
        }
      }
      reweighRecent();
    }
    boolean ended =
        stop == segment.start() + segment.size() && rows.segmentEnd(first) <= rows.head();
    position = ended ? rows.segmentEnd(first) : stop;
    return skips ? 0 : (int) (stop - first);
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

  /** Says whether it is done with the row. If not, that takes more turns. */
  private boolean fold(Segment segment, long at, int index, long clock, RowBatch batch) {
    int row = rows.rowOf(at);
    if (clock < from) {
      return true;
    }
    CountedWindow window = windowOf(clock, at);
    List<Outcome> outcomes = members.of(segment, row, index, window, words, batch);
    if (outcomes == null) {
      return false;
    }
    batch.work += 1 + outcomes.size();
    unfinished = unfinished != null && unfinished.row == at ? unfinished : null;
    for (int i = unfinished == null ? 0 : unfinished.outcomesDone; i < outcomes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      // A moved window is counted again when a partition falls due, so each depot must have one.
      Partition partition = partitionOf(window, outcome, segment, row);
      Novelty novelty =
          hasMoved(window) ? Novelty.OLD : noveltyOf(outcome, at, clock, window, batch);
      if (novelty == Novelty.NOT_YET_KNOWN) {
        if (!listMembers(at, i, window, batch)) {
          return false;
        }
        novelty = noveltyOf(outcome, at, clock, window, batch);
      }
      if (novelty == Novelty.NEW && !partition.isOut) {
        long group = nameOf(outcome, words, question.groupValues(), window);
        groups += window.add(partition, group, words[words.length - 1], outcome, at) ? 1 : 0;
      }
    }
    return true;
  }

  /** It is not known if the row's key has too many links, and its members have yet to be listed. */
  private Novelty noveltyOf(
      Outcome outcome, long at, long clock, CountedWindow window, RowBatch batch) {
    int memberValues = words.length - 1;
    if (window.crowdedKeys.size() > 0 && window.crowdedKeys.find(keyAt(at), 0) != Rows.NONE) {
      return window.crowdedMembers.add(keyAt(at), nameOf(outcome, words, memberValues, window))
          ? Novelty.NEW
          : Novelty.OLD;
    }
    int links = 0;
    for (long earlier = rows.previous(at);
        earlier >= window.firstPosition;
        earlier = rows.previous(earlier)) {
      batch.work++;
      if (++links > mostLinks) {
        return Novelty.NOT_YET_KNOWN;
      } else if ((!membersHaveClocks || rows.get(earlier, clockColumn) == clock)
          && outcomesOf(earlier, window).contains(outcome)
          && Arrays.equals(words, 0, memberValues, earlierWords, 0, memberValues)) {
        return Novelty.OLD;
      }
    }
    return Novelty.NEW;
  }

  /**
   * Notes some of the members that the earlier rows of a row's key have given. True after the last.
   */
  private boolean listMembers(long at, int outcomesDone, CountedWindow window, RowBatch batch) {
    long key = keyAt(at);
    if (rows.isHot(key)) {
      ClockIndex.Entry last =
          unfinished == null
              ? new ClockIndex.Entry(key, window.start, Arrangement.NONE)
              : unfinished.lastRead;
      List<ClockIndex.Entry> some = rows.hotRows().after(last, window.end, rowsATurn);
      some.forEach(entry -> noteMembers(entry.position(), at, window, batch));
      if (some.size() == rowsATurn) {
        unfinished = new Unfinished(at, outcomesDone, some.getLast());
        return false;
      }
    } else {
      for (long row = rows.previous(at); row >= window.firstPosition; row = rows.previous(row)) {
        noteMembers(row, at, window, batch);
      }
    }
    var _ = window.crowdedKeys.add(key, 0);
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
