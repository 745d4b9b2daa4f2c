package dev.tallymark.node.estimate;

import java.util.Optional;

/**
 * What a program is likely to cost. Sizes are for one twin of every shard together.
 *
 * @param memoryBytes what it keeps by itself on the shards, once its windows are full
 * @param sharedBytes the rows of streams that it needs there, which it shares with other programs
 * @param depotBytes what it keeps at the busiest depot
 * @param growthBytesPerDay what it adds each day to the state that it keeps for ever
 * @param backfillFacts how many stored facts the depots must read before it is live
 * @param refusal why it cannot fit and what to do, if even a cautious estimate says so
 */
public record Estimate(
    long memoryBytes,
    long sharedBytes,
    long depotBytes,
    long growthBytesPerDay,
    long backfillFacts,
    long backfillMillis,
    Optional<String> refusal) {
  /** For a fleet of whose traffic nothing is known. */
  public static final Estimate NOTHING = new Estimate(0, 0, 0, 0, 0, 0, Optional.empty());
}
