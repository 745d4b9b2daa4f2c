package dev.tallymark.analyzer.plan;

/** What a program is planned for. */
public sealed interface Layout {
  /** One engine that sees every depot's facts. */
  record OneProcess() implements Layout {}

  /** Depots, and this many shards. One shard needs no exchange, so it gets a single stage. */
  record Fleet(int shards, LocalWork localWork) implements Layout {
    public Fleet(int shards) {
      this(shards, LocalWork.AT_DEPOTS);
    }
  }
}
