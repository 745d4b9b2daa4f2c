package dev.tallymark.tally.arrange;

import dev.tallymark.node.DeployBurst;

/**
 * How long new arrangements wait for further readers, and how old ones are rewritten.
 *
 * @param passNanosPerFact about what a depot takes to read a fact again
 * @param purgeMillis how long rows and values may stay that nobody reads any more
 * @param rowsPerCopy how many rows a rewrite copies at a time
 */
public record SupplyLimits(
    long passNanosPerFact, long purgeMillis, int rowsPerCopy, DeployBurst.Limits burst) {
  public static final SupplyLimits DEFAULT =
      new SupplyLimits(1_000, 1_800_000, 1_024, DeployBurst.Limits.DEFAULT);
}
