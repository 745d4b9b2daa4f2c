package dev.tallymark.input;

/**
 * What is known of a table's first line, if that does not name the columns. Among symbols, a header
 * in other words looks just like a row.
 */
public enum HeaderHint {
  /** The user has said that it is a row. */
  ABSENT,
  /** It may be either, as in any file that a person has saved. */
  UNKNOWN,
  /** With tabs between its values it is a row, as in Soufflé's files. In CSV it may be either. */
  BY_DELIMITER
}
