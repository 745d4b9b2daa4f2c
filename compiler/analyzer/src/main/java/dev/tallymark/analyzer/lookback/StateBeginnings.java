package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.StateOutputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Rewrites the state outputs of a version that begins at a time. Such a version owes every change
 * that becomes final later, whatever its date.
 *
 * <ul>
 *   <li>A state that no log has rows of inserts the tuples that hold by the changes which are final
 *       at the start, and goes on from there.
 *   <li>One that continues a log keeps its rules, and also inserts all that hold at the date of its
 *       difference. The log picks out those that change anything.
 * </ul>
 */
final class StateBeginnings {
  private final Program program;
  private final long start;
  private final List<Rule> rules;
  private Optional<Analysis> analysis = Optional.empty();

  private StateBeginnings(Program program, long start) {
    this.program = program;
    this.start = start;
    rules = new ArrayList<>(program.rules());
  }

  static Program after(Program program, long start, StateStart how) {
    if (start < -LookBack.LAST_CLOCK || !StateOutput.isAnyOf(program)) {
      return program;
    }
    var rewrite = new StateBeginnings(program, start);
    for (String state : StateWaits.statesOf(program)) {
      if (how.continues(state)) {
        rewrite.addDifferences(state, how.overdue());
      } else {
        rewrite.open(state);
      }
    }
    return new Program(
        program.schema(),
        program.relations(),
        List.copyOf(rewrite.rules),
        program.outputs(),
        program.directives());
  }

  private void addDifferences(String state, OptionalLong overdue) {
    long own = StateOutput.firstChangeAfter(start);
    if (overdue.isEmpty()) {
      rules.add(holding(state, _ -> time(own)));
      return;
    }
    // With the date as a variable, the plan says for each date when its rows are complete.
    var date = new Term.Variable("date of a difference", Type.TIME);
    long first = overdue.getAsLong();
    Term step = new Term.Numeric(own - first, Type.NUMBER);
    var both = new Literal.Range(date, time(first), time(own + 1), Optional.of(step), Span.NOWHERE);
    Rule holding = with(holding(state, _ -> date), both);
    rules.add(waitsOf(state).map(waits -> waits.heldPast(start, holding)).orElse(holding));
  }

  /** Whether a rule of a state's output inserts the tuples that hold, and gives no true change. */
  static boolean givesTuples(Rule rule) {
    List<Term> row = rule.head().arguments();
    Term date = row.get(row.size() - 2);
    return rule.body().stream()
        .noneMatch(one -> one instanceof Literal.Atom atom && atom.arguments().contains(date));
  }

  /** A rule of a state's output, for just the changes after a version's difference. */
  static Rule afterDifference(Rule rule, long start) {
    return later(rule, _ -> time(StateOutput.firstChangeAfter(start)));
  }

  private void open(String state) {
    Optional<StateWaits> lagging = waitsOf(state).filter(waits -> waits.longestLag() > 0);
    Function<List<Term>, Term> date =
        tuple ->
            lagging
                .map(waits -> waits.lastFinalDate(start, tuple))
                .orElse(time(StateOutput.firstChangeAfter(start)));
    rules.replaceAll(rule -> isOf(state, rule) ? later(rule, date) : rule);
    rules.add(holding(state, date));
    // The two parts must fit together, so the start may drop a row of neither.
    lagging.ifPresent(
        waits -> rules.replaceAll(rule -> isOf(state, rule) ? waits.heldPast(start, rule) : rule));
  }

  private Rule holding(String state, Function<List<Term>, Term> date) {
    return StateOutputs.holding(program, state, date, StateLifetimes.of(program, state));
  }

  /** Empty if the program is refused, as it then will be with any beginning. */
  private Optional<StateWaits> waitsOf(String state) {
    analysis = analysis.or(() -> Analyzer.analyzeWithBounds(program).value());
    return analysis.map(found -> new StateWaits(found, state));
  }

  private static boolean isOf(String state, Rule rule) {
    return rule.head().relation().equals(state);
  }

  private static Rule later(Rule rule, Function<List<Term>, Term> date) {
    List<Term> row = rule.head().arguments();
    int at = row.size() - 2;
    Literal isLater =
        Literals.compare(Literal.Operator.GREATER, row.get(at), date.apply(row.subList(0, at)));
    return with(rule, isLater);
  }

  private static Rule with(Rule rule, Literal more) {
    return new Rule(rule.head(), Literals.concat(rule.body(), List.of(more)), rule.span());
  }

  private static Term time(long millis) {
    return new Term.Numeric(millis, Type.TIME);
  }
}
