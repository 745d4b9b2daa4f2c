package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Program;
import java.util.Optional;
import java.util.SortedMap;

/**
 * One version of a program.
 *
 * @param rules as they were checked, under the version's own revision of the schema
 * @param tables as in {@link RunScope}
 */
public record VersionRules(Program rules, SortedMap<String, String> tables) {
  /**
   * A version that has given the rows which became final after one time, and by another. It has
   * also caught up on those that its {@code predecessor} had open.
   */
  public record Ended(
      VersionRules version,
      String source,
      long from,
      long until,
      Optional<VersionRules> predecessor) {}

  /**
   * A version that a change has stopped, or now stops.
   *
   * @param at it gives no answer that is final later
   * @param mayWaitLonger whether its plan was of a build whose ranges ended at their limits, or
   *     whose minima waited for their bounds. Then even the same rules must catch up.
   */
  public record Stopped(VersionRules version, long at, boolean mayWaitLonger) {
    public Stopped(VersionRules version, long at) {
      this(version, at, false);
    }
  }
}
