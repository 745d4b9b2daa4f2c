package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.AnyInsertBefore;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * States that constants or tables insert into or delete from. Their reads have braces that nobody
 * wrote, so it is for the planner to move the lookup of a blinded value out of them.
 */
public final class SeededStates {
  private SeededStates() {}

  public static boolean areIn(Analysis analysis) {
    return analysis.program().rules().stream()
        .filter(
            rule ->
                rule.head().relation().startsWith("+") || rule.head().relation().startsWith("-"))
        .anyMatch(rule -> rule.body().stream().allMatch(analysis.needs()::timeless));
  }

  /**
   * The rules, without the "no later insert" of states whose inserts are all fixed. That neither
   * decides nor awaits anything, and would make the time of the insert count as blinded.
   */
  static List<Rule> withAnyInsert(Program program) {
    Feeds feeds = Feeds.of(program);
    return program.rules().stream()
        .map(
            rule ->
                new Rule(
                    rule.head(),
                    withAnyInsert(rule.body(), Variables.of(rule.head()), feeds),
                    rule.span()))
        .toList();
  }

  private static List<Literal> withAnyInsert(List<Literal> body, Set<Variable> kept, Feeds feeds) {
    var rest = new ArrayList<>(body);
    AnyInsertBefore.needlessIn(body, kept).stream().filter(feeds::fixed).forEach(rest::remove);
    rest.replaceAll(
        literal -> {
          if (!(literal instanceof Literal.Point point)) {
            return literal;
          }
          Set<Variable> used = Points.read(point);
          used.addAll(Points.counted(point));
          return Points.with(point, withAnyInsert(point.body(), used, feeds));
        });
    return List.copyOf(rest);
  }
}
