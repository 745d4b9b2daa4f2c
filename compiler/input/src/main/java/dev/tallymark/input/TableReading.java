package dev.tallymark.input;

/**
 * What is known of a table's text before it is read.
 *
 * @param isFactsFile whether the file's name ends in {@code .facts}. If it then has Soufflé's form,
 *     with tabs and no header, its times are milliseconds.
 */
public record TableReading(HeaderHint header, TimeRule times, boolean isFactsFile) {
  /** Of a {@code REL.facts}, which may hold CSV or JSON too. */
  public static TableReading ofFactsFile(TimeRule times) {
    return new TableReading(HeaderHint.SOUFFLES_FILE, times, true);
  }
}
