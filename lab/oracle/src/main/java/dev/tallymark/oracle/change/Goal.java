package dev.tallymark.oracle.change;

/** What a chain of changes promises. */
public enum Goal {
  /** Each row follows from one text with one set of tables. */
  NO_FALSE_ROW,

  /** A replaced text or table gives nothing that is final after its end. */
  OLD_VERSION_STOPS,

  NOTHING_OWED_IS_LOST,
  ONE_TOTAL_FOR_A_KEY,

  /** A past row comes only if an earlier version could still have been waiting on it. */
  HISTORY_STAYS,

  /** Versions that all derive the same give just the rows that the first would have given. */
  IDLE_CHANGE_ALTERS_NOTHING,

  /** Other twins and orders of messages give the same rows. */
  ORDER_DOES_NOT_SHOW,

  NO_ORDINARY_CHANGE_IS_REFUSED;

  public record Breach(Goal goal, String detail) {
    @Override
    public String toString() {
      return goal + ": " + detail;
    }
  }

  public Breach breach(String format, Object... values) {
    return new Breach(this, format.formatted(values));
  }
}
