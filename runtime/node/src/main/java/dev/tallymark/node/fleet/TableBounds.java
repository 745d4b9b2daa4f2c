package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.lookback.ColumnRange;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Invariant;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The least and greatest numbers in the columns of tables. Any thread may use it. */
public final class TableBounds {
  private static final Logger LOG = LoggerFactory.getLogger(TableBounds.class);

  private final Genesis genesis;

  public TableBounds(Genesis genesis) {
    this.genesis = genesis;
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
    var text = new Source("program", source);
    var tables = new TableProbe(name -> rowsOf(name, revisions));
    try {
      return new CompileBudget()
          .limit(
              text,
              () ->
                  Language.check(genesis.atRevision(schemaRevision).schema(), text)
                      .then(rules -> Analyzer.analyze(ScopedProgram.of(rules, start)))
                      .then(
                          rules ->
                              Result.of(
                                  ColumnRange.after(start.start(), rules, tables), List.of())))
          .value()
          .map(ranges -> new StartPoint(start.start(), start.since(), start.scope().with(ranges)))
          .orElse(start);
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      LOG.error("the compiler failed on the ranges of a program's tables", bug);
      return start;
    }
  }

  /** Of a later table, or of the founding one by its relation. Empty if it has expired. */
  public Optional<List<byte[]>> rowsOf(String table, Revisions revisions) {
    String relation = RunScope.relationOf(table);
    if (relation.equals(table) || RunScope.foundingTable(relation).equals(table)) {
      return Optional.of(genesis.statics().getOrDefault(relation, List.of()));
    }
    return revisions.tablesOf(relation).reversed().stream()
        .filter(one -> one.rows().name().equals(table))
        .findFirst()
        .filter(one -> one.rows().form() != StaticTable.Form.DROPPED)
        .map(one -> OldTables.wholeRows(one, revisions).unpack());
  }
}
