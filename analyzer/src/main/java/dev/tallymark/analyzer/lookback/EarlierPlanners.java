package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Optional;

/** Tells the runs that the planners of earlier builds could get wrong. */
public final class EarlierPlanners {
  private EarlierPlanners() {}

  /**
   * They had no guards for a start, wrong ones for an end, and trusted waits with no value. They
   * also made equal variables one only after the analysis, which could lengthen a wait unseen.
   */
  public static boolean mayHaveErred(Program written, Analysis analysis, StartPoint startPoint) {
    boolean isCut = startPoint.start() != Time.NEVER || startPoint.scope().until() != Time.FOR_EVER;
    return analysis.program().rules().stream().anyMatch(EarlierPlanners::hasPartialCall)
        || written.rules().stream().anyMatch(EarlierPlanners::changesAPoint)
        || (isCut && !ExactStamps.holdFor(analysis));
  }

  private static boolean changesAPoint(Rule rule) {
    Rule unified = UnifyEqualVariables.apply(new Clause(rule, rule, Optional.empty())).rule();
    return !Literals.points(unified.body()).equals(Literals.points(rule.body()));
  }

  private static boolean hasPartialCall(Rule rule) {
    var literals = new ArrayList<>(rule.body());
    Literals.points(rule.body()).forEach(point -> literals.addAll(point.body()));
    var terms = new ArrayList<Term>(rule.head().arguments());
    for (Literal literal : literals) {
      if (literal instanceof Literal.Comparison comparison) {
        terms.add(comparison.left());
        terms.add(comparison.right());
      } else if (literal instanceof Literal.Atom atom) {
        terms.addAll(atom.arguments());
      } else if (literal instanceof Literal.Range range) {
        terms.add(range.from());
        terms.add(range.to());
      } else if (literal instanceof Literal.Aggregate aggregate) {
        aggregate.target().ifPresent(terms::add);
      }
    }
    return terms.stream()
        .anyMatch(term -> Linear.isInteger(term.type()) && PartialCalls.areIn(Linear.of(term)));
  }
}
