package dev.tallymark.engine.query;

import dev.tallymark.language.core.Literal.Operator;

/**
 * What a comparison says about a column that is not known yet, as an interval to search. The
 * comparison is still checked for each row, so a limit only has to be wide enough.
 *
 * @param compute fills the two registers
 * @param operator with the column's side on the left
 * @param operand the register of what the shape combines the column with
 * @param value the register of the other side
 */
record Limit(Check[] compute, Shape shape, Operator operator, int operand, int value) {
  enum Shape {
    /** {@code column + operand} */
    SHIFTED,
    /** {@code operand - column} */
    MIRRORED,
    /** {@code bucket(column, operand)} */
    BUCKETED,
    /** {@code start_of(column, ...)}, which is no later than the column. */
    PERIOD_START
  }

  /**
   * Narrows {@code interval}, unless the arithmetic could wrap around for a column in that range.
   */
  void narrow(long[] registers, long least, long greatest, long[] interval) {
    long c = registers[operand];
    if (wraps(least, c) || wraps(greatest, c)) {
      return;
    }
    long v = registers[value];
    if (operator != Operator.LESS && operator != Operator.LESS_OR_EQUAL) {
      long atLeast = operator == Operator.GREATER ? Saturating.add(v, 1) : v;
      switch (shape) {
        case SHIFTED -> raise(interval, Saturating.subtract(atLeast, c));
        case MIRRORED -> lower(interval, Saturating.subtract(c, atLeast));
        case BUCKETED, PERIOD_START -> raise(interval, atLeast);
      }
    }
    if (operator != Operator.GREATER && operator != Operator.GREATER_OR_EQUAL) {
      long atMost = operator == Operator.LESS ? Saturating.subtract(v, 1) : v;
      switch (shape) {
        case SHIFTED -> lower(interval, Saturating.subtract(atMost, c));
        case MIRRORED -> raise(interval, Saturating.subtract(c, atMost));
        case BUCKETED -> lower(interval, Saturating.add(atMost, c - 1));
        case PERIOD_START -> {}
      }
    }
  }

  private boolean wraps(long column, long c) {
    return switch (shape) {
      case SHIFTED -> Saturating.add(column, c) != column + c;
      case MIRRORED -> Saturating.subtract(c, column) != c - column;
      case BUCKETED -> c <= 0 || Saturating.subtract(column, c) != column - c;
      case PERIOD_START -> false;
    };
  }

  private static void raise(long[] interval, long from) {
    interval[0] = Math.max(interval[0], from);
  }

  private static void lower(long[] interval, long to) {
    interval[1] = Math.min(interval[1], to);
  }
}
