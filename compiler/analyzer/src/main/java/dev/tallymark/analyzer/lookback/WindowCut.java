package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.lookback.Candidates.Basis;
import dev.tallymark.analyzer.lookback.Candidates.Way;
import dev.tallymark.seal.Time;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds where to divide a report on windows that no clock keeps apart, such as those that overlap,
 * or that begin at another time in each zone.
 */
record WindowCut(
    ClockBounds old, ClockBounds next, TableChange tables, String output, long at, long clock) {
  /**
   * @param isSettled whether each window is shown to be one version's
   * @param edge empty if the clock divides the output
   * @param doubt why its windows have no edge
   */
  record Verdict(boolean isSettled, Optional<WindowEdge> edge, Optional<String> doubt) {
    static final Verdict NO_SHARED_WINDOWS = new Verdict(false, Optional.empty(), Optional.empty());
  }

  /**
   * @param earlier the division with which the old version began
   */
  Verdict find(Division earlier, Consumer<String> doubts) {
    var before = new WindowColumns(old.analysis(), output, this::isAlike);
    var after = new WindowColumns(next.analysis(), output, this::isAlike);
    boolean isReport = before.foldsFacts() && after.foldsFacts() && before.waits() && after.waits();
    try {
      // Where ticks and tables give the rows, they are deadlines, or the ticks divide them.
      if (!both(version -> !KeptDeadlines.mayLackFacts(output, version.analysis()))
          && !(isReport && mayCountTwice())) {
        return Verdict.NO_SHARED_WINDOWS;
      }
      return byFormula(before, after, WindowColumns::formulas, earlier)
          .or(
              () ->
                  isReport
                          && !before.mayShowOneFact()
                          && !tables.leavesAlone(output, old.analysis(), next.analysis())
                      ? byListing(foldAlike(before, after), earlier, doubts)
                      : Optional.empty())
          .or(() -> despiteShownClocks(earlier))
          .map(edge -> new Verdict(true, unlessTheClockWillDo(edge), Optional.empty()))
          .orElse(Verdict.NO_SHARED_WINDOWS);
    } catch (Unproved unproved) {
      return new Verdict(
          false, Optional.empty(), Optional.of(requireNonNull(unproved.getMessage())));
    }
  }

  /** That takes facts on both sides of the clock, or an edit that opens a listed window again. */
  private boolean mayCountTwice() {
    Set<Basis> bases =
        Stream.of(old, next)
            .flatMap(
                version ->
                    new Candidates(version.analysis(), TableChange.NO_ROWS, at, 0)
                        .waysOf(output).stream())
            .map(Way::basis)
            .collect(Collectors.toSet());
    return bases.contains(Basis.FACTS) || (bases.contains(Basis.TABLES) && isEdited());
  }

  private boolean isEdited() {
    return !TableChange.textOf(output, old.analysis())
        .equals(TableChange.textOf(output, next.analysis()));
  }

  private boolean foldAlike(WindowColumns before, WindowColumns after) {
    return Printer.print(before.folds()).equals(Printer.print(after.folds()))
        && Literals.atoms(before.folds()).stream().allMatch(atom -> isAlike(atom.relation()));
  }

  /**
   * Where the texts do not show that the windows are the same, the windows themselves are compared.
   */
  private Optional<WindowEdge> byListing(
      boolean foldAlike, Division earlier, Consumer<String> doubts) {
    if (!(ListedWindows.around(at, clock, output, old.analysis(), next.analysis(), tables)
            .orElse(null)
        instanceof ListedWindows windows)) {
      return Optional.empty();
    }
    boolean needsAnEdge =
        (earlier.windowOf(output).isPresent() && windows.areTheSame())
            || windows.mayGetTwoRows(foldAlike, isEdited());
    // Under a clock the old version would keep the shared ones, unknown to the change after this.
    if (!needsAnEdge && !(windows.allShareAnOpenOne() && (isEdited() || !windows.areTheSame()))) {
      return Optional.empty();
    }
    int column = windows.column();
    long least =
        Math.max(
            lastOfEarlierVersions(earlier, column),
            Math.max(
                old.lastWindowFinalBy(output, column, at),
                next.lastWindowFinalBy(output, column, at)));
    OptionalLong last = windows.firstEdgeThatSkipsNoTime(least);
    if (!needsAnEdge && (last.isEmpty() || isEndless(new WindowEdge(column, last.getAsLong())))) {
      return Optional.empty();
    }
    if (last.isEmpty() && least != Time.FOR_EVER) {
      doubts.accept(
          ("the change alters the windows of `%s`, and no old one ends soon where a new one begins, so some facts would be in neither")
              .formatted(output));
    }
    return Optional.of(new WindowEdge(column, last.orElse(least)));
  }

  /**
   * A report is still one beside an alert's rule, or if its minimum runs as a join. Its edge must
   * not keep the old version for longer than the facts up to the change would.
   */
  private Optional<WindowEdge> despiteShownClocks(Division earlier) {
    WindowColumns before = asWritten(old.analysis());
    WindowColumns after = asWritten(next.analysis());
    if (!before.foldsFacts() || !after.foldsFacts()) {
      return Optional.empty();
    }
    return byFormula(before, after, WindowColumns::formulasBesideAlerts, earlier)
        .filter(edge -> edge.last() != Time.FOR_EVER)
        .filter(
            edge -> {
              long latest = old.lastStamp(output, at, PassedOver.NONE);
              return latest != Time.FOR_EVER
                  && old.lastStamp(output, clock, PassedOver.windowsUpTo(edge)) <= latest;
            });
  }

  private WindowColumns asWritten(Analysis version) {
    return new WindowColumns(version.withBoundsAwaited().orElse(version), output, this::isAlike);
  }

  private Optional<WindowEdge> byFormula(
      WindowColumns before,
      WindowColumns after,
      Function<WindowColumns, Map<Integer, Set<String>>> formulas,
      Division earlier) {
    Map<Integer, Set<String>> later = formulas.apply(after);
    for (var window : formulas.apply(before).entrySet()) {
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
        return Optional.of(
            new WindowEdge(column, Math.max(least, Math.max(own.last(), following.last()))));
      }
    }
    return Optional.empty();
  }

  /** The next version has no clock to keep it from the windows that those have given. */
  private long lastOfEarlierVersions(Division earlier, int column) {
    long after = earlier.clockOf(output);
    return earlier
        .windowOf(output)
        .filter(one -> one.column() == column)
        .map(WindowEdge::last)
        .orElseGet(
            () -> after == Time.NEVER ? Candidates.NO_TIME : lastWindowGivenBy(after, column));
  }

  /**
   * A report's window that spans the clock is no earlier version's. An alert's facts up to it were.
   * An unbounded join, such as a recursion, took no later fact.
   */
  private long lastWindowGivenBy(long time, int column) {
    long begun =
        next.lastWindowWithAFactUpTo(output, column, time, next.hasBoundedSpan(output, time));
    long end =
        begun == Time.FOR_EVER ? begun : next.latestFactUpTo(output, new WindowEdge(column, begun));
    return end <= time
            || end == Time.FOR_EVER
            || !new WindowColumns(next.analysis(), output, this::isAlike).foldsFacts()
        ? begun
        : begun - (end - time);
  }

  private Optional<WindowEdge> unlessTheClockWillDo(WindowEdge edge) {
    if (both(
        version ->
            endsBy(version, edge, clock)
                && version.lastWindowWithAFactUpTo(output, edge.column(), clock, true)
                    <= edge.last())) {
      return Optional.empty();
    }
    if (isEndless(edge)) {
      if (windowsFeedEachOther(edge)) {
        return Optional.empty();
      }
      throw new Unproved(
          "nothing bounds the windows of `%s`, so one could get a row from both versions, or from neither"
              .formatted(output));
    }
    return Optional.of(edge);
  }

  private boolean isEndless(WindowEdge edge) {
    return edge.last() == Time.FOR_EVER
        || old.lastStamp(output, clock, PassedOver.windowsUpTo(edge)) == Time.FOR_EVER;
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
