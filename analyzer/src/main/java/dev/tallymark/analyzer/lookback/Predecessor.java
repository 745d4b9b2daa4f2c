package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;

/**
 * An earlier version of a program, which may have ended while it was waiting on some rows.
 *
 * @param source is empty if the run has the same source, under the same revision of the schema
 * @param tables as in {@link RunScope}
 */
public record Predecessor(
    String source, int schemaRevision, SortedMap<String, String> tables, long until) {
  /** Each costs an analysis. */
  private static final int MAX_CONSIDERED = 8;

  /**
   * The latest few of these, latest first. A version stands for the earlier ones that are alike.
   */
  public static List<Predecessor> latestOf(List<Predecessor> inOrder) {
    var seen = new HashSet<List<Object>>();
    var latest = new ArrayList<Predecessor>();
    for (Predecessor one : inOrder.reversed()) {
      if (latest.size() < MAX_CONSIDERED && seen.add(List.of(one.source, one.tables))) {
        latest.add(one);
      }
    }
    return List.copyOf(latest);
  }

  void write(Out out) {
    out.text(source).natural(schemaRevision).list(tables.values(), (table, o) -> o.text(table));
    out.signed(until);
  }

  static Predecessor read(In in) {
    return new Predecessor(
        in.text(), in.index(), RunScope.byRelation(in.list(In::text)), in.signed());
  }
}
