package dev.tallymark.node.estimate;

/**
 * All that an estimate assumes, beside the plan and the fleet's traffic.
 *
 * @param engineRowBytes for a row that a program keeps by itself, with its indexes
 * @param arrangedRowBytes for a row of a stream in the files of an arrangement, which all programs
 *     share
 * @param depotFactsPerSecond how fast a depot reads its log for a backfill
 * @param shardRowsPerSecond how fast a shard takes in the rows of a backfill
 * @param unknownSelectivity the share of rows that passes a test of which nothing is known
 * @param survivingCandidates the share of a negation's candidates that nothing refutes
 * @param mostFactsPerIdentity the most facts that one parcel, say, is assumed to have in a day
 * @param refusalMargin a program is refused only if it needs this many times the room that there is
 */
public record CostConstants(
    double engineRowBytes,
    double arrangedRowBytes,
    double depotFactsPerSecond,
    double shardRowsPerSecond,
    double unknownSelectivity,
    double survivingCandidates,
    double mostFactsPerIdentity,
    double refusalMargin) {
  public static final CostConstants DEFAULT =
      new CostConstants(65, 27, 500_000, 360_000, 1.0 / 3, 0.1, 20, 1.5);
}
