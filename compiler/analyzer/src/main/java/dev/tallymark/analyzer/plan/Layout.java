package dev.tallymark.analyzer.plan;

/** What a program is planned for. */
public sealed interface Layout {
  /** One engine that sees every depot's facts. */
  record OneProcess() implements Layout {}

  /**
   * Depots, and this many shards. One shard needs no exchange, so it gets a single stage.
   *
   * @param awaitsBounds whether each minimum waits for its whole bound. That is for a program that
   *     cannot be planned otherwise.
   * @param numbersFacts whether the shards may tell whole facts apart by their places in the log
   */
  record Fleet(int shards, LocalWork localWork, boolean awaitsBounds, boolean numbersFacts)
      implements Layout {
    public Fleet(int shards) {
      this(shards, LocalWork.AT_DEPOTS);
    }

    public Fleet(int shards, LocalWork localWork) {
      this(shards, localWork, false, true);
    }

    public Fleet with(LocalWork other) {
      return new Fleet(shards, other, awaitsBounds, numbersFacts);
    }

    public Fleet awaitingBounds() {
      return new Fleet(shards, localWork, true, numbersFacts);
    }

    public Fleet numberingFacts() {
      return new Fleet(shards, localWork, awaitsBounds, true);
    }
  }

  default boolean awaitsBounds() {
    return false;
  }
}
