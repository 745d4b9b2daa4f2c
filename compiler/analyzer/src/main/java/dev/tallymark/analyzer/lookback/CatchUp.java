package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.language.core.Program;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;

/**
 * The rules of a catch-up, and where they begin.
 *
 * @param analysis derives the rows that catch up, and maybe some that are final after the change
 */
public record CatchUp(Analysis analysis, StartPoint startPoint) {
  /**
   * For rules that {@link CatchUpRules} wrote. Empty if they can give no row that is final by then.
   *
   * @param run of the new version
   */
  public static Optional<CatchUp> of(Analysis rules, StartPoint run, TableReader tables) {
    Program program = rules.program();
    if (program.rules().isEmpty()) {
      return Optional.empty();
    }
    RunScope scope = run.scope().endingAt(run.start());
    var whole =
        new StartPoint(Time.NEVER, run.since(), scope.with(ColumnRange.allIn(program, tables)));
    Analysis kept = KeptGuards.within(rules, whole);
    StartPoint narrow = FirstFact.narrow(kept, whole);
    List<String> oldTables =
        ScopedProgram.staticsReadBy(kept).stream()
            .filter(table -> !table.equals(RunScope.relationOf(table)))
            .filter(table -> !table.equals(RunScope.foundingTable(RunScope.relationOf(table))))
            .filter(table -> !scope.tables().containsValue(table))
            .toList();
    return narrow.firstFact() > run.start()
        ? Optional.empty()
        : Optional.of(
            new CatchUp(
                kept,
                new StartPoint(
                    Time.NEVER, narrow.since(), scope.with(List.of()).catchingUp(oldTables))));
  }
}
