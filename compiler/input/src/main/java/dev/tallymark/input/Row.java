package dev.tallymark.input;

import org.jspecify.annotations.Nullable;

/** The checked values of one fact, or of one row of a table. */
public final class Row {
  private final long line;
  private final @Nullable Object[] values;

  Row(long line, @Nullable Object[] values) {
    this.line = line;
    this.values = values;
  }

  /** Where it begins, counted from 1. */
  public long line() {
    return line;
  }

  /**
   * A {@code String}, {@code Long} or {@code Double}, by the position of its {@link Field}. It is
   * null if the input leaves the column to its default.
   */
  public @Nullable Object value(int position) {
    return position < values.length ? values[position] : null;
  }
}
