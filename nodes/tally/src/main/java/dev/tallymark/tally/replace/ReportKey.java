package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.Handover.KeyScope;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The columns that say which total a version's row is, and which earlier totals stand. */
public record ReportKey(List<Integer> columns, KeyScope scope) {
  /** Totals of one window are final far less than this apart, and those of two years far more. */
  public static final long SAME_YEAR = Duration.ofDays(120).toMillis();

  /**
   * The rows that have come with one key.
   *
   * @param first the version of the first
   * @param last that of the one with the latest stamp
   */
  public record Given(int first, int last, long stamp) {
    public static final Given NONE = new Given(Integer.MAX_VALUE, Integer.MAX_VALUE, Time.NEVER);

    public Given(int version, long stamp) {
      this(version, version, stamp);
    }

    public Given and(Given other) {
      Given later =
          stamp > other.stamp || (stamp == other.stamp && last < other.last) ? this : other;
      return new Given(Math.min(first, other.first), later.last, later.stamp);
    }
  }

  /** Whether a version's total with this stamp gives way to the rows that its key has had. */
  public boolean givesWay(int version, long stamp, Given given) {
    int first = scope.recursYearly() ? given.last : given.first;
    return scope.since() <= first
        && first < version
        && (!scope.recursYearly() || Math.abs((double) stamp - given.stamp) < SAME_YEAR);
  }

  static Handover storedIn(Handover handover, SortedMap<String, ReportKey> keys) {
    var columns = new TreeMap<String, List<Integer>>();
    var scopes = new TreeMap<String, KeyScope>();
    keys.forEach(
        (output, key) -> {
          columns.put(output, key.columns);
          scopes.put(output, key.scope);
        });
    return handover.withKeys(
        Collections.unmodifiableSortedMap(columns), Collections.unmodifiableSortedMap(scopes));
  }
}
