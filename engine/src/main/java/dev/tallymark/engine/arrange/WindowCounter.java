package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.WindowedCount.Members;
import dev.tallymark.analyzer.arrange.WindowedCount.Test;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Term;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the distinct keys of each group and window, folding rows in as they come. A row counts if
 * no earlier row of its key is in the same group and window, which the key's links tell. So it
 * keeps one number for a group and nothing for a row. It is never saved, since the rows of an open
 * window are still in the arrangement.
 */
final class WindowCounter {
  /** A group's count, and the position of one of its rows. */
  record Total(long position, long count) {}

  private static final int BYTES_PER_GROUP = 40;

  private static final class Window {
    /** No row of this window lies before this position. */
    final long firstPosition;

    final Long2IntOpenHashMap groups = new Long2IntOpenHashMap();
    final LongArrayList counts = new LongArrayList();
    final LongArrayList positions = new LongArrayList();

    /** The groups of each key that has too many rows here for its links to be walked. */
    final Int2ObjectOpenHashMap<LongOpenHashSet> crowdedKeys = new Int2ObjectOpenHashMap<>(0);

    Window(long firstPosition) {
      this.firstPosition = firstPosition;
      groups.defaultReturnValue(-1);
    }
  }

  private final Arrangement rows;
  private final long width;
  private final int mostLinks;
  private final int[] groupFields;
  private final int[] testFields;
  private final long[] testValues;
  private final boolean[] testsEqual;
  private final int clockField;
  private final IntArrayList constants = new IntArrayList();

  /** By their starts. */
  private final TreeMap<Long, Window> windows = new TreeMap<>();

  private @Nullable Window recent;
  private long recentStart;

  /** Every earlier position has been folded in. */
  private long position;

  private long groups;

  WindowCounter(ArrangedTable table, Members members, ArrangementLimits limits) {
    rows = table.arrangement();
    width = members.width();
    mostLinks = limits.probeSteps();
    clockField = Arrangement.fieldOf(rows.clockColumn());
    groupFields =
        members.groups().stream()
            .mapToInt(column -> Arrangement.fieldOf(table.arrangedColumn(column)))
            .toArray();
    List<Test> tests = members.tests();
    testFields =
        tests.stream()
            .mapToInt(test -> Arrangement.fieldOf(table.arrangedColumn(test.column())))
            .toArray();
    testValues = tests.stream().mapToLong(test -> wordOf(test.constant())).toArray();
    testsEqual = new boolean[tests.size()];
    for (int i = 0; i < testsEqual.length; i++) {
      testsEqual[i] = tests.get(i).equal();
    }
  }

  boolean hasRowsBefore(long end) {
    return position < end;
  }

  long bytes() {
    return groups * BYTES_PER_GROUP;
  }

  /**
   * Folds in the next few rows before {@code end}, and returns how many it looked at.
   *
   * @param from rows with an earlier clock are passed over. It never falls within an open window.
   */
  int foldSome(long end, long from, RowBatch batch) {
    position = Math.max(position, rows.tail());
    if (position >= end) {
      return 0;
    }
    Segment segment = rows.segmentAt(position);
    int first = rows.rowOf(position);
    int last = (int) Math.min(segment.size(), end - position + first);
    boolean skips = segment.latest() < from;
    last = skips ? last : Math.min(last, first + batch.limits.batchRows());
    for (int row = first; row < last && !skips; row++) {
      long clock = segment.get(row, clockField);
      if (clock >= from && passes(segment, row)) {
        batch.work += 1 + fold(position + row - first, groupOf(segment, row), clock, from);
      }
    }
    boolean ended = last == segment.size() && segment.isPacked();
    position = ended ? rows.segmentEnd(position) : position + last - first;
    return skips ? 0 : last - first;
  }

  /** The last time of the earliest window that has a count. */
  OptionalLong firstEnd() {
    return windows.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(windows.firstKey() + width - 1);
  }

  /** The same, of the windows that a close leaves open. */
  OptionalLong firstEndAfter(long close) {
    Long start =
        close == Long.MAX_VALUE ? null : windows.higherKey(Saturating.subtract(close, width - 1));
    return start == null ? OptionalLong.empty() : OptionalLong.of(start + width - 1);
  }

  /** Whether the earliest window must be counted again, by a new counter. */
  boolean hasFirstMoved() {
    return hasMoved(windows.firstEntry().getValue());
  }

  /** Only {@link FutureRows} lets the rows of an open window leave their positions. */
  private boolean hasMoved(Window window) {
    return window.firstPosition < rows.tail();
  }

  /** Takes one group out of the earliest window. No more rows of that window may be folded in. */
  Total takeTotal() {
    Map.Entry<Long, Window> first = windows.firstEntry();
    var total = new Total(first.getValue().positions.popLong(), first.getValue().counts.popLong());
    groups--;
    if (first.getValue().counts.isEmpty()) {
      windows.remove(first.getKey());
      recent = null;
    }
    return total;
  }

  void close() {
    constants.forEach(rows.values()::release);
    constants.clear();
  }

  /** Returns how many links it walked. */
  private int fold(long at, long group, long clock, long from) {
    Window window = windowOf(clock, at);
    if (hasMoved(window)) {
      return 0;
    }
    LongOpenHashSet seen = window.crowdedKeys.isEmpty() ? null : window.crowdedKeys.get(keyAt(at));
    int links = 0;
    for (long earlier = rows.previous(at);
        seen == null && earlier >= window.firstPosition;
        earlier = rows.previous(earlier)) {
      if (++links > mostLinks) {
        seen = groupsBefore(at, window, from);
        window.crowdedKeys.put(keyAt(at), seen);
      } else if (isMember(earlier, from)
          && groupOf(rows.segmentAt(earlier), rows.rowOf(earlier)) == group) {
        return links;
      }
    }
    if (seen == null || seen.add(group)) {
      count(window, group, at);
    }
    return links;
  }

  private LongOpenHashSet groupsBefore(long at, Window window, long from) {
    var seen = new LongOpenHashSet();
    for (long earlier = rows.previous(at);
        earlier >= window.firstPosition;
        earlier = rows.previous(earlier)) {
      if (isMember(earlier, from)) {
        seen.add(groupOf(rows.segmentAt(earlier), rows.rowOf(earlier)));
      }
    }
    return seen;
  }

  private void count(Window window, long group, long at) {
    int index = window.groups.putIfAbsent(group, window.counts.size());
    if (index < 0) {
      window.counts.add(1);
      window.positions.add(at);
      groups++;
    } else {
      window.counts.set(index, window.counts.getLong(index) + 1);
    }
  }

  /** Whether a row has been folded into the window that was looked up last. */
  private boolean isMember(long at, long from) {
    Segment segment = rows.segmentAt(at);
    long clock = segment.get(rows.rowOf(at), clockField);
    return clock >= Math.max(from, recentStart)
        && clock - recentStart < width
        && passes(segment, rows.rowOf(at));
  }

  private Window windowOf(long clock, long at) {
    if (recent == null || clock < recentStart || clock - recentStart >= width) {
      recentStart = clock - Math.floorMod(clock, width);
      recent = windows.computeIfAbsent(recentStart, _ -> new Window(at));
    }
    return recent;
  }

  private boolean passes(Segment segment, int row) {
    for (int i = 0; i < testFields.length; i++) {
      if ((segment.get(row, testFields[i]) == testValues[i]) != testsEqual[i]) {
        return false;
      }
    }
    return true;
  }

  /** Two columns are both symbols, whose ids have 32 bits. */
  private long groupOf(Segment segment, int row) {
    long group = 0;
    for (int field : groupFields) {
      group = group << Integer.SIZE | segment.get(row, field);
    }
    return group;
  }

  private int keyAt(long at) {
    return (int) rows.get(at, rows.keyColumn());
  }

  private long wordOf(Term constant) {
    if (!(constant instanceof Term.Symbol(String symbol))) {
      return ((Term.Numeric) constant).bits();
    }
    byte[] encoded = Values.encode(List.of(symbol));
    constants.add(rows.values().retain(encoded, 0, encoded.length));
    return constants.topInt();
  }
}
