package dev.tallymark.engine.arrange;

import dev.tallymark.storage.Workers;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Links from rows to the next rows of their keys. A candidate's witness is nearly always its next
 * row, which these find with a fifth of the cache misses that a search for its key takes.
 *
 * <p>They are only hints, at four bytes of heap for a row. So they are kept only while several
 * programs have candidates in the arrangement and the heap has room, and are never saved. Any
 * thread may read them, and only the arrangement's owner extends them.
 */
final class NextRows {
  private static final int LEAST_USERS = 4;

  /** So many segments keep their links though all users have passed them, since more may come. */
  private static final int SPARE_SEGMENTS = 128;

  private static final int ROWS_A_TASK = 4_096;

  private final Arrangement rows;
  private final int segmentBits;

  /** Each tells the least clock of the candidates that it has yet to sift. */
  private final List<LongSupplier> users = new ArrayList<>();

  /** By segment and row, the distance to the next row, or zero. */
  private final List<int[]> distances = new ArrayList<>();

  /** Where the first of those segments starts. */
  private long start;

  /** The rows before this position have been linked to. */
  private long linked;

  NextRows(Arrangement rows) {
    this.rows = rows;
    segmentBits = Long.numberOfTrailingZeros(rows.segmentEnd(0));
  }

  synchronized void addUser(LongSupplier firstUnsifted) {
    users.add(firstUnsifted);
  }

  synchronized void removeUser(LongSupplier firstUnsifted) {
    users.remove(firstUnsifted);
  }

  boolean isEmpty() {
    return distances.isEmpty();
  }

  /** {@link Arrangement#NONE} if it knows of none. */
  long after(long position) {
    long segment = (position - start) >> segmentBits;
    if (segment < 0 || segment >= distances.size()) {
      return Arrangement.NONE;
    }
    int distance = distances.get((int) segment)[rows.rowOf(position)];
    return distance == 0 ? Arrangement.NONE : position + distance;
  }

  /** Links to at most so many more rows, and says whether there were any. */
  boolean extend(long mostRows) {
    if (users.size() < LEAST_USERS) {
      clear();
      return false;
    }
    dropUnwanted(false);
    if (distances.isEmpty()) {
      linked = Math.max(linked, rows.tail());
      start = linked - rows.rowOf(linked);
    }
    long to = Math.min(rows.head(), linked + mostRows);
    if (linked == to) {
      return false;
    }
    boolean grows = end() < to;
    while (end() < to) {
      if (rows.context().hintRoom.take(segmentBytes())) {
        distances.add(new int[1 << segmentBits]);
      } else if (isEmpty()) {
        linked = to;
        return true;
      } else {
        dropOldest();
      }
    }
    long from = linked;
    Workers workers = rows.context().workers;
    int tasks = workers.tasksFor((int) (to - from), ROWS_A_TASK);
    workers.run(
        tasks,
        (i, _) -> link(from + (to - from) * i / tasks, from + (to - from) * (i + 1) / tasks));
    linked = to;
    dropUnwanted(grows);
    return true;
  }

  /** No row is the previous one of two, so tasks do not write to the same place. */
  private void link(long from, long to) {
    for (long at = from; at < to; at = rows.segmentEnd(at)) {
      Segment segment = rows.segmentAt(at);
      long[] back = new long[Math.clamp(segment.start() + segment.size() - at, 0, (int) (to - at))];
      if (back.length > 0) {
        segment.read(rows.linkColumn(), rows.rowOf(at), rows.rowOf(at) + back.length, back);
      }
      for (int i = 0; i < back.length; i++) {
        long previous = at + i - back[i];
        if (back[i] != 0 && previous >= start && back[i] <= Integer.MAX_VALUE) {
          distances.get((int) ((previous - start) >> segmentBits))[rows.rowOf(previous)] =
              (int) back[i];
        }
      }
    }
  }

  private void dropUnwanted(boolean asksUsers) {
    while (!isEmpty() && (start < rows.tail() || !rows.context().hintRoom.take(0))) {
      dropOldest();
    }
    if (asksUsers && distances.size() > SPARE_SEGMENTS) {
      long wanted = users.stream().mapToLong(LongSupplier::getAsLong).min().orElseThrow();
      while (distances.size() > SPARE_SEGMENTS && rows.segmentAt(start).latest() < wanted) {
        dropOldest();
      }
    }
  }

  private void dropOldest() {
    distances.removeFirst();
    rows.context().hintRoom.giveBack(segmentBytes());
    start = rows.segmentEnd(start);
    linked = Math.max(linked, Math.min(start, rows.head()));
  }

  void clear() {
    if (!isEmpty()) {
      rows.context().hintRoom.giveBack(distances.size() * segmentBytes());
      distances.clear();
    }
    linked = 0;
  }

  private long end() {
    return start + ((long) distances.size() << segmentBits);
  }

  private long segmentBytes() {
    return (long) Integer.BYTES << segmentBits;
  }
}
