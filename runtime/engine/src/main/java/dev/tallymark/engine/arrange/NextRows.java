package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * For each row, a <i>sketch</i> of the next row of its key: the clock to about a minute, and the
 * symbols of two columns. A candidate's witness is nearly always its next row. So an anti-join
 * refutes most candidates by reading their sketches in order, and touches no row far away. A sketch
 * may only refute: see {@link SketchTests}.
 *
 * <p>They are only hints, at four bytes of heap for a row. So they are kept only while several
 * programs have candidates in the arrangement and the heap has room, and are never saved. Any
 * thread may read them, and only the arrangement's owner extends them.
 */
final class NextRows {
  /** So many columns can be in a sketch. */
  static final int SYMBOLS = 2;

  private static final int CODES_BITS = SYMBOLS * SymbolCodes.BITS;

  /** A clock is kept in steps of two to this power milliseconds. */
  private static final int STEP_BITS = 16;

  /** They span three days. */
  private static final int STEPS = 1 << (Integer.SIZE - CODES_BITS);

  /** Of those, so many lie before the clock of a segment's first row. */
  private static final int EARLIER_STEPS = STEPS / 16;

  /** In place of a sketch, for a row that is not known to have a next one. */
  private static final int NO_ROW = 0;

  /** The same for one whose next row has a clock that the steps do not reach. */
  private static final int OUT_OF_REACH = 1;

  /** In steps. No clock is further from zero. */
  private static final long FURTHEST = 1L << (53 - STEP_BITS);

  private static final int LEAST_USERS = 4;

  /**
   * So many segments keep their sketches though all users have passed them, since more may come.
   */
  private static final int SPARE_SEGMENTS = 128;

  private static final int ROWS_A_TASK = 4_096;

  /**
   * @param firstUnsifted tells the least clock of the candidates that it has yet to sift
   * @param columns those whose symbols it wants in the sketches
   */
  record User(LongSupplier firstUnsifted, Set<Integer> columns) {}

  /** Those of one segment, by row. Each has its steps from {@code origin} above its codes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Sketches(long origin, int[] byRow) {}

  private final Arrangement rows;
  private final int segmentBits;
  private final List<User> users = new ArrayList<>();
  private boolean haveUsersChanged;
  private List<SymbolCodes> coded = List.of();
  private final List<Sketches> segments = new ArrayList<>();

  /** Where the first of those segments starts. */
  private long start;

  /** The rows before this position have been sketched. */
  private long sketched;

  NextRows(Arrangement rows) {
    this.rows = rows;
    segmentBits = Long.numberOfTrailingZeros(rows.segmentEnd(0));
  }

  synchronized void addUser(User user) {
    users.add(user);
    haveUsersChanged = true;
  }

  synchronized void removeUser(User user) {
    users.remove(user);
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Leaves the slots whose sketches have these columns, and gives them those for partners. */
  void select(RowBatch batch, Selection some, Set<Integer> columns) {
    if (!(sketchesOf(batch, some) instanceof Sketches sketches)) {
      some.size = 0;
      return;
    }
    for (int i = 0; i < some.size; i++) {
      int slot = some.slots[i];
      int sketch = sketches.byRow[rows.rowOf(batch.positions[slot])];
      batch.partners[slot] = Integer.toUnsignedLong(sketch);
    }
    keepWithAny(batch, some, -1L << CODES_BITS);
    for (int column : columns) {
      int field = fieldOf(column);
      keepWithAny(batch, some, field < 0 ? 0 : (long) SymbolCodes.LAST << field * SymbolCodes.BITS);
    }
    for (int i = 0; i < some.size; i++) {
      batch.partners[some.slots[i]] += sketches.origin << CODES_BITS;
    }
  }

  /**
   * Gives the slots partners that tell only a guess at the clock of the next row: the latest of all
   * if there seems to be none, and the earliest if it cannot tell.
   */
  void guessClocks(RowBatch batch, Selection some) {
    Sketches sketches = sketchesOf(batch, some);
    long ofNoRow = sketches != null && sketched == rows.head() ? FURTHEST : -FURTHEST;
    for (int i = 0; i < some.size; i++) {
      int slot = some.slots[i];
      int sketch = sketches == null ? NO_ROW : sketches.byRow[rows.rowOf(batch.positions[slot])];
      long steps =
          switch (sketch) {
            case NO_ROW -> ofNoRow;
            case OUT_OF_REACH -> -FURTHEST;
            default -> requireNonNull(sketches).origin + (sketch >>> CODES_BITS);
          };
      batch.partners[slot] = steps << CODES_BITS;
    }
  }

  private @Nullable Sketches sketchesOf(RowBatch batch, Selection some) {
    long index = (batch.positions[some.slots[0]] - start) >> segmentBits;
    return index < 0 || index >= segments.size() ? null : segments.get((int) index);
  }

  private static void keepWithAny(RowBatch batch, Selection some, long bits) {
    int kept = 0;
    for (int i = 0; i < some.size; i++) {
      some.slots[kept] = some.slots[i];
      kept += (batch.partners[some.slots[i]] & bits) != 0 ? 1 : 0;
    }
    some.size = kept;
  }

  /** The earliest or the latest clock that the row of a {@linkplain #select selected} one has. */
  static long clockOf(long sketch, boolean latest) {
    return (sketch >> CODES_BITS << STEP_BITS) + (latest ? (1 << STEP_BITS) - 1 : 0);
  }

  static int codeOf(long sketch, int field) {
    return (int) (sketch >> field * SymbolCodes.BITS) & SymbolCodes.LAST;
  }

  /** The place of a column's code in a sketch, or -1. */
  int fieldOf(int column) {
    int field = coded.size() - 1;
    while (field >= 0 && coded.get(field).column != column) {
      field--;
    }
    return field;
  }

  SymbolCodes codesOf(int field) {
    return coded.get(field);
  }

  /** Sketches at most so many more rows, and says whether there were any. */
  boolean extend(long mostRows) {
    if (users.size() < LEAST_USERS) {
      clear();
      return false;
    }
    if (haveUsersChanged) {
      haveUsersChanged = false;
      chooseColumns();
    }
    dropUnwanted(false);
    if (segments.isEmpty()) {
      sketched = Math.max(sketched, rows.tail());
      start = sketched - rows.rowOf(sketched);
    }
    long to = Math.min(rows.head(), sketched + mostRows);
    if (sketched == to) {
      return false;
    }
    boolean grows = end() < to;
    while (end() < to) {
      if (rows.context().hintRoom.take(segmentBytes())) {
        long origin = (rows.get(end(), rows.clockColumn()) >> STEP_BITS) - EARLIER_STEPS;
        segments.add(new Sketches(origin, new int[1 << segmentBits]));
      } else if (isEmpty()) {
        sketched = to;
        return true;
      } else {
        dropOldest();
      }
    }
    long from = sketched;
    Workers workers = rows.context().workers;
    int tasks = workers.tasksFor((int) (to - from), ROWS_A_TASK);
    workers.run(
        tasks,
        (i, _) -> sketch(from + (to - from) * i / tasks, from + (to - from) * (i + 1) / tasks));
    sketched = to;
    dropUnwanted(grows);
    return true;
  }

  /** Other columns mean sketching all rows again, so they must serve many more users. */
  private void chooseColumns() {
    Map<Integer, Long> demand =
        users.stream()
            .flatMap(user -> user.columns.stream())
            .collect(groupingBy(column -> column, TreeMap::new, counting()));
    coded.forEach(kept -> demand.computeIfPresent(kept.column, (_, count) -> 2 * count + 1));
    List<Integer> chosen =
        demand.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(SYMBOLS)
            .map(Map.Entry::getKey)
            .toList();
    if (chosen.stream().anyMatch(column -> fieldOf(column) < 0)) {
      clear();
      coded = chosen.stream().map(SymbolCodes::new).toList();
    }
  }

  private void sketch(long from, long to) {
    for (long at = from; at < to; at = rows.segmentEnd(at)) {
      Segment segment = rows.segmentAt(at);
      int first = rows.rowOf(at);
      int end = (int) Math.min(segment.size(), to - segment.start());
      if (first < end) {
        sketch(segment, first, end);
      }
    }
  }

  /** No row is the previous one of two, so tasks do not write to the same place. */
  private void sketch(Segment segment, int first, int end) {
    long[] values = new long[end - first];
    int[] codes = new int[values.length];
    for (int field = 0; field < coded.size(); field++) {
      SymbolCodes symbols = coded.get(field);
      segment.read(symbols.column, first, end, values);
      for (int i = 0; i < values.length; i++) {
        codes[i] |= symbols.codeOf(values[i], segment, first + i) << field * SymbolCodes.BITS;
      }
    }
    long[] back = new long[values.length];
    segment.read(rows.linkColumn(), first, end, back);
    segment.read(rows.clockColumn(), first, end, values);
    long firstPosition = segment.start() + first;
    for (int i = 0; i < back.length; i++) {
      long previous = firstPosition + i - back[i];
      if (back[i] != 0 && previous >= start) {
        Sketches sketches = segments.get((int) ((previous - start) >> segmentBits));
        long steps = (values[i] >> STEP_BITS) - sketches.origin;
        sketches.byRow[rows.rowOf(previous)] =
            0 < steps && steps < STEPS ? (int) steps << CODES_BITS | codes[i] : OUT_OF_REACH;
      }
    }
  }

  private void dropUnwanted(boolean asksUsers) {
    while (!isEmpty() && (start < rows.tail() || !rows.context().hintRoom.take(0))) {
      dropOldest();
    }
    if (asksUsers && segments.size() > SPARE_SEGMENTS) {
      long wanted =
          users.stream().mapToLong(user -> user.firstUnsifted.getAsLong()).min().orElseThrow();
      while (segments.size() > SPARE_SEGMENTS && rows.segmentAt(start).latest() < wanted) {
        dropOldest();
      }
    }
  }

  private void dropOldest() {
    segments.removeFirst();
    rows.context().hintRoom.giveBack(segmentBytes());
    start = rows.segmentEnd(start);
    sketched = Math.max(sketched, Math.min(start, rows.head()));
  }

  void clear() {
    if (!isEmpty()) {
      rows.context().hintRoom.giveBack(segments.size() * segmentBytes());
      segments.clear();
    }
    sketched = 0;
  }

  private long end() {
    return start + ((long) segments.size() << segmentBits);
  }

  private long segmentBytes() {
    return (long) Integer.BYTES << segmentBits;
  }
}
