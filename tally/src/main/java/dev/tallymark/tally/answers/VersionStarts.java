package dev.tallymark.tally.answers;

import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When the versions of a program begin, by their numbers. An answer that follows from no fact has
 * no stamp, but only a progress past the start of its version says that it has been given.
 */
record VersionStarts(NavigableMap<Integer, Long> starts) {
  /**
   * A version that was overridden before it began may have answered at some nodes only, and any
   * later one may owe the same row. So it counts as beginning with the last.
   */
  static VersionStarts of(List<ProgramVersion> history) {
    var starts = new TreeMap<Integer, Long>();
    long until = Time.FOR_EVER;
    for (ProgramVersion version : history.reversed()) {
      starts.put(version.number(), version.from() < until ? version.from() : last(starts));
      until = Math.min(until, version.from());
    }
    return new VersionStarts(starts);
  }

  /** It errs on the late side for a version that the catalog has forgotten, or not told of yet. */
  long firstInstant(int version) {
    Map.Entry<Integer, Long> known = starts.ceilingEntry(version);
    long from = known == null ? Time.FOR_EVER : known.getValue();
    return from == Time.NEVER || from == Time.FOR_EVER ? from : from + 1;
  }

  private static long last(NavigableMap<Integer, Long> starts) {
    return starts.isEmpty() ? Time.FOR_EVER : starts.lastEntry().getValue();
  }
}
