package dev.tallymark.node.fleet;

/** What the bearer of a token may do. */
public sealed interface Grant {
  record Admin() implements Grant {}

  /** Manages programs and reads answers, but no stored fact. */
  record Analyst() implements Grant {}

  /** Reads programs, their answers and their seals. It runs no rules. */
  record Reader() implements Grant {}

  /** Reads metrics and nothing else. A scraper shows it to every node, a stolen one too. */
  record Monitor() implements Grant {}

  /** A grant that holds at one depot alone. */
  sealed interface AtDepot extends Grant {
    String depot();
  }

  /** Writes, closes and audits its depot. */
  record Depot(String depot) implements AtDepot {}

  /** Appends facts at its depot. It reads none back, and closes nothing. */
  record Scanner(String depot) implements AtDepot {}
}
