package dev.tallymark.analyzer.plan;

import dev.tallymark.seal.Time;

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
   * @param keptMillis the retention, after which a reference's ended rows are purged. {@link
   *     Time#FOR_EVER} if there is none, and for a run that ends by itself.
   */
  record Fleet(
      int shards, LocalWork localWork, boolean awaitsBounds, boolean numbersFacts, long keptMillis)
      implements Layout {
    public Fleet(int shards) {
      this(shards, LocalWork.AT_DEPOTS);
    }

    public Fleet(int shards, LocalWork localWork) {
      this(shards, localWork, false, true);
    }

    public Fleet(int shards, LocalWork localWork, boolean awaitsBounds, boolean numbersFacts) {
      this(shards, localWork, awaitsBounds, numbersFacts, Time.FOR_EVER);
    }

    public Fleet with(LocalWork other) {
      return new Fleet(shards, other, awaitsBounds, numbersFacts, keptMillis);
    }

    public Fleet on(int otherShards) {
      return new Fleet(otherShards, localWork, awaitsBounds, numbersFacts, keptMillis);
    }

    public Fleet awaitingBounds() {
      return new Fleet(shards, localWork, true, numbersFacts, keptMillis);
    }

    public Fleet numberingFacts() {
      return new Fleet(shards, localWork, awaitsBounds, true, keptMillis);
    }

    public Fleet keeping(long millis) {
      return new Fleet(shards, localWork, awaitsBounds, numbersFacts, millis);
    }
  }

  default long keptMillis() {
    return Time.FOR_EVER;
  }

  default boolean awaitsBounds() {
    return false;
  }
}
