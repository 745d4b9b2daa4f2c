package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.Time;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds where to divide a report on windows that no clock keeps apart, such as those that overlap,
 * or that begin at another time in each zone.
 */
record WindowCut(
    ClockBounds old, ClockBounds next, TableChange tables, String output, long at, long clock) {
  /**
   * Empty if the output is no report on like windows in both versions, or the clock will do.
   *
   * @param earlier the division with which the old version began
   * @throws Unproved if a window can span the clock, and nothing tells when the last one ends
   */
  Optional<WindowEdge> edge(Division earlier) {
    var before = new WindowColumns(old.analysis(), output, this::isAlike);
    var after = new WindowColumns(next.analysis(), output, this::isAlike);
    if (!both(version -> !KeptDeadlines.mayLackFacts(output, version.analysis()))) {
      return Optional.empty();
    }
    Map<Integer, Set<String>> later = after.formulas();
    for (var window : before.formulas().entrySet()) {
      int column = window.getKey();
      Set<String> had = window.getValue();
      Set<String> has = later.getOrDefault(column, Set.of());
      // An alert with several formulas has deadlines, and a change may move a fact between them.
      if (!has.equals(had) || (has.size() > 1 && !(before.foldsFacts() && after.foldsFacts()))) {
        continue;
      }
      var own = new WindowEdge(column, old.lastWindowFinalBy(output, column, at));
      var following = new WindowEdge(column, next.lastWindowFinalBy(output, column, at));
      if ((had.stream().allMatch(before::isAwaited) || endsBy(old, own, at))
          && (has.stream().allMatch(after::isAwaited) || endsBy(next, following, at))) {
        long least = lastOfEarlierVersions(earlier, column);
        return unlessTheClockWillDo(
            new WindowEdge(column, Math.max(least, Math.max(own.last(), following.last()))));
      }
    }
    return Optional.empty();
  }

  /** The next version has no clock to keep it from the windows that those have begun. */
  private long lastOfEarlierVersions(Division earlier, int column) {
    long after = earlier.clockOf(output);
    return earlier
        .windowOf(output)
        .filter(one -> one.column() == column)
        .map(WindowEdge::last)
        .orElseGet(
            () ->
                after == Time.NEVER
                    ? Candidates.NO_TIME
                    : next.lastWindowWithAFactUpTo(output, column, after));
  }

  private Optional<WindowEdge> unlessTheClockWillDo(WindowEdge edge) {
    if (both(
        version ->
            endsBy(version, edge, clock)
                && version.lastWindowWithAFactUpTo(output, edge.column(), clock) <= edge.last())) {
      return Optional.empty();
    }
    if (edge.last() == Time.FOR_EVER
        || old.lastStamp(output, clock, PassedOver.windowsUpTo(edge)) == Time.FOR_EVER) {
      if (windowsFeedEachOther(edge)) {
        return Optional.empty();
      }
      throw new Unproved(
          "nothing bounds the windows of `%s`, so one could get a row from both versions, or from neither"
              .formatted(output));
    }
    return Optional.of(edge);
  }

  /** A recursion through rows of any time is an unbounded join, and is divided as those are. */
  private boolean windowsFeedEachOther(WindowEdge edge) {
    var order = old.analysis().needs().dependencies();
    return edge.last() != Time.FOR_EVER
        && order.recursive(order.components().get(order.componentOf(output)))
        && old.latestFactUpTo(output, edge) == Time.FOR_EVER
        && !old.hasBoundedSpan(output, clock);
  }

  private boolean endsBy(ClockBounds version, WindowEdge edge, long time) {
    return edge.last() != Time.FOR_EVER && version.latestFactUpTo(output, edge) <= time;
  }

  private boolean isAlike(String table) {
    return both(version -> version.analysis().program().relations().containsKey(table))
        && tables.leavesAlone(table, old.analysis(), next.analysis());
  }

  private boolean both(Predicate<ClockBounds> test) {
    return test.test(old) && test.test(next);
  }
}
