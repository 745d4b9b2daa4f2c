package dev.tallymark.tally.arrange;

import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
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

    private final ArrangementMemory lane;

    /** What the twin's rows took at the last reading. */
    private long ownBytes;

    /** How far they are above the least that they have taken since room began to be reserved. */
    private long takenBytes;

    private boolean wasShort;
    private RowRoom leastLogged = AMPLE;
    private boolean rowsTookTheRest;

    Gauge(ArrangementMemory lane) {
      this.lane = lane;
    }

    /** Whether the rows, and not something else, have used up the room since it became short. */
    boolean rowsTookTheRest() {
      return rowsTookTheRest;
    }

    void write(Out out) {
      out.natural(takenBytes).flag(rowsTookTheRest);
    }

    /** Or each restart would let the rows take half of what is left, and clear them of blame. */
    void restore(In in, long restoredBytes) {
      ownBytes = restoredBytes;
      wasShort = true;
      var _ = setTaken(in.natural());
      rowsTookTheRest = in.flag();
    }

    void close() {
      var _ = setTaken(0);
    }

    private long setTaken(long bytes) {
      long more = bytes - takenBytes;
      takenBytes = bytes;
      return lane.addTakenOfReserve(more);
    }

    /**
     * {@code storedBytes} are those of the whole lane, and {@code twinBytes} are this twin's part.
     */
    RowRoom read(long freeBytes, long storedBytes, long twinBytes, long reserveBytes) {
      long reserve =
          Math.clamp(storedBytes / LEAST_STORED_RATIO, LEAST_RESERVE_BYTES, reserveBytes);
      boolean isShort = freeBytes < 2 * reserve;
      // So room that something else takes during a wait does not stop the depot that can end it.
      long taken =
          setTaken(isShort && wasShort ? Math.max(0, takenBytes + twinBytes - ownBytes) : 0);
      ownBytes = twinBytes;
      wasShort = isShort;
      RowRoom room;
      if (isShort) {
        room = freeBytes < Math.max(taken, reserve / LAST_PART) ? NONE : RESERVED;
      } else {
        room = freeBytes < 3 * reserve ? CROWDED : AMPLE;
      }
      rowsTookTheRest = isShort && (rowsTookTheRest || taken >= reserve / 2);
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
