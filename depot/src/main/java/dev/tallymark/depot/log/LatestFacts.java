package dev.tallymark.depot.log;

/**
 * Bloom filters of the facts that were added last. Facts come nearly in order and are nearly all
 * new, so this spares most of them a read. It may forget or confuse facts, and then says "maybe".
 */
final class LatestFacts {
  private static final int FIRST_WORDS = 16;
  private static final int USUAL_WORDS = 1 << 16;

  /** Where facts come further out of order than that covers: up to 8 MiB, or 1/64 of the heap. */
  private static final int MAX_WORDS =
      Integer.highestOneBit(
          Math.clamp(Runtime.getRuntime().maxMemory() / 512, USUAL_WORDS, 1 << 20));

  private static final int FACTS_A_WORD = 4;

  /** The index's own: for each stream, no fact has a later clock. */
  private final long[] newest;

  private long[] filling = new long[FIRST_WORDS];
  private long[] full = new long[FIRST_WORDS];
  private int added;
  private long tooOld;

  /** For each stream, every fact with a later clock is in one of the two filters. */
  private long[] floor;

  private long[] floorOfFilling;

  LatestFacts(long[] newest) {
    this.newest = newest;
    floor = floorOfFilling = newest.clone();
  }

  /** Its clock is already in {@code newest}. */
  void add(long hash) {
    filling[word(filling, hash)] |= bits(hash);
    if (++added == FACTS_A_WORD * filling.length) {
      full = filling;
      floor = floorOfFilling;
      int most = tooOld > added / 8 ? MAX_WORDS : Math.max(USUAL_WORDS, full.length);
      filling = new long[Math.min(2 * full.length, most)];
      tooOld = 0;
      floorOfFilling = newest.clone();
      added = 0;
    }
  }

  boolean mayHold(int stream, long clock, long hash) {
    tooOld += clock <= floor[stream] ? 1 : 0;
    return clock <= floor[stream] || has(filling, hash) || has(full, hash);
  }

  private static boolean has(long[] filter, long hash) {
    return (~filter[word(filter, hash)] & bits(hash)) == 0;
  }

  private static int word(long[] filter, long hash) {
    return (int) (hash >>> 32) & (filter.length - 1);
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
