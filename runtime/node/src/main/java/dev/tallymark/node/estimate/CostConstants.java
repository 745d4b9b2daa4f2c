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
 * @param nodes what the nodes take beside the programs' rows
 */
public record CostConstants(
    double engineRowBytes,
    double arrangedRowBytes,
    double depotFactsPerSecond,
    double shardRowsPerSecond,
    double unknownSelectivity,
    double survivingCandidates,
    double mostFactsPerIdentity,
    double refusalMargin,
    Nodes nodes) {
  /**
   * Of running nodes. journal/a-fleets-size-comes-from-the-deploys-estimate.md has the runs behind
   * them.
   *
   * @param tallyBytes the memory of a tally node that runs nothing
   * @param programBytes what each program adds to that at each twin, with no rows
   * @param rowHeapBytes what each row of an arrangement adds to that, beside its file
   * @param depotBytes the memory of a depot's machine with no facts
   * @param depotFactBytes what each stored fact adds to that
   * @param depotDiskBytes the disk of a depot's machine with no facts
   * @param loggedFactBytes what each stored fact adds to that
   */
  public record Nodes(
      double tallyBytes,
      double programBytes,
      double rowHeapBytes,
      double depotBytes,
      double depotFactBytes,
      double depotDiskBytes,
      double loggedFactBytes) {}

  public static final CostConstants DEFAULT =
      new CostConstants(
          65,
          27,
          500_000,
          360_000,
          1.0 / 3,
          0.1,
          20,
          1.5,
          new Nodes(500e6, 230e3, 6, 115e6, 4, 15e6, 18));
}
