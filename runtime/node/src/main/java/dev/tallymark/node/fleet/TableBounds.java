package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.TableRanges;
import dev.tallymark.engine.Values;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The least and greatest numbers in the columns of tables. Any thread may use it. */
public final class TableBounds {
  private record Place(String table, int column) {}

  private final Genesis genesis;
  private final Map<Place, Optional<LongSummaryStatistics>> known = new ConcurrentHashMap<>();

  public TableBounds(Genesis genesis) {
    this.genesis = genesis;
  }

  /** For a version that reads these later tables, and else the founding ones. */
  public TableRanges in(Revisions revisions, Map<String, String> tables) {
    return (relation, column) ->
        known.computeIfAbsent(
            new Place(tables.getOrDefault(relation, relation), column),
            place -> rowsOf(place.table, revisions).flatMap(rows -> rangeOf(rows, column)));
  }

  /** Of a later table, or of the founding one by its relation. Empty if it has expired. */
  public Optional<List<byte[]>> rowsOf(String table, Revisions revisions) {
    String relation = RunScope.relationOf(table);
    if (relation.equals(table)) {
      return Optional.of(genesis.statics().getOrDefault(table, List.of()));
    }
    return revisions.tablesOf(relation).reversed().stream()
        .filter(one -> one.rows().name().equals(table))
        .findFirst()
        .filter(one -> one.rows().form() != StaticTable.Form.DROPPED)
        .map(one -> OldTables.wholeRows(one, revisions).unpack());
  }

  /** Empty if the table is older than the column. Any range is true of a table with no rows. */
  private static Optional<LongSummaryStatistics> rangeOf(List<byte[]> rows, int column) {
    var range = new LongSummaryStatistics();
    for (byte[] row : rows) {
      List<Object> values = Values.decode(row);
      if (column >= values.size() || !(values.get(column) instanceof Long number)) {
        return Optional.empty();
      }
      range.accept(number);
    }
    if (rows.isEmpty()) {
      range.accept(0L);
    }
    return Optional.of(range);
  }
}
