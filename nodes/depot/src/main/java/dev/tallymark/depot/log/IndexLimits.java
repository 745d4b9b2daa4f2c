package dev.tallymark.depot.log;

/**
 * What the index of facts may keep in memory, and how much of the log a restart may have to read.
 *
 * @param heapBytes the most that its pages may take
 * @param checkpointFacts the fewest new facts that are worth a checkpoint
 * @param checkpointEntries so many new entries bring a checkpoint, however few their facts
 */
public record IndexLimits(long heapBytes, int checkpointFacts, int checkpointEntries) {
  public static final IndexLimits USUAL =
      new IndexLimits(Math.min(Runtime.getRuntime().maxMemory() / 10, 128 << 20), 8192, 4096);
}
