package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.arrange.WindowedCount.Members;
import dev.tallymark.analyzer.arrange.WindowedCount.Test;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.CountedWindow.Partition;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.key.ClockIndex;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the distinct keys of each group and window, folding rows in as they come. A row counts if
 * no earlier row of its key is in the same group and window, which the key's links tell. So it
 * keeps one number for a group and nothing for a row. It is never saved, since the rows of an open
 * window are still in the arrangement.
 *
 * <p>Programs that ask for the same count, say with different thresholds, share one counter.
 * Whichever runs first folds the new rows in, and each takes its own {@link WindowTotals}. They may
 * run at once, so each holds the counter's lock while it uses the counter or its totals.
 */
final class WindowCounter {
  /** All that decides which rows of an arrangement are counted, and how they are grouped. */
  private record Question(List<Test> tests, List<Integer> groups, long width, int depotColumn) {
    static Question of(ArrangedTable table, WindowedCount count) {
      Members members = count.members();
      return new Question(
          members.tests().stream()
              .map(one -> new Test(table.arrangedColumn(one.column()), one.equal(), one.constant()))
              .toList(),
          members.groups().stream().map(table::arrangedColumn).toList(),
          members.width(),
          count.depotColumn().stream().map(table::arrangedColumn).findFirst().orElse(-1));
    }
  }

  private static final int BYTES_PER_GROUP = 40;

  private final Arrangement rows;
  private final Question question;

  /** Negative if the counts wait for every depot. */
  private final int depotColumn;

  private final long width;
  private final int mostLinks;
  private final int[] groupColumns;
  private final int[] testColumns;
  private final long[] testValues;

  /** Empty where the value is exact, and no hash. */
  private final byte[][] testTexts;

  private final boolean[] testsEqual;
  private final int clockColumn;
  private final @Nullable RowFilter filter;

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
  private long recentStart;

  /** Every earlier position has been folded in. */
  private long position;

  private long groups;
  private long windowBytes;

  private WindowCounter(
      Engine.Setup setup,
      ArrangedTable table,
      ArrangedRead read,
      ArrangementLimits limits,
      long from) {
    WindowedCount count = read.count().orElseThrow();
    sieve =
        new TriggerFilter(read, read.triggers(), Map.of(read.relation(), table), setup.statics())
            .sieveAt(0);
    this.from = from;
    wholeFrom = from;
    question = Question.of(table, count);
    Members members = count.members();
    rows = table.arrangement();
    depotColumn = question.depotColumn;
    width = members.width();
    mostLinks = limits.probeSteps();
    clockColumn = rows.clockColumn();
    groupColumns =
        members.groups().stream().mapToInt(column -> table.arrangedColumn(column)).toArray();
    filter =
        count
            .filter()
            .map(
                stage ->
                    new RowFilter(
                        new Engine.Setup(setup.schema(), stage, setup.statics(), Time.NEVER),
                        table))
            .orElse(null);
    List<Test> tests = members.tests();
    testColumns = tests.stream().mapToInt(test -> table.arrangedColumn(test.column())).toArray();
    testValues = tests.stream().mapToLong(test -> wordOf(test.constant())).toArray();
    testTexts = tests.stream().map(test -> textOf(test.constant())).toArray(byte[][]::new);
    testsEqual = new boolean[tests.size()];
    for (int i = 0; i < testsEqual.length; i++) {
      testsEqual[i] = tests.get(i).equal();
    }
  }

  /**
   * The totals of the rows from a clock on. They must be {@linkplain #close closed}.
   *
   * @param shares false for a copy of a program, which is given cuts that do not hold. A count with
   *     conditions is not shared either, since those can fail in the middle of a row.
   */
  static WindowTotals open(
      Engine.Setup setup,
      ArrangedTable table,
      ArrangedRead read,
      ArrangementLimits limits,
      long from,
      boolean shares) {
    WindowedCount count = read.count().orElseThrow();
    boolean shared = shares && count.filter().isEmpty();
    List<WindowCounter> offered = shared ? table.arrangement().counters() : new ArrayList<>();
    var question = Question.of(table, count);
    synchronized (offered) {
      for (WindowCounter counter : offered) {
        synchronized (counter) {
          if (counter.canServe(question, from)) {
            return counter.addReader(from);
          }
        }
      }
      offered.add(new WindowCounter(setup, table, read, limits, from));
      return offered.getLast().addReader(from);
    }
  }

  private synchronized WindowTotals addReader(long wantedFrom) {
    readers.add(new WindowTotals(this, rows.spec().stream(), wantedFrom));
    return readers.getLast();
  }

  private boolean canServe(Question asked, long wantedFrom) {
    return question.equals(asked)
        && wantedFrom >= wholeFrom
        && (wantedFrom == from || Math.floorMod(wantedFrom, width) == 0)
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
    long all = groups * BYTES_PER_GROUP + windowBytes + (filter == null ? 0 : filter.bytes());
    return all / Math.max(1, readers.size());
  }

  long undefinedResults() {
    return filter == null ? 0 : filter.undefinedResults();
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
      sieve.sift(batch);
      var tested = new LongArrayList(batch.rows.size);
      for (int i = 0; i < batch.rows.size; i++) {
        long at = batch.positions[batch.rows.slots[i]];
        if (passesTests(segment, rows.rowOf(at))) {
          tested.add(at);
        }
      }
      if (filter != null && !filter.test(tested, batch)) {
        return 0;
      }
      for (int i = 0; i < tested.size(); i++) {
        long at = tested.getLong(i);
        if (filter == null || filter.hasPassed(at)) {
          CountedWindow window = windowOf(segment.get(rows.rowOf(at), clockColumn), at);
          batch.work += 1 + fold(at, window);
          windowBytes += window.reweigh();
        }
      }
    }
    boolean ended =
        stop == segment.start() + segment.size() && rows.segmentEnd(first) <= rows.head();
    position = ended ? rows.segmentEnd(first) : stop;
    return skips ? 0 : (int) (stop - first);
  }

  Collection<CountedWindow> windowsEndingFrom(long time) {
    return windows.tailMap(Saturating.subtract(time, width - 1)).values();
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
    groups -= partition.counts.size();
    partition.counts.clear();
    partition.counts.trim();
    partition.positions.clear();
    partition.positions.trim();
  }

  /** Forgets the windows that every reader has passed. No row will be folded into those. */
  void forgetSpentWindows() {
    from = readers.stream().mapToLong(WindowTotals::from).min().orElse(from);
    wholeFrom = Math.max(wholeFrom, from);
    int before = windows.size();
    while (!windows.isEmpty() && windows.firstEntry().getValue().end < from) {
      CountedWindow spent = windows.pollFirstEntry().getValue();
      spent.ordered.forEach(this::release);
      windowBytes -= spent.bytes();
      recent = null;
    }
    if (filter != null && windows.size() < before) {
      filter.forgetBefore(
          windows.values().stream()
              .mapToLong(window -> window.firstPosition)
              .reduce(position, Math::min));
    }
  }

  void close(WindowTotals reader) {
    synchronized (rows.counters()) {
      synchronized (this) {
        readers.remove(reader);
        forgetSpentWindows();
        if (readers.isEmpty()) {
          rows.counters().remove(this);
        }
      }
    }
  }

  /** Returns how many other rows it looked at. */
  private int fold(long at, CountedWindow window) {
    if (hasMoved(window)) {
      // The window is counted again when a partition falls due, so this row's depot must have one.
      partitionOf(window, at);
      return 0;
    }
    long group = groupOf(at, window);
    LongOpenHashSet seen = window.crowdedKeys.isEmpty() ? null : window.crowdedKeys.get(keyAt(at));
    int links = 0;
    for (long earlier = rows.previous(at);
        seen == null && earlier >= window.firstPosition;
        earlier = rows.previous(earlier)) {
      if (++links > mostLinks) {
        LongList near = rowsNear(at, window);
        links += near.size();
        seen = groupsOf(near, at, window);
        window.crowdedKeys.put(keyAt(at), seen);
        window.crowdedGroups += seen.size();
      } else if (isMember(earlier) && groupOf(earlier, window) == group) {
        return links;
      }
    }
    if (seen == null || seen.add(group)) {
      window.crowdedGroups += seen == null ? 0 : 1;
      count(window, group, at);
    }
    return links;
  }

  /** Some rows of a row's key, with all the earlier ones in its window among them. */
  private LongList rowsNear(long at, CountedWindow window) {
    var near = new LongArrayList();
    if (rows.isHot(keyAt(at))) {
      var first = new ClockIndex.Entry(keyAt(at), recentStart, Arrangement.NONE);
      rows.hotRows()
          .after(first, window.end, Integer.MAX_VALUE)
          .forEach(entry -> near.add(entry.position()));
      return near;
    }
    for (long row = rows.previous(at); row >= window.firstPosition; row = rows.previous(row)) {
      near.add(row);
    }
    return near;
  }

  /** Of those rows that come before {@code at} and are in the window. */
  private LongOpenHashSet groupsOf(LongList near, long at, CountedWindow window) {
    return LongOpenHashSet.toSet(
        near.longStream()
            .filter(row -> window.firstPosition <= row && row < at && isMember(row))
            .map(row -> groupOf(row, window)));
  }

  private void count(CountedWindow window, long group, long at) {
    Partition partition = partitionOf(window, at);
    if (partition.groups == null) {
      return;
    }
    int index = partition.groups.getOrDefault(group, -1);
    if (index < 0) {
      partition.groups.put(group, partition.counts.size());
      partition.counts.add(1);
      partition.positions.add(at);
      groups++;
    } else {
      partition.counts.set(index, partition.counts.getLong(index) + 1);
    }
  }

  private Partition partitionOf(CountedWindow window, long at) {
    long depot = depotColumn < 0 ? 0 : exactWord(at, depotColumn, window);
    Partition partition = window.partitions.get(depot);
    if (partition == null) {
      partition = new Partition(window, depotColumn < 0 ? Depots.ALL : depotAt(at));
      window.partitions.put(depot, partition);
      window.ordered.add(partition);
      partitions++;
    }
    return partition;
  }

  private Depots depotAt(long at) {
    var name = new Out();
    rows.write(at, new int[] {depotColumn}, name);
    return Depots.named(List.of((String) Values.decode(name.toBytes()).getFirst()));
  }

  /** Whether a row has been folded into the window that was looked up last. */
  private boolean isMember(long at) {
    Segment segment = rows.segmentAt(at);
    long clock = segment.get(rows.rowOf(at), clockColumn);
    return clock >= recentStart
        && clock - recentStart < width
        && passesTests(segment, rows.rowOf(at))
        && (filter == null || filter.hasPassed(at));
  }

  private CountedWindow windowOf(long clock, long at) {
    if (recent == null || clock < recentStart || clock - recentStart >= width) {
      recentStart = clock - Math.floorMod(clock, width);
      recent =
          windows.computeIfAbsent(recentStart, start -> new CountedWindow(start + width - 1, at));
    }
    return recent;
  }

  private boolean passesTests(Segment segment, int row) {
    for (int i = 0; i < testColumns.length; i++) {
      boolean isEqual =
          segment.get(row, testColumns[i]) == testValues[i]
              && (testTexts[i].length == 0
                  || Arrays.equals(segment.text(row, testColumns[i]), testTexts[i]));
      if (isEqual != testsEqual[i]) {
        return false;
      }
    }
    return segment.get(row, clockColumn) >= from;
  }

  /** A word that names the row's group within its window. */
  private long groupOf(long at, CountedWindow window) {
    long group = 0;
    for (int i = 0; i < groupColumns.length; i++) {
      long value = exactWord(at, groupColumns[i], window);
      group = i == 0 ? value : window.idOf(group) << Integer.SIZE | window.idOf(value);
    }
    return group;
  }

  private long exactWord(long at, int column, CountedWindow window) {
    long word = rows.get(at, column);
    return Symbols.isHash(word) && rows.hasSymbols(column)
        ? window.wordOf(rows.text(at, column))
        : word;
  }

  private long keyAt(long at) {
    return rows.get(at, rows.keyColumn());
  }

  private static long wordOf(Term constant) {
    return constant instanceof Term.Symbol(String symbol)
        ? Symbols.wordOf(symbol)
        : ((Term.Numeric) constant).bits();
  }

  private static byte[] textOf(Term constant) {
    return constant instanceof Term.Symbol(String symbol) && Symbols.isHash(Symbols.wordOf(symbol))
        ? symbol.getBytes(UTF_8)
        : new byte[0];
  }
}
