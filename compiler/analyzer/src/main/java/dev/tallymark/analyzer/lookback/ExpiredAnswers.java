package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;

/**
 * A node forgets an expired answer once its program's rules cannot derive it again. Other rules,
 * with a longer window, could, and then nothing would tell it from a new answer.
 */
public final class ExpiredAnswers {
  private ExpiredAnswers() {}

  /**
   * Whether the new rules can derive, after their start, a row that the old ones had settled by the
   * time through which answers have expired.
   */
  public static boolean mayComeAgain(Analysis old, long expiredThrough, Analysis next, long start) {
    for (String output : next.program().outputs()) {
      if (!old.program().outputs().contains(output)) {
        continue;
      }
      if (StateOutput.is(next.program().relation(output))) {
        // No change was final before its date.
        var own = new StateWaits(next, output);
        if (own.longestLag() > Math.min(LookBack.LAST_CLOCK, start - expiredThrough)
            && !own.outlasting(new StateWaits(old, output)).isEmpty()) {
          return true;
        }
        continue;
      }
      var row = new ArrayList<Term>();
      for (Column column : next.program().relation(output).columns()) {
        row.add(new Variable("column " + row.size(), column.type()));
      }
      var atom = new Literal.Atom(output, row, Span.NOWHERE);
      List<List<Term>> settled = timesThatSettle(old, atom);
      for (List<Term> times : timesThatSettle(next, atom)) {
        ImpliedBounds later =
            new ImpliedBounds(next.needs(), List.of(atom))
                .and(times.stream().map(time -> ImpliedBounds.atLeast(time, start + 1)).toList());
        if (!settled.isEmpty()
            && settled.stream()
                .noneMatch(one -> one.equals(times) || areAfter(one, expiredThrough, later))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean areAfter(List<Term> times, long limit, ImpliedBounds premises) {
    return times.stream().allMatch(time -> premises.lowerBounds(List.of(time)).get(0) > limit);
  }

  private static List<List<Term>> timesThatSettle(Analysis analysis, Literal.Atom row) {
    return new ExactStamps(analysis).settling(row).stream().map(Wait::through).distinct().toList();
  }
}
