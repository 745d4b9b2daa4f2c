package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Rewrites a program so that it derives only what is final on the facts and closes up to a time.
 *
 * <p>It would not be enough to drop the answers with later stamps. An engine keeps the stamp of a
 * row's first derivation, so a later fact that arrives early would hide an earlier one.
 */
public final class EndGuards {
  private final Program program;
  private final long until;
  private final StampTests tests = new StampTests("end");
  private final Map<Literal.Point, List<Wait>> needs = new IdentityHashMap<>();

  private EndGuards(Analysis analysis, long until) {
    this.until = until;
    program = analysis.program();
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits waits) {
        needs.put(waits.point(), waits.need());
      }
    }
  }

  public static Program apply(Analysis analysis, long until) {
    var guards = new EndGuards(analysis, until);
    Program program = analysis.program();
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), guards.guarded(rule.body()), rule.span()))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  /** A point that waits is left as it is, since its need bounds all that it reads. */
  private List<Literal> guarded(List<Literal> body) {
    var guarded = new LinkedHashSet<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point && !needs.containsKey(point)) {
        guarded.add(Points.with(point, guarded(point.body())));
        continue;
      }
      guarded.add(literal);
      if (literal instanceof Literal.Point point) {
        requireNonNull(needs.get(point))
            .forEach(wait -> guarded.add(tests.noLater(wait, point.outer(), until)));
      } else if (literal instanceof Literal.Atom atom) {
        int clock = LookBackAnalysis.clockOf(program.relation(atom.relation()));
        if (clock >= 0) {
          guarded.add(StampTests.noLater(List.of(atom.arguments().get(clock)), until));
        }
      }
    }
    return List.copyOf(guarded);
  }
}
