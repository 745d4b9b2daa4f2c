package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;

/** Tells the runs that the planners of earlier builds could get wrong. */
public final class EarlierPlanners {
  private EarlierPlanners() {}

  /**
   * They had no guards for a start and wrong ones for an end. They trusted waits with no value, and
   * made equal variables one only after they had derived the waits.
   */
  public static boolean mayHaveErred(Program written, Analysis analysis, StartPoint startPoint) {
    boolean isCut = startPoint.start() != Time.NEVER || startPoint.scope().until() != Time.FOR_EVER;
    return written.rules().stream().anyMatch(EarlierPlanners::hasUnusualTimes)
        || (isCut && !ExactStamps.holdFor(analysis));
  }

  private static boolean hasUnusualTimes(Rule rule) {
    var literals = new ArrayList<>(rule.body());
    Literals.points(rule.body()).forEach(point -> literals.addAll(point.body()));
    var terms = new ArrayList<Term>(rule.head().arguments());
    for (Literal literal : literals) {
      if (literal instanceof Literal.Comparison comparison) {
        if (comparison.operator() == Literal.Operator.EQUAL
            && comparison.left() instanceof Term.Variable
            && comparison.right() instanceof Term.Variable) {
          return true;
        }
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
    return terms.stream().anyMatch(EarlierPlanners::mayHaveNoValue);
  }

  private static boolean mayHaveNoValue(Term term) {
    return Linear.isInteger(term.type())
        ? PartialCalls.areIn(Linear.of(term))
        : term instanceof Term.Call;
  }
}
