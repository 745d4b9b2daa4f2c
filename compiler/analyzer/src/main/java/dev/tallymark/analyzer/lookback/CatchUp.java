package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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
  public static Optional<CatchUp> of(Analysis written, StartPoint run, TableReader tables) {
    Analysis rules = withoutLaterRules(written, run.start());
    Program program = rules.program();
    if (program.rules().isEmpty()) {
      return Optional.empty();
    }
    RunScope scope = run.scope().endingAt(run.start()).catchingUp(List.of());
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

  /**
   * Where both versions wait alike, what the old one had open is not final for the new one either.
   * So most tables need no catch-up. The rules beneath a point stay, since its wait goes by them.
   */
  private static Analysis withoutLaterRules(Analysis analysis, long at) {
    Program program = analysis.program();
    Needs needs = analysis.needs();
    List<Literal.Point> points =
        program.rules().stream().flatMap(rule -> Literals.points(rule.body()).stream()).toList();
    Set<String> awaited =
        needs
            .dependencies()
            .beneath(
                Literals.atoms(points).stream().map(Literal.Atom::relation).toList(), _ -> false);
    var rules = new ArrayList<>(program.rules());
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits(Rule rule, Literal.Point point, List<Wait> need)
          && rule.body().contains(point)
          && !awaited.contains(rule.head().relation())) {
        var bounds = new ImpliedBounds(needs, rule.body());
        if (need.stream()
            .filter(wait -> !ExactStamps.mayHaveNoTime(wait))
            .filter(wait -> AwaitedDepots.exist(wait, point.outer(), rule.body(), needs))
            .anyMatch(
                wait ->
                    bounds.lowerBounds(wait.through()).values().stream().allMatch(t -> t > at))) {
          rules.remove(rule);
        }
      }
    }
    if (rules.size() == program.rules().size()) {
      return analysis;
    }
    Program fewer =
        ScopedProgram.withUsedRules(
            program,
            program.relations(),
            ProgramDraft.productive(
                rules,
                name ->
                    awaited.contains(name)
                        || !(program.relation(name).kind() instanceof Relation.Derived)));
    return Analyzer.analyzeGuarded(fewer).value().orElse(analysis);
  }
}
