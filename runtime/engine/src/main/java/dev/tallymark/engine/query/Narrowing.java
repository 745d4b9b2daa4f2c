package dev.tallymark.engine.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A loop that leaves out the values which some {@link Refutation}s rule out. Once it has proved
 * long, it bisects its interval for the nearest value that each refutes, and starts again on what
 * is left. So it may give its first rows twice.
 */
final class Narrowing extends Level {
  /** Most loops end before a bisection would pay. */
  private static final int ROWS_BEFORE_BISECTING = 16;

  /** A binding of {@code witness} refutes the value in the register, and all beyond it. */
  record End(Query witness, int triedRegister, boolean upwards) {}

  private final RangedLevel rows;
  private final List<End> ends;

  private long given;

  /** The position of the end that is being sought. Beyond the last, none is. */
  private int sought;

  private boolean narrowed;

  // The values that are left, and those among them that are still to be tried.
  private long from;
  private long through;
  private long low;
  private long high;

  Narrowing(RangedLevel rows, List<End> ends) {
    this.rows = rows;
    this.ends = ends;
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    return rows.expect(registers, known);
  }

  @Override
  void open(long[] registers) {
    given = 0;
    sought = ends.size();
    rows.stopsEarly = stopsEarly;
    rows.finished = false;
    rows.open(registers);
  }

  @Override
  Outcome next(long[] registers) {
    if (given == ROWS_BEFORE_BISECTING) {
      given++;
      from = rows.least();
      through = rows.greatest();
      narrowed = false;
      seek(from <= through ? 0 : ends.size(), registers);
    }
    while (sought < ends.size()) {
      Outcome outcome = ends.get(sought).witness.next();
      if (outcome == Outcome.PAUSED) {
        return outcome;
      }
      bisect(outcome == Outcome.FOUND, registers);
    }
    Outcome outcome = rows.finished ? Outcome.DONE : rows.next(registers);
    given += outcome == Outcome.FOUND ? 1 : 0;
    return outcome;
  }

  /** The far value comes first: if that is not refuted, there is nothing to look for. */
  private void seek(int end, long[] registers) {
    sought = rows.finished ? ends.size() : end;
    if (sought < ends.size()) {
      low = from;
      high = through;
      tryValue(ends.get(sought).upwards ? high : low, registers);
    } else if (narrowed) {
      rows.reopen(registers, from, through);
    }
  }

  private void bisect(boolean isRefuted, long[] registers) {
    End end = ends.get(sought);
    long tried = registers[end.triedRegister];
    if (isRefuted) {
      narrowed = true;
      if (tried == (end.upwards ? from : through)) {
        rows.finished = true;
      } else if (end.upwards) {
        through = tried - 1;
      } else {
        from = tried + 1;
      }
    }
    boolean goesDown = isRefuted == end.upwards;
    if (tried == (goesDown ? low : high)) {
      seek(sought + 1, registers);
      return;
    }
    low = goesDown ? low : tried + 1;
    high = goesDown ? tried - 1 : high;
    tryValue(
        end.upwards
            ? from + between(low - from, high - from)
            : through - between(through - high, through - low),
        registers);
  }

  /**
   * Of two unsigned distances from the near end. It first halves the number of their digits, so a
   * busier key, whose witness is nearer, takes fewer tries and not more.
   */
  private static long between(long nearer, long further) {
    int fewer = Long.SIZE - Long.numberOfLeadingZeros(nearer);
    int more = Long.SIZE - Long.numberOfLeadingZeros(further);
    return fewer < more ? 1L << (fewer + more - 1) / 2 : nearer + ((further - nearer) >>> 1);
  }

  private void tryValue(long value, long[] registers) {
    End end = ends.get(sought);
    registers[end.triedRegister] = value;
    end.witness.start();
  }
}
