package dev.tallymark.engine.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Segments;
import dev.tallymark.storage.table.RowTable;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.OptionalLong;

/**
 * Decides when the rows of an arrangement leave. They go oldest first, a segment at a time, once
 * all its clocks are below the floor.
 *
 * <p>Under an {@code offsite} limit they must also leave the files in time, keys and all. So a
 * segment then spans only a small part of the limit, and a file is rewritten once a dropped row in
 * it is that much below the floor. Both count in event time.
 */
final class RowExpiry {
  /** A row outlasts its window by at most so small a part of the limit. */
  private static final int STEPS_PER_LIMIT = 48;

  private final RowTable table;
  private final Segments segments;
  private final OptionalLong stepMillis;

  /** By a segment's start, its latest clock but for the rows that {@link FutureRows} has moved. */
  private final Long2LongOpenHashMap latestKept = new Long2LongOpenHashMap(0);

  /** The least clock of a dropped row that may still be in a file. */
  private long earliestDropped;

  RowExpiry(RowTable table, OptionalLong offsiteMillis) {
    this.table = table;
    segments = table.segments();
    stepMillis =
        offsiteMillis.stream().map(limit -> Math.max(1, limit / STEPS_PER_LIMIT)).findFirst();
    earliestDropped = segments.tail() == 0 ? Time.FOR_EVER : Time.NEVER;
  }

  /** Empty if the stream has no {@code offsite} limit. */
  OptionalLong stepMillis() {
    return stepMillis;
  }

  /**
   * Ends the open segment if the rows of this step would keep its own for too long. Stragglers in
   * it count only once for each checkpoint, or depots that are out of step would end one with each
   * row.
   */
  void beforeAppending(long stepStart) {
    if (segments.rowOf(segments.head()) > 0) {
      Segment open = segments.at(segments.head());
      long oldest =
          segments.isOpenSegmentSaved() ? open.earliest() : open.get(0, table.clockColumn());
      if (oldest < stepStart) {
        segments.endSegment();
      }
    }
  }

  void keepOnlyThrough(long segmentStart, long clock) {
    if (segmentStart >= segments.tail()) {
      latestKept.put(segmentStart, clock);
    }
  }

  /** An open segment that the floor has entered is ended, so that it can be dropped in time. */
  boolean dropOldestBelow(long floor) {
    if (segments.tail() < segments.head()) {
      Segment oldest = segments.at(segments.tail());
      if (segments.head() < segments.endOf(oldest.start()) && oldest.earliest() < floor) {
        segments.endSegment();
      }
      if (latestKept.getOrDefault(oldest.start(), oldest.latest()) < floor) {
        latestKept.remove(oldest.start());
        earliestDropped = Math.min(earliestDropped, oldest.earliest());
        table.dropOldest();
        return true;
      }
    }
    if (isStepApart(earliestDropped, floor)) {
      earliestDropped = Time.FOR_EVER;
      table.purge();
    }
    return false;
  }

  /** Whether a row two steps below the floor cannot be dropped, since a younger one came first. */
  boolean hasOverdueRows(long floor) {
    if (stepMillis.isEmpty()) {
      return false;
    }
    long overdue = Saturating.subtract(floor, 2 * stepMillis.getAsLong());
    boolean isBlocked = false;
    for (long at = segments.tail(); at < segments.head(); at = segments.endOf(at)) {
      Segment segment = segments.at(at);
      isBlocked |= latestKept.getOrDefault(at, segment.latest()) >= floor;
      if (isBlocked && segment.earliest() < overdue) {
        return true;
      }
    }
    return false;
  }

  private boolean isStepApart(long earlier, long later) {
    return stepMillis.isPresent() && Saturating.add(earlier, stepMillis.getAsLong()) < later;
  }
}
