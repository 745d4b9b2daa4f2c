package dev.tallymark.engine.arrange;

import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Segments;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The segments that have a later clock than all before them. Rows come roughly in order of time, so
 * these tell a walk along a key's links where to stop, before it touches the pages of old rows.
 *
 * <p>Only the arrangement's owner changes them, and any thread may ask.
 */
final class ClockPeaks {
  private final Segments segments;

  // Of each such segment. Both rise.
  private final LongArrayList starts = new LongArrayList();
  private final LongArrayList latestClocks = new LongArrayList();

  ClockPeaks(Segments segments) {
    this.segments = segments;
    noteRowsFrom(segments.tail());
  }

  /**
   * Every row before the resulting position has an earlier clock than this, or has been dropped.
   */
  long firstPositionOf(long clock) {
    int found = Arrays.binarySearch(latestClocks.elements(), 0, latestClocks.size(), clock);
    int peak = found < 0 ? ~found : found;
    return peak < starts.size() ? Math.max(starts.getLong(peak), segments.tail()) : segments.head();
  }

  /** To be called after each append. */
  void noteRowsFrom(long first) {
    for (long at = first; at < segments.head(); at = segments.endOf(at)) {
      Segment segment = segments.at(at);
      if (!starts.isEmpty() && starts.topLong() == segment.start()) {
        latestClocks.set(starts.size() - 1, segment.latest());
      } else if (starts.isEmpty() || segment.latest() > latestClocks.topLong()) {
        starts.add(segment.start());
        latestClocks.add(segment.latest());
      }
    }
  }

  /** Finds the peaks that dropped segments have hidden, as one with a row from the future does. */
  void noteDrop() {
    int dropped = 0;
    while (dropped < starts.size() && starts.getLong(dropped) < segments.tail()) {
      dropped++;
    }
    if (dropped == 0) {
      return;
    }
    starts.removeElements(0, dropped);
    latestClocks.removeElements(0, dropped);
    long end = starts.isEmpty() ? segments.head() : starts.getLong(0);
    int found = 0;
    for (long at = segments.tail(); at < end; at = segments.endOf(at)) {
      long latest = segments.at(at).latest();
      if (found == 0 || latest > latestClocks.getLong(found - 1)) {
        starts.add(found, at);
        latestClocks.add(found++, latest);
      }
    }
  }
}
