package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/** Says how long a version can go on waiting once its facts have ended. */
public final class LastWaits {
  private LastWaits() {}

  /** The latest time that the rules can wait for, with no fact or tick after {@code newest}. */
  public static long of(Analysis analysis, long newest, TableReader tables) {
    Program program = analysis.program();
    var ends = new HashMap<String, Long>();
    program.relations().values().stream()
        .filter(relation -> LookBackAnalysis.clockOf(relation) >= 0)
        .forEach(relation -> ends.put(relation.name(), newest));
    ImpliedBounds none =
        ImpliedBounds.given(ColumnRange.allIn(program, tables), ClockFilters.upTo(program, ends));
    Set<String> used = analysis.needs().dependencies().beneath(program.outputs(), _ -> false);
    long last = newest;
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits(Rule rule, Literal.Point point, List<Wait> need)
          && used.contains(rule.head().relation())) {
        ImpliedBounds bounds =
            none.and(ClockFilters.upTo(program, ends, around(point, rule.body())));
        for (Wait wait : need) {
          last =
              Math.max(
                  last,
                  wait.through().stream()
                      .mapToLong(bounds::upperBound)
                      .min()
                      .orElse(Time.FOR_EVER));
        }
      }
    }
    return last < LookBack.LAST_CLOCK ? last : Time.FOR_EVER;
  }

  /** The bodies that enclose a point, which may lie inside a threshold. */
  private static List<Literal> around(Literal.Point point, List<Literal> body) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Point outer && Literals.points(outer.body()).contains(point)) {
        return Literals.concat(body, around(point, outer.body()));
      }
    }
    return body;
  }
}
