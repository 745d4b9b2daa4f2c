package dev.tallymark.engine.query;

/** What asking for the next binding gave. */
public enum Outcome {
  FOUND,
  DONE,
  /** The fuel ran out. Asking again goes on from the same place. */
  PAUSED
}
