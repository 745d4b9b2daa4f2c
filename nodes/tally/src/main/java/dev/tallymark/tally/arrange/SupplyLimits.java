package dev.tallymark.tally.arrange;

/**
 * How long new arrangements wait for further readers, and how old ones are rewritten.
 *
 * @param passNanosPerFact about what a depot takes to read a fact again. No arrangement waits
 *     longer than the pass that waiting may save.
 * @param shortestGapMillis a burst of deploys has not ended before there is a gap this long
 * @param purgeMillis how long rows and values may stay that nobody reads any more
 * @param rowsPerCopy how many rows a rewrite copies at a time
 */
public record SupplyLimits(
    long passNanosPerFact,
    long longestWaitMillis,
    long shortestGapMillis,
    long purgeMillis,
    int rowsPerCopy) {
  public static final SupplyLimits DEFAULT = new SupplyLimits(1_000, 30_000, 300, 1_800_000, 1_024);
}
