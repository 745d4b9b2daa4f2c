package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * The time by which a cursor orders the candidates of a variable wait, in place of their clocks. It
 * is the clock of a row that would fall due at the same close under a fixed delay of the horizon. A
 * row's time never changes, since a cursor knows by it which rows are done.
 *
 * @param deadlines empty if the operators cannot compute them
 * @param horizonMillis a row's time is at most this much before its clock, and never after it
 * @param overdue whether it takes the rows whose deadline is unknown or before their clock, which
 *     are due as soon as they come, or else all the others
 */
record SiftOrder(
    BatchExpression clock,
    List<BatchExpression> deadlines,
    long horizonMillis,
    long since,
    boolean overdue) {
  /** The time of a row that is not this cursor's. */
  static final long NOT_TAKEN = Time.NEVER;

  long[] evaluate(RowBatch batch, Selection rows) {
    long[] clocks = clock.evaluate(batch, rows, 0);
    long[] due = batch.vector(1);
    for (int i = 0; i < rows.size; i++) {
      due[i] = deadlines.isEmpty() ? Time.NEVER : clocks[i] + horizonMillis;
    }
    for (BatchExpression deadline : deadlines) {
      try {
        long[] values = deadline.evaluate(batch, rows, 2);
        for (int i = 0; i < rows.size; i++) {
          due[i] = Math.min(due[i], values[i]);
        }
      } catch (ArithmeticException inSomeRow) {
        lowerOneByOne(due, deadline, batch, rows);
      }
    }
    for (int i = 0; i < rows.size; i++) {
      boolean taken = clocks[i] >= since && (due[i] < clocks[i]) == overdue;
      due[i] = taken ? Math.max(due[i], clocks[i]) - horizonMillis : NOT_TAKEN;
    }
    return due;
  }

  private static void lowerOneByOne(
      long[] due, BatchExpression deadline, RowBatch batch, Selection rows) {
    var one = new Selection(1);
    one.size = 1;
    for (int i = 0; i < rows.size; i++) {
      one.slots[0] = rows.slots[i];
      try {
        due[i] = Math.min(due[i], deadline.evaluate(batch, one, 2)[0]);
      } catch (ArithmeticException noValue) {
        due[i] = Time.NEVER;
      }
    }
  }
}
