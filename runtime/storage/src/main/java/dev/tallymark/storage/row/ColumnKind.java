package dev.tallymark.storage.row;

/** What the words of a column stand for. A table has one key and one clock. */
public enum ColumnKind {
  NUMBER,

  /** See {@link Symbols}. */
  SYMBOL,

  /** The id of the row's key. */
  KEY,

  CLOCK,

  /** The distance to the previous row of the same key, or zero. */
  LINK
}
