package dev.tallymark.node.fleet;

/** What the bearer of a token may do. */
public sealed interface Grant {
  record Admin() implements Grant {}

  /** Manages programs and reads answers, but no stored fact. */
  record Analyst() implements Grant {}

  /** Reads metrics and nothing else. A scraper shows it to every node, a stolen one too. */
  record Monitor() implements Grant {}

  /** Writes, closes and audits this depot alone. */
  record Depot(String depot) implements Grant {}
}
