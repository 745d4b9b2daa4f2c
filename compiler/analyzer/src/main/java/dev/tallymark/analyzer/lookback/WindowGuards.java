package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the comparisons that keep a rule from judging a negation or an aggregate over a window that
 * is read in part. With them, every row that is derived is a row of the whole model.
 *
 * <p>Most rules need none, since a candidate that is read at all has its window within what is
 * read. That matters, because programs whose rules differ in a constant share less work. But a rule
 * that would judge all of history keeps its guard, which spares it that work. So does a join of
 * facts, which would judge every pair among the rows that it reads only as earlier partners.
 */
final class WindowGuards {
  private static final Literal NEVER_HOLDS =
      Literals.equal(new Term.Numeric(0, Type.NUMBER), new Term.Numeric(1, Type.NUMBER));

  private final Program program;
  private final Needs needs;
  private final LookBackAnalysis analysis;
  private final Map<String, Long> cutOff;
  private final Needs whenCutOff;

  /**
   * @param cutOff for each stream and tick of which rows are left unread, the least time that is
   *     read
   */
  WindowGuards(Program program, Needs needs, LookBackAnalysis analysis, Map<String, Long> cutOff) {
    this.program = program;
    this.needs = needs;
    this.analysis = analysis;
    this.cutOff = cutOff;
    whenCutOff = Needs.of(ClockFilters.apply(program, cutOff));
  }

  List<Literal> of(Rule rule) {
    var windows = new RuleWindows(needs, rule);
    if (windows.isEmpty()) {
      return List.of();
    }
    Optional<LowerBounds> needed = analysis.candidates(rule);
    if (needed.isEmpty()) {
      return List.of(NEVER_HOLDS);
    }
    LowerBounds possible =
        new ImpliedBounds(whenCutOff, ClockFilters.apply(program, cutOff, rule.body()))
            .lowerBounds(windows.variables());
    LowerBounds passing = needed.get();
    LowerBounds guard = needed.get();
    for (int i = 0; i < guard.size(); i++) {
      if (possible.get(i) >= guard.get(i)) {
        passing = passing.with(i, possible.get(i));
        guard = guard.with(i, Time.NEVER);
      }
    }
    for (int i = 0; i < guard.size(); i++) {
      LowerBounds unguarded = passing.with(i, possible.get(i));
      if (guard.get(i) != Time.NEVER
          && possible.get(i) != Time.NEVER
          && !isClockOfJoinedFact(windows.variables().get(i), rule)
          && windows.reads(unguarded).stream().allMatch(this::isWhole)) {
        passing = unguarded;
        guard = guard.with(i, Time.NEVER);
      }
    }
    return ImpliedBounds.atLeast(windows.variables(), guard);
  }

  private boolean isClockOfJoinedFact(Term variable, Rule rule) {
    List<Term> clocks =
        rule.body().stream()
            .filter(Literal.Atom.class::isInstance)
            .map(Literal.Atom.class::cast)
            .filter(atom -> program.relation(atom.relation()).kind() instanceof Relation.Stream)
            .map(atom -> atom.arguments().get(clockOf(atom)))
            .toList();
    return clocks.size() > 1 && clocks.contains(variable);
  }

  private int clockOf(Literal.Atom atom) {
    return LookBackAnalysis.clockOf(program.relation(atom.relation()));
  }

  private boolean isWhole(RuleWindows.Read read) {
    String relation = read.atom().relation();
    int clock = clockOf(read.atom());
    return clock < 0
        ? analysis.hasAll(relation, read.bounds())
        : read.bounds().get(clock) >= cutOff.getOrDefault(relation, Time.NEVER);
  }
}
