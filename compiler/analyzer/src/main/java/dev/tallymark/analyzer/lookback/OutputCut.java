package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Relation;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Divides one output between two versions: by its windows if it reports on some, and otherwise by a
 * clock. What the clock is not shown to divide, the versions overlap for.
 */
record OutputCut(
    ClockBounds old, ClockBounds next, TableChange tables, String output, long at, long clock) {
  /**
   * @param hasClock false if the next version gives its rows whatever the clocks of their facts
   */
  record Outcome(PassedOver kept, boolean hasClock) {}

  /**
   * @param earlier the division with which the old version began
   * @param oldHasFacts whether any derivation of the old version has a positive fact or a tick
   */
  Outcome find(Division earlier, boolean oldHasFacts, Consumer<String> doubts) {
    boolean isChanged = !tables.leavesAlone(output, old.analysis(), next.analysis());
    var windows =
        new WindowCut(
            old.evaluating(tables.before()),
            next.evaluating(tables.after()),
            tables,
            output,
            at,
            clock);
    WindowCut.Verdict verdict = windows.find(earlier, isChanged ? doubts : _ -> {});
    if (verdict.edge().orElse(null) instanceof WindowEdge edge) {
      return new Outcome(PassedOver.windowsUpTo(edge), true);
    }
    if (!isChanged) {
      return new Outcome(PassedOver.NONE, true);
    }
    var facts = new SharedFacts(old.analysis(), next.analysis(), tables, output);
    MovedDeadlines.Found found =
        old.passedOverBy(next, tables, output, clock, at, oldHasFacts, facts);
    found.doubt().ifPresent(doubts);
    PassedOver kept = found.kept();
    try {
      kept = verdict.isSettled() ? kept : overlapping(found, facts);
    } catch (Unproved unproved) {
      doubts.accept(requireNonNull(unproved.getMessage()));
    }
    return new Outcome(kept, !found.needsEarlierFacts());
  }

  /**
   * If a row bounds the clocks of its facts, a bridge finds all that both versions derive. If not,
   * it would never end, and so each version sees to the rows that it has open at the change.
   */
  private PassedOver overlapping(MovedDeadlines.Found found, SharedFacts facts) {
    PassedOver kept = found.kept();
    var bridge = new Bridge(tables.sequel(), output, clock, clock, found.listed(), Time.NEVER);
    if (mayMoveARow(facts) && both(this::hasNoRecursion)) {
      var endless =
          new Bridge(tables.sequel(), output, clock, Time.FOR_EVER, Bridge.Listed.NONE, Time.NEVER);
      long last =
          columnsOf(old).followAClock() ? old.latestFact(output, endless, at) : Time.FOR_EVER;
      bridge = bridge.upTo(last == Time.FOR_EVER ? lastOpenFact() : Math.max(last, clock));
      kept =
          kept.readingBack(
              kept.readsBack()
                  || (last == Time.FOR_EVER && columnsOf(next).waits() && showAFactAlike()));
    }
    boolean isNeeded = clock < bridge.through() || !bridge.listed().equals(Bridge.Listed.NONE);
    return isNeeded && old.lastStamp(output, bridge, at) > at
        ? kept.with(Optional.of(bridge))
        : kept;
  }

  /** A bridge would hold rows of any age, which a stream with a bound off site forbids. */
  private long lastOpenFact() {
    return both(
            version ->
                TableChange.beneath(output, version).stream()
                    .noneMatch(
                        name ->
                            version.program().relation(name).kind()
                                    instanceof Relation.Stream stream
                                && stream.offsite().isPresent()))
        ? at
        : clock;
  }

  /** If not, reading back would answer an open fact or window twice, with different rows. */
  private boolean showAFactAlike() {
    Predicate<String> isAlike =
        table ->
            both(version -> version.program().relations().containsKey(table))
                && tables.leavesAlone(table, old.analysis(), next.analysis());
    var rows = new WindowColumns(old.analysis(), output, isAlike).rowFormulas();
    return rows.isPresent()
        && rows.equals(new WindowColumns(next.analysis(), output, isAlike).rowFormulas());
  }

  /** Two recursions in one run are costly to plan, so a clock alone divides those. */
  private boolean hasNoRecursion(Analysis version) {
    Dependencies order = version.needs().dependencies();
    return order.beneath(List.of(output), order::timeless).stream()
        .filter(name -> !order.timeless(name) && !order.rules(name).isEmpty())
        .noneMatch(name -> order.recursive(order.components().get(order.componentOf(name))));
  }

  private boolean both(Predicate<Analysis> test) {
    return test.test(old.analysis()) && test.test(next.analysis());
  }

  private boolean mayMoveARow(SharedFacts facts) {
    boolean mayMove = facts.mayMoveARow();
    // The old version drops its unbounded joins, and edited rules may not need their later facts.
    return (mayMove
            && Collections.disjoint(columnsOf(old).ofOneFact(), columnsOf(next).ofOneFact()))
        || ((mayMove || (tables.changed().isEmpty() && facts.mayGainFacts()))
            && !old.hasBoundedSpan(output, clock));
  }

  private WindowColumns columnsOf(ClockBounds version) {
    return new WindowColumns(version.analysis(), output, _ -> true);
  }
}
