package dev.tallymark.depot.lookup;

/**
 * The bounds of a depot's index, and of the lookups that it serves. Work is counted in facts that
 * are looked at and steps of the engine, each about 50 ns.
 *
 * @param entries of the log that one lookup may read, and the symbols that its links may give
 * @param leastPostings and {@code mostPostings} bound a file of the index, which grows with the log
 * @param entriesAFile so many entries make a file in any case, which a restart need not read again
 * @param workARound once it is spent, the round's costlier lookups must be asked for again
 * @param freeDiskBytes the index leaves so much of the disk to the log
 */
public record LookupLimits(
    int entries,
    int leastPostings,
    int mostPostings,
    int entriesAFile,
    long workALookup,
    long workARound,
    long workAnIndexStep,
    long stateBytes,
    long freeDiskBytes) {

  /** No link is followed through a longer symbol. */
  static final int LINKED_CHARS = 256;

  /** The postings that are in no file yet take under a sixteenth of the heap. */
  public static LookupLimits forHeap(long heapBytes) {
    int most = Math.clamp(heapBytes / 512, 1 << 16, 1 << 20);
    return new LookupLimits(
        256, 1 << 16, most, 1 << 16, 1_000_000, 1_000_000, 50_000, 4 << 20, 256 << 20);
  }
}
