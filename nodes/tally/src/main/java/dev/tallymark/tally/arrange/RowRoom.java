package dev.tallymark.tally.arrange;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much room the disk has for a lane's rows, and so which depots may send more. Rows leave only
 * when the slowest depot moves on, so the last room is kept for that one. What has to wait stays in
 * the depots' logs.
 */
enum RowRoom {
  AMPLE,
  /** Depots that are sending their past keep in step. */
  CROWDED,
  /**
   * Only the depots that are furthest behind go on, until they have taken half of what was left.
   */
  RESERVED,
  /** All wait, and leave the rest to checkpoints, answers and the higher lanes. */
  NONE;

  /** Follows one twin's room over time. */
  static final class Gauge {
    private static final Logger LOG = LoggerFactory.getLogger(RowRoom.class);

    /** Rows that take less than this many times what is free are not why the disk is full. */
    private static final int LEAST_STORED_RATIO = 4;

    /** What is already on its way from the depots does not shrink with the store. */
    private static final long LEAST_RESERVE_BYTES = 6 << 20;

    /** Even the slowest depot leaves this part of the reserve. */
    private static final int LAST_PART = 8;

    /** The least that the rows have taken since room began to be reserved. */
    private long leastStoredBytes = Long.MAX_VALUE;

    private RowRoom leastLogged = AMPLE;
    private boolean rowsTookTheRest;

    /** Whether the last reading found no room because of the rows, and not of something else. */
    boolean rowsTookTheRest() {
      return rowsTookTheRest;
    }

    RowRoom read(long freeBytes, long storedBytes, long reserveBytes) {
      long reserve =
          Math.clamp(storedBytes / LEAST_STORED_RATIO, LEAST_RESERVE_BYTES, reserveBytes);
      RowRoom room;
      if (freeBytes >= 2 * reserve) {
        leastStoredBytes = Long.MAX_VALUE;
        room = freeBytes < 3 * reserve ? CROWDED : AMPLE;
      } else {
        // So room that something else takes during a wait does not stop the depot that can end it.
        leastStoredBytes = Math.min(leastStoredBytes, storedBytes);
        room =
            freeBytes < Math.max(storedBytes - leastStoredBytes, reserve / LAST_PART)
                ? NONE
                : RESERVED;
      }
      rowsTookTheRest = room == NONE && storedBytes - leastStoredBytes >= reserve / 2;
      if (room.compareTo(leastLogged) > 0) {
        LOG.warn(
            "rows take {} MiB and the disk has {} MiB free, so {}",
            storedBytes >> 20,
            Math.max(0, freeBytes) >> 20,
            room == NONE ? "all depots wait for room" : "depots wait for the slowest");
      }
      if (room == AMPLE || room.compareTo(leastLogged) > 0) {
        leastLogged = room;
      }
      return room;
    }
  }
}
