package dev.tallymark.node.fleet;

/**
 * How far a program may go before it is suspended. Work and output are counted beyond what its
 * input has earned it, so neither a long life nor a large backfill uses them up.
 *
 * @param work steps of the engine, at a twin. A depot allows a twentieth.
 * @param outputBytes of the tuples and answers that it sends, at a twin. A depot allows an eighth.
 * @param heapPercent of a node's heap, for the state of all programs together
 * @param diskBytes of a tally node's disk, for the state of all programs that outgrows the heap
 */
public record Quotas(long work, long outputBytes, int heapPercent, long diskBytes) {
  public static final Quotas DEFAULT = new Quotas(4_000_000_000L, 128 << 20, 40);

  public Quotas(long work, long outputBytes, int heapPercent) {
    this(work, outputBytes, heapPercent, 1L << 40);
  }

  /** Depots are small, and many. */
  public Quotas atDepot() {
    return new Quotas(work / 20, outputBytes / 8, heapPercent, 0);
  }
}
