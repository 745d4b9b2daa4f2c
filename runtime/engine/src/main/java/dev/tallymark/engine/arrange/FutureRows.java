package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Segment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Moves rows whose clocks lie far in the future from the old end of an arrangement to the new. Rows
 * leave oldest first, so one scan with a wrong year would otherwise keep every later row for ever.
 *
 * <p>A row is first appended again, which to the readers is a repeat from its depot. Its old place
 * is given up only when every reader has settled a later cut. By then each has queued the copy, and
 * has finished any search that began without it.
 */
public final class FutureRows {
  /** At most one row is moved for so many that arrive, which bounds the work of moving. */
  private static final int ARRIVALS_PER_MOVE = 4;

  private static final int BATCH_BYTES = 256 << 10;

  /** The segments before {@code end} were complete when the fleet had closed to {@code horizon}. */
  private record Arrival(long end, long horizon) {}

  /** The segment's rows after {@code horizon} have been copied. */
  private record Move(long segmentStart, long horizon, long latestLeft) {}

  private final Arrangement rows;
  private final int[] columns;
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private final Deque<Move> moves = new ArrayDeque<>();
  private long horizon = Time.NEVER;
  private long next;
  private long credit;

  public FutureRows(Arrangement rows) {
    this.rows = rows;
    columns = IntStream.range(0, rows.spec().width()).toArray();
  }

  /** So many rows have come from the depots, or from a checkpoint. */
  public void countArrivals(long count) {
    credit = Math.min(credit + count, ARRIVALS_PER_MOVE * rows.rows());
  }

  /** No reader has been given a cut in which every depot has closed beyond this time. */
  public void raiseHorizon(long time) {
    horizon = Math.max(horizon, time);
    long end = rows.head() - rows.rowOf(rows.head());
    if (end > (arrivals.isEmpty() ? next : arrivals.getLast().end)) {
      arrivals.add(new Arrival(end, horizon));
    }
  }

  /**
   * Copies the future rows of one segment that came so long ago that it should be leaving, and says
   * whether it found such a segment.
   *
   * @param append must append the rows to the arrangement
   */
  public boolean moveSome(long floor, Consumer<byte[]> append) {
    next = Math.max(next, rows.tail());
    while (arrivals.peek() instanceof Arrival oldest && oldest.horizon < Math.min(floor, horizon)) {
      if (next >= oldest.end) {
        arrivals.remove();
      } else if (rows.segmentAt(next).latest() <= horizon) {
        next = rows.segmentEnd(next);
      } else {
        return credit > 0 && moveNext(append);
      }
    }
    return false;
  }

  /** Every reader has settled a cut in which all depots have closed through this time. */
  public void release(long settled) {
    while (moves.peek() instanceof Move move && move.horizon < settled) {
      rows.keepOnlyThrough(moves.remove().segmentStart, move.latestLeft);
    }
  }

  private boolean moveNext(Consumer<byte[]> append) {
    Segment segment = rows.segmentAt(next);
    var copies = new Out();
    long latestLeft = Time.NEVER;
    for (long position = next; position < next + segment.size(); position++) {
      long clock = rows.get(position, rows.clockColumn());
      if (clock > horizon) {
        rows.write(position, columns, copies);
        credit -= ARRIVALS_PER_MOVE;
      } else {
        latestLeft = Math.max(latestLeft, clock);
      }
      if (copies.size() >= BATCH_BYTES) {
        append.accept(copies.toBytes());
        copies.clear();
      }
    }
    if (copies.size() > 0) {
      append.accept(copies.toBytes());
    }
    moves.add(new Move(next, horizon, latestLeft));
    next = rows.segmentEnd(next);
    return true;
  }
}
