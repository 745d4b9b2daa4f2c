package dev.tallymark.tally.exchange;

/** What came of asking the other nodes for a copy, when none has offered one that would help. */
public enum Verdict {
  OPEN,
  /** Some node has not answered for a good while. It may have one. */
  TIMED_OUT,
  /** Every tally node has answered. */
  NOBODY_HAS_IT
}
