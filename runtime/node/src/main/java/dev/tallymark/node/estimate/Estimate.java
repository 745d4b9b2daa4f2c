package dev.tallymark.node.estimate;

import java.util.Optional;

/**
 * What a program is likely to cost. Sizes are for one twin of every shard together.
 *
 * @param memoryBytes what it keeps by itself on the shards, once its windows are full
 * @param sharedBytes the rows of streams that it needs there, which it shares with other programs
 * @param depotBytes what it keeps at the busiest depot
 * @param copiedBytes the rows that it keeps by itself to search or count them, at all depots and on
 *     the shards together
 * @param growthBytesPerDay what it adds each day to the state that it keeps for ever
 * @param backfillFacts how many stored facts the depots must read before it is live
 * @param refusal why it cannot fit and what to do, if even a cautious estimate says so
 * @param footprint the room that is reserved for it
 */
public record Estimate(
    long memoryBytes,
    long sharedBytes,
    long depotBytes,
    long copiedBytes,
    long growthBytesPerDay,
    long backfillFacts,
    long backfillMillis,
    Optional<String> refusal,
    Footprint footprint) {
  /** Of the room that all programs have at a depot. */
  private static final int CROWDING_PERCENT = 2;

  /** For a fleet of whose traffic nothing is known. */
  public static final Estimate NOTHING =
      new Estimate(0, 0, 0, 0, 0, 0, 0, Optional.empty(), Footprint.NONE);

  public Estimate refused(String reason) {
    return new Estimate(
        memoryBytes,
        sharedBytes,
        depotBytes,
        copiedBytes,
        growthBytesPerDay,
        backfillFacts,
        backfillMillis,
        Optional.of(reason),
        footprint);
  }

  /** Whether it would take so much of a depot's memory that the shards might do better. */
  public boolean crowdsADepot(FleetProfile fleet) {
    return depotBytes > fleet.depotRoomBytes() / 100 * CROWDING_PERCENT;
  }

  /**
   * Whether this plan fits where the other does not, or shares most of what the other would keep by
   * itself. State that only moves is no reason for more rows to leave the depots.
   */
  public boolean isFarBetterThan(Estimate other) {
    // An estimate that has failed says nothing.
    return !equals(NOTHING)
        && refusal.isEmpty()
        && (other.refusal.isPresent() || 2 * copiedBytes < other.copiedBytes);
  }
}
