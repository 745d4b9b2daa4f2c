package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps the changes of a state's output from being final before their time. It would show as
 * holding what is yet to hold, and a later version could not take such a change back. Nor would
 * that version give a tuple that holds, if its fate was settled before the start.
 */
final class EarlyChanges {
  /** Through so many relations it looks for a fact. A deeper one only costs a millisecond. */
  private static final int MAX_DEPTH = 3;

  private EarlyChanges() {}

  static List<Diagnostic> in(Analysis analysis) {
    return analysis.program().outputs().stream()
        .map(analysis.program()::relation)
        .filter(StateOutput::is)
        .filter(
            output ->
                analysis.needs().dependencies().rules(output.name()).stream()
                    .noneMatch(rule -> waitsThrough(justBefore(rule), rule, analysis)))
        .map(EarlyChanges::refusal)
        .toList();
  }

  /**
   * A time in the key, or a fixed time in the rules, can bound all that a change waits for. Each
   * such rule gets a wait for its own time. Empty if none needs it.
   */
  static Optional<Program> heldBack(Analysis analysis) {
    Program program = analysis.program();
    if (!StateOutput.isAnyOf(program)) {
      return Optional.empty();
    }
    List<Rule> rules =
        program.rules().stream()
            .map(
                rule ->
                    StateOutput.is(program.relation(rule.head().relation()))
                            && !waitsForItsTime(rule, analysis)
                        ? waiting(rule, analysis)
                        : rule)
            .toList();
    return rules.equals(program.rules())
        ? Optional.empty()
        : Optional.of(
            new Program(
                program.schema(),
                program.relations(),
                rules,
                program.outputs(),
                program.directives()));
  }

  private static Rule waiting(Rule rule, Analysis analysis) {
    List<Wait> anyway =
        rule.body().stream()
            .flatMap(
                one ->
                    one instanceof Literal.Point point
                        ? analysis.needs().need(point).stream()
                        : Stream.empty())
            .toList();
    return BareWait.added(rule, dateOf(rule), anyway, analysis.program());
  }

  private static Term dateOf(Rule rule) {
    List<Term> row = rule.head().arguments();
    return row.get(row.size() - 2);
  }

  private static Term justBefore(Rule rule) {
    return Linear.of(dateOf(rule)).plus(-1).toTerm();
  }

  /** A fact of that very time stands in for the last millisecond of the wait. */
  private static boolean waitsForItsTime(Rule rule, Analysis analysis) {
    return waitsThrough(dateOf(rule), rule, analysis)
        || (waitsThrough(justBefore(rule), rule, analysis)
            && restsOnFactAt(dateOf(rule), rule, analysis, MAX_DEPTH));
  }

  private static boolean waitsThrough(Term date, Rule rule, Analysis analysis) {
    return Literals.points(rule.body()).stream()
        .flatMap(point -> analysis.needs().need(point).stream())
        .anyMatch(
            wait ->
                wait.through().stream()
                    .allMatch(time -> analysis.needs().provesOfWaits(rule.body(), date, time)));
  }

  /** Whether each derivation has a fact or tick whose clock is that term. */
  private static boolean restsOnFactAt(Term time, Rule rule, Analysis analysis, int depth) {
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && atom.arguments().contains(time)) {
        int column = atom.arguments().lastIndexOf(time);
        Relation relation = analysis.program().relation(atom.relation());
        if (relation.kind() instanceof Relation.Derived
            ? depth > 0
                && analysis.needs().dependencies().rules(atom.relation()).stream()
                    .allMatch(
                        one ->
                            restsOnFactAt(
                                one.head().arguments().get(column), one, analysis, depth - 1))
            : relation.kind() instanceof Relation.Tick
                || relation.indexOf(Column.Role.CLOCK) == column) {
          return true;
        }
      }
    }
    return false;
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
