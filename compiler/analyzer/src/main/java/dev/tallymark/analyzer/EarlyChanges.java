package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps the changes of a state's output from being final before their time. It would show as
 * holding what is yet to hold, and a later version could not take such a change back. Nor would
 * that version give a tuple that holds, if its fate was settled before the start.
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

  /** For the same depots' closes of a stream that it waits for anyway. */
  private static Rule waiting(Rule rule, Analysis analysis) {
    return rule.body().stream()
        .flatMap(
            one ->
                one instanceof Literal.Point point
                    ? analysis.needs().need(point).stream()
                    : Stream.empty())
        .flatMap(wait -> wait instanceof Wait.Close close ? Stream.of(close) : Stream.empty())
        .min(
            Comparator.comparing(
                close -> analysis.program().relation(close.stream()).isReference()))
        .map(close -> noFactAt(justBefore(rule), close, analysis.program(), rule.span()))
        .map(
            wait -> new Rule(rule.head(), Literals.concat(rule.body(), List.of(wait)), rule.span()))
        .orElse(rule);
  }

  /** Its body holds for no fact, so it only waits, and no depot sends anything for it. */
  private static Literal noFactAt(Term time, Wait.Close like, Program program, Span span) {
    Relation stream = program.relation(like.stream());
    var fact = new ArrayList<Term>();
    stream
        .columns()
        .forEach(one -> fact.add(new Term.Variable("awaited " + one.name(), one.type())));
    Term clock = fact.get(stream.indexOf(Column.Role.CLOCK));
    Set<Term.Variable> outer = Variables.of(time);
    if (like.owners() instanceof Wait.One(Term.Variable depot)) {
      fact.set(stream.indexOf(Column.Role.OWNER), depot);
      outer.add(depot);
    } else if (like.owners() instanceof Wait.One(Term.Symbol depot)) {
      fact.set(stream.indexOf(Column.Role.OWNER), depot);
    }
    return new Literal.Negation(
        List.copyOf(outer),
        List.of(
            new Literal.Atom(stream.name(), List.copyOf(fact), span),
            Literals.compare(Literal.Operator.NOT_EQUAL, clock, clock),
            Literals.compare(Literal.Operator.LESS_OR_EQUAL, time, clock),
            Literals.compare(Literal.Operator.LESS_OR_EQUAL, clock, time)),
        span);
  }

  private static Term justBefore(Rule rule) {
    List<Term> row = rule.head().arguments();
    return Linear.of(row.get(row.size() - 2)).plus(-1).toTerm();
  }

  private static boolean waitsForItsTime(Rule rule, Analysis analysis) {
    Term justBefore = justBefore(rule);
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
