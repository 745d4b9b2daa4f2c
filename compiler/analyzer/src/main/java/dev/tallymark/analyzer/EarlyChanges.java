package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import java.util.List;

/**
 * Refuses the output of a state whose changes could be final before their time. It would show as
 * holding what is yet to hold, and a later version could not take such a change back.
 */
final class EarlyChanges {
  private EarlyChanges() {}

  static List<Diagnostic> in(Analysis analysis) {
    return analysis.program().outputs().stream()
        .map(analysis.program()::relation)
        .filter(StateOutput::is)
        .filter(
            output ->
                analysis.needs().dependencies().rules(output.name()).stream()
                    .noneMatch(rule -> waitsForItsTime(rule, analysis)))
        .map(EarlyChanges::refusal)
        .toList();
  }

  private static boolean waitsForItsTime(Rule rule, Analysis analysis) {
    List<Term> row = rule.head().arguments();
    Term justBefore = Linear.of(row.get(row.size() - 2)).plus(-1).toTerm();
    return Literals.points(rule.body()).stream()
        .flatMap(point -> analysis.needs().need(point).stream())
        .anyMatch(
            wait ->
                wait.through().stream()
                    .allMatch(
                        time -> analysis.needs().provesOfWaits(rule.body(), justBefore, time)));
  }

  private static Diagnostic refusal(Relation output) {
    return Diagnostic.error(
            "early-change",
            "state `"
                + output.name()
                + "` cannot be an output, since its changes could be final before their time",
            output.span(),
            "no rule changes it at the time of a fact or tick, or earlier")
        .help("give one rule the time of its fact, as in `@ t`. The others may have later ones");
  }
}
