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
  /** With a tab between two values it is a row. No error page has that, and CSV may be either. */
  BY_DELIMITER,
  /** In a file of Soufflé's, one value alone is a row too. */
  SOUFFLES_FILE;

  boolean allowsSoufflesForm() {
    return this == BY_DELIMITER || this == SOUFFLES_FILE;
  }
}
