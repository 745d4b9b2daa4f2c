package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.lookback.ColumnRange;
import dev.tallymark.analyzer.lookback.FoldRanges;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.TableRanges;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The least and greatest numbers in the columns of tables. Any thread may use it. */
public final class TableBounds {
  private static final Logger LOG = LoggerFactory.getLogger(TableBounds.class);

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

  /**
   * {@link Deployment#startAfter}, with what its tables say if the run reads all facts, and some
   * are gone.
   */
  public StartPoint startAfter(Deployment run, long progress, Fleet fleet) {
    StartPoint start = run.startAfter(progress);
    return run.since() <= start.firstFact() && MissingFacts.ofRun(fleet, run).isPresent()
        ? withRanges(start, run.source(), run.schemaRevision(), fleet.revisions())
        : start;
  }

  /** So a window that the source takes from a table has a bound, and with it the look-back. */
  public StartPoint withRanges(
      StartPoint start, String source, int schemaRevision, Revisions revisions) {
    RunScope scope = start.scope();
    var ranges = new ArrayList<ColumnRange>();
    for (Relation relation : genesis.atRevision(schemaRevision).schema().statics()) {
      String name = relation.name();
      for (int column = 0; source.contains(name) && column < relation.columns().size(); column++) {
        Type type = relation.columns().get(column).type();
        if ((type == Type.NUMBER || type == Type.TIME)
            && in(revisions, scope.tables()).of(name, column).orElse(null)
                instanceof LongSummaryStatistics range) {
          ranges.add(
              new ColumnRange(
                  scope.tables().getOrDefault(name, name), column, range.getMin(), range.getMax()));
        }
      }
    }
    var tables = new TableProbe(name -> rowsOf(scope.tables().getOrDefault(name, name), revisions));
    ranges.addAll(foldsIn(source, schemaRevision, tables));
    return new StartPoint(start.start(), start.since(), scope.with(List.copyOf(ranges)));
  }

  private List<ColumnRange> foldsIn(String text, int schemaRevision, TableProbe tables) {
    var source = new Source("program", text);
    try {
      return new CompileBudget()
          .limit(
              source,
              () ->
                  Language.check(genesis.atRevision(schemaRevision).schema(), source)
                      .then(Analyzer::analyze)
                      .then(rules -> Result.of(FoldRanges.of(rules.program(), tables), List.of())))
          .value()
          .orElse(List.of());
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on the sums of a program's tables", bug);
      return List.of();
    }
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
