package dev.tallymark.tally.arrange;

/**
 * How much room the disk has for a lane's rows, and so which depots may send more. Rows leave only
 * when the slowest depot moves on, so the last room is kept for that one. Nothing is suspended:
 * what has to wait stays in the depots' logs.
 */
enum RowRoom {
  AMPLE,
  /** Depots that are sending their past keep in step. */
  CROWDED,
  /** Only the depots that are furthest behind go on. */
  RESERVED,
  /**
   * They go only as far as the others have come. The rest is for checkpoints, answers and the
   * higher lanes.
   */
  LAST,
  /** All wait. */
  NONE;

  private static final int LAST_PART = 8;

  /** Rows that take less than this many times what is free are not why the disk is full. */
  private static final int LEAST_STORED_RATIO = 4;

  static RowRoom of(long freeBytes, long storedBytes, long reserveBytes) {
    long reserve = Math.min(reserveBytes, storedBytes / LEAST_STORED_RATIO);
    if (freeBytes < reserve) {
      return freeBytes < reserve / LAST_PART ? NONE : LAST;
    }
    return freeBytes < 2 * reserve ? RESERVED : freeBytes < 3 * reserve ? CROWDED : AMPLE;
  }
}
