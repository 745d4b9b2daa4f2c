package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Finds the steps that join a row with the members of its window, and then ask for none earlier. A
 * row in an arrangement cancels no candidate when it comes. So if the members come latest first,
 * each would leave a candidate for every row before it.
 */
final class FirstMembers {
  private FirstMembers() {}

  static List<Step> stepsIn(List<Step> steps) {
    var found = new ArrayList<Step>();
    for (Step step : steps) {
      if (step instanceof Step.Decide decide && decide.cancelsAtOnce()) {
        for (Step other : steps) {
          if (other instanceof Step.Join join
              && join.head().equals(decide.candidate())
              && shareAWindow(join, decide.point())) {
            found.addAll(List.of(join, decide));
          }
        }
      }
    }
    return found;
  }

  /** Whether two tests of the witness are tests of one of the join's variables too. */
  private static boolean shareAWindow(Step.Join join, Literal.Point point) {
    List<Literal> tests = point.body().stream().filter(Comparison.class::isInstance).toList();
    for (Variable witness : Variables.of(tests)) {
      for (Variable member : Variables.of(join.body())) {
        if (!point.outer().contains(witness)
            && member.type() == witness.type()
            && Substitution.of(Map.of(witness, member)).body(tests).stream()
                    .filter(join.body()::contains)
                    .count()
                > 1) {
          return true;
        }
      }
    }
    return false;
  }
}
