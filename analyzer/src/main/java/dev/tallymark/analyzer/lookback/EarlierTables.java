package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.SortedMap;

/**
 * The tables under which a program's first text gives the answers between two times, both no later
 * than the start that its author asked for.
 *
 * @param tables as in {@link RunScope}
 */
public record EarlierTables(SortedMap<String, String> tables, long from, long until) {
  /** Whether the predecessor had ended by the last of these periods, and so has their text. */
  public static boolean outlast(List<EarlierTables> periods, Predecessor predecessor) {
    return periods.stream().anyMatch(one -> predecessor.until() <= one.until);
  }

  void write(Out out) {
    out.list(tables.values(), (table, o) -> o.text(table)).signed(from).signed(until);
  }

  static EarlierTables read(In in) {
    return new EarlierTables(RunScope.byRelation(in.list(In::text)), in.signed(), in.signed());
  }
}
