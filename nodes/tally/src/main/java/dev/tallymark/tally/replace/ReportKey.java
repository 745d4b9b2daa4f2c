package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Handover;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The columns that say which total a version's row is.
 *
 * @param since the first version whose totals stand. One before it had another key or none, so its
 *     rows with these values may answer other questions.
 */
public record ReportKey(List<Integer> columns, int since) {
  /** Whether a version's total gives way, if that other version was the first to give its key. */
  public boolean givesWay(int version, int first) {
    return since <= first && first < version;
  }

  static Handover storedIn(Handover handover, SortedMap<String, ReportKey> keys) {
    var columns = new TreeMap<String, List<Integer>>();
    var since = new TreeMap<String, Integer>();
    keys.forEach(
        (output, key) -> {
          columns.put(output, key.columns);
          since.put(output, key.since);
        });
    return handover.withKeys(
        Collections.unmodifiableSortedMap(columns), Collections.unmodifiableSortedMap(since));
  }
}
