package dev.tallymark.input;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Applies {@link TimeUnitCheck} to records that come one at a time, for ever. In place of a file's
 * other rows, the evidence of a clock that began in 1970 is how far that clock has come.
 */
public final class RecordTimeCheck {
  private boolean realTime;
  private long reached;

  /** {@code closed} is the depot's greatest close. */
  public RecordTimeCheck(boolean wallClock, long closed) {
    realTime = wallClock;
    noteClose(closed);
  }

  /** {@code clock} is the position of the stream's clock column. */
  public void require(Row row, Fields fields, int clock, Optional<TimeUnit> unit) throws BadInput {
    require(unit, check -> check.see(row, fields, clock));
    if (row.value(clock) instanceof Long time
        && (unit.isPresent() || !TimeUnitCheck.mayBeLateSeconds(time) || 3 * reached >= time)) {
      note(time);
    }
  }

  /** The same for a time by itself. */
  public boolean passes(long time) {
    try {
      require(
          Optional.empty(),
          check -> check.see(time, new Field("", Field.Type.TIME, false), 1, true));
      return true;
    } catch (BadInput _) {
      return false;
    }
  }

  /** After a close in our own time, a clock in 1970 is broken. */
  public void noteClose(long through) {
    realTime |= TimeUnitCheck.isDateInMilliseconds(through);
    note(through);
  }

  private void require(Optional<TimeUnit> unit, Consumer<TimeUnitCheck> show) throws BadInput {
    var check = TimeUnitCheck.ofStream(realTime, unit);
    if (reached > 0) {
      check.vouchBy(reached);
    }
    show.accept(check);
    check.require();
  }

  private void note(long time) {
    if (TimeUnitCheck.isDateInMilliseconds(time)) {
      reached = 0;
    } else if (!realTime && TimeUnitCheck.isSmall(time)) {
      reached = Math.max(reached, time);
    }
  }
}
