package dev.tallymark.language.core;

/** The built-in functions, with Soufflé's meaning. The arguments' types choose the overload. */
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
  SHARD_OF
}
