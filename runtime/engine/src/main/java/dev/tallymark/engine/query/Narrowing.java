package dev.tallymark.engine.query;

import org.jspecify.annotations.Nullable;

/**
 * A loop that leaves out the values which a {@link Refutation} rules out. Once it has proved long,
 * it bisects its interval for the nearest refuted value, and starts again on what is left. So it
 * may give its first rows twice.
 */
final class Narrowing extends Level {
  /** Most loops end before a bisection would pay. */
  private static final int ROWS_BEFORE_BISECTING = 16;

  private final RangedLevel rows;
  private final Query witness;
  private final int triedRegister;
  private final boolean upwards;

  private long given;
  private boolean bisecting;
  private boolean narrowed;

  // The values that are left, and those among them that are still to be tried.
  private long from;
  private long through;
  private long low;
  private long high;

  /** A binding of {@code witness} refutes the value in the register, and all beyond it. */
  Narrowing(RangedLevel rows, Query witness, int triedRegister, boolean upwards) {
    this.rows = rows;
    this.witness = witness;
    this.triedRegister = triedRegister;
    this.upwards = upwards;
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    return rows.expect(registers, known);
  }

  @Override
  void open(long[] registers) {
    given = 0;
    bisecting = false;
    rows.stopsEarly = stopsEarly;
    rows.finished = false;
    rows.open(registers);
  }

  @Override
  Outcome next(long[] registers) {
    if (given == ROWS_BEFORE_BISECTING) {
      given++;
      beginBisecting(registers);
    }
    while (bisecting) {
      Outcome outcome = witness.next();
      if (outcome == Outcome.PAUSED) {
        return outcome;
      }
      bisect(outcome == Outcome.FOUND, registers);
    }
    Outcome outcome = rows.finished ? Outcome.DONE : rows.next(registers);
    given += outcome == Outcome.FOUND ? 1 : 0;
    return outcome;
  }

  /** The far end comes first: if that is not refuted, there is nothing to look for. */
  private void beginBisecting(long[] registers) {
    from = rows.least();
    through = rows.greatest();
    low = from;
    high = through;
    narrowed = false;
    bisecting = low <= high;
    tryValue(upwards ? high : low, registers);
  }

  private void bisect(boolean isRefuted, long[] registers) {
    long tried = registers[triedRegister];
    if (isRefuted) {
      narrowed = true;
      if (tried == (upwards ? from : through)) {
        rows.finished = true;
      } else if (upwards) {
        through = tried - 1;
      } else {
        from = tried + 1;
      }
    }
    boolean goesDown = isRefuted == upwards;
    bisecting = tried != (goesDown ? low : high);
    if (bisecting) {
      low = goesDown ? low : tried + 1;
      high = goesDown ? tried - 1 : high;
      tryValue(low + ((high - low) >>> 1), registers);
    } else if (narrowed) {
      rows.reopen(registers, from, through);
    }
  }

  private void tryValue(long value, long[] registers) {
    registers[triedRegister] = value;
    witness.start();
  }
}
