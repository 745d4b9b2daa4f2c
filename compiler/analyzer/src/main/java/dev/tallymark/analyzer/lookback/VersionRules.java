package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Program;
import java.util.SortedMap;

/**
 * One version of a program.
 *
 * @param rules as they were checked, under the version's own revision of the schema
 * @param tables as in {@link RunScope}
 */
public record VersionRules(Program rules, SortedMap<String, String> tables) {
  /**
   * A version that a change has stopped, or now stops.
   *
   * @param at it gives no answer that is final later
   */
  public record Stopped(VersionRules version, long at) {}
}
