package dev.tallymark.language.core;

import java.util.Optional;

/**
 * The built-in functions, with Soufflé's meaning where it has them. The arguments' types choose the
 * overload. Positions in this list are stored, so new ones go at its end.
 */
public enum Functor {
  NEGATE,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  POWER,
  BIT_NOT,
  BIT_AND,
  BIT_OR,
  BIT_XOR,
  SHIFT_LEFT,
  SHIFT_RIGHT,
  SHIFT_RIGHT_UNSIGNED,
  LOGICAL_NOT,
  LOGICAL_AND,
  LOGICAL_OR,
  LOGICAL_XOR,
  /** Two or more arguments. */
  MIN,
  /** Two or more arguments. */
  MAX,
  /** Any number of arguments. */
  CAT,
  STRLEN,
  SUBSTR,
  TO_NUMBER,
  TO_UNSIGNED,
  TO_FLOAT,
  TO_STRING,
  /** Rounds down to a multiple of the second argument; has no value unless that is positive. */
  BUCKET,
  /**
   * The value of its argument, in which all arithmetic wraps around. No program can spell it. It
   * marks the parts of a need that are not to be computed over the integers, as the rest is.
   */
  WRAPPING,
  /** The shard that a symbol is sent to, among so many. No program can spell it. */
  SHARD_OF,
  /** The second argument unless the first is 0, and then the third. The other is not evaluated. */
  IF,
  /** This and the next four are the comparisons of a condition, as 1 or 0. */
  IS_EQUAL,
  IS_LESS,
  IS_AT_MOST,
  IS_MATCH,
  IS_CONTAINED,
  /**
   * The value of its first argument. It is the whole target of a percentile or a cutoff. Its second
   * argument is constant: the percentile, in parts of {@link Literal.Fold#WHOLE}, or the number of
   * places.
   */
  AT_PERCENTILE,
  ABS,
  // The others each have one FunctionType.
  ROUND,
  FLOOR,
  CEIL,
  SQRT,
  LN,
  EXP,
  DIV_ROUND,
  TO_FIXED,
  FORMAT_FIXED,
  UPPER,
  LOWER,
  TRIM,
  REPLACE,
  INDEX_OF,
  SPLIT_PART,
  /** The last argument of this and the next three is the text of a {@link PinnedZone}. */
  START_OF,
  END_OF,
  PART_OF,
  FORMAT_TIME,
  /**
   * Its argument, computed as the time of a wait is, or the earliest of all times if it has no
   * value. No program can spell it, and no analysis takes a bound from it.
   */
  WAIT_TIME,
  /**
   * The blinded value whose token is its argument, a constant in Base64. No program can spell it,
   * and a depot puts the value in its place before an engine sees it.
   */
  REVEAL,
  /**
   * One of the four calls that read the calendar, in a zone that is no constant. See {@link
   * PinnedZones#call}. No program can spell it.
   */
  IN_ZONE,
  /**
   * 1 if a read of a reference as of its first argument finds all rows, since they are kept from
   * its second on. Otherwise it suspends the program. No program can spell it.
   */
  IS_KEPT;

  /** The comparison that this makes into a number, if it is one of those. */
  public Optional<Literal.Operator> comparison() {
    return Optional.ofNullable(
        switch (this) {
          case IS_EQUAL -> Literal.Operator.EQUAL;
          case IS_LESS -> Literal.Operator.LESS;
          case IS_AT_MOST -> Literal.Operator.LESS_OR_EQUAL;
          case IS_MATCH -> Literal.Operator.MATCH;
          case IS_CONTAINED -> Literal.Operator.CONTAINS;
          default -> null;
        });
  }

  /** Whether its arguments are a time, a constant that says what is wanted of it, and a zone. */
  public boolean readsCalendar() {
    return this == START_OF || this == END_OF || this == PART_OF || this == FORMAT_TIME;
  }
}
