package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.plan.Wait;
import java.util.ArrayList;
import java.util.List;

/** Tidies waits for reading. */
final class Waits {
  private Waits() {}

  /** Without those that another plainly includes. */
  static List<Wait> essential(List<Wait> waits) {
    var kept = new ArrayList<Wait>();
    for (Wait wait : waits) {
      if (kept.stream().noneMatch(other -> includes(other, wait))) {
        kept.removeIf(other -> includes(wait, other));
        kept.add(wait);
      }
    }
    return kept;
  }

  private static boolean includes(Wait wide, Wait narrow) {
    boolean sameCloses =
        wide instanceof Wait.Close a && narrow instanceof Wait.Close b
            ? a.stream().equals(b.stream())
                && (a.owners() instanceof Wait.Every || a.owners().equals(b.owners()))
            : narrow instanceof Wait.Ticks;
    return sameCloses
        && Order.leastAtMost(times(narrow), times(wide))
        && PartialCalls.haveValuesWith(times(wide), times(narrow));
  }

  private static List<Linear> times(Wait wait) {
    return wait.through().stream().map(Linear::of).toList();
  }
}
