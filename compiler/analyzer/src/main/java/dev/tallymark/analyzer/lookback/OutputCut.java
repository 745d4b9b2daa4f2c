package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.seal.Time;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Divides one output between two versions: by its windows if it reports on some, and otherwise by a
 * clock. What the clock is not proved to divide, the versions overlap for, or else it is in doubt.
 */
record OutputCut(
    ClockBounds old, ClockBounds next, TableChange tables, String output, long at, long clock) {
  /**
   * @param clock the old version decides the facts up to this one
   * @param hasClock false if the next version gives its rows whatever the clocks of their facts
   */
  record Outcome(PassedOver kept, long clock, boolean hasClock) {
    Outcome with(PassedOver other) {
      return new Outcome(other, clock, hasClock);
    }
  }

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
      return new Outcome(PassedOver.windowsUpTo(edge), clock, true);
    }
    if (!isChanged) {
      return new Outcome(PassedOver.NONE.widening(earlier.widens(output)), clock, true);
    }
    var facts = new SharedFacts(asWritten(old), asWritten(next), tables, output, clock);
    if (verdict.isSettled()) {
      MovedDeadlines.Found found = deadlines(facts, oldHasFacts, doubts);
      return new Outcome(found.kept(), clock, !found.needsEarlierFacts());
    }
    boolean joinsLaterFacts = old.hasBoundedSpan(output, clock);
    // Rows that show no aggregate need no edge, since one that both versions give comes once.
    verdict.doubt().filter(_ -> facts.showAnAggregate() || !joinsLaterFacts).ifPresent(doubts);
    if (facts.mayAnswerAGroupTwice()) {
      doubts.accept(
          ("the change alters an aggregate of `%s`, and nothing keeps the facts of one group on one side of it, so a group could get a total from each version")
              .formatted(output));
    }
    SharedFacts.Verdict proved = facts.verdict(earlier.widens(output), joinsLaterFacts);
    if (proved == SharedFacts.Verdict.MOVED) {
      return overlapping(facts, earlier.widens(output), oldHasFacts, doubts);
    }
    Outcome divided = bridged(deadlines(facts, oldHasFacts, doubts), Time.NEVER, clock, doubts);
    boolean isWider = proved == SharedFacts.Verdict.WIDER;
    return divided.with(
        divided
            .kept
            .widening(isWider || earlier.widens(output))
            .readingBack(divided.kept.readsBack() || (isWider && facts.keepsEveryRow())));
  }

  /**
   * Some minima run as joins with their witnesses. Those matter only to a row with no other fact.
   */
  private Analysis asWritten(ClockBounds version) {
    return version
        .analysis()
        .withBoundsAwaited()
        .filter(plain -> !KeptDeadlines.mayLackFacts(output, plain))
        .orElse(version.analysis());
  }

  /**
   * If a row bounds the clocks of its facts, a bridge finds all that both versions derive. If not,
   * it would never end, and so each version gives the rows that it has open at the change.
   */
  private Outcome overlapping(
      SharedFacts facts, boolean wasWidened, boolean oldHasFacts, Consumer<String> doubts) {
    long last = lastFactOfASharedRow(doubts);
    if (last != Time.FOR_EVER) {
      return bridged(
          deadlines(facts, oldHasFacts, doubts), Time.NEVER, Math.max(last, clock), doubts);
    }
    long later = Math.max(at, clock);
    // A join that spans the change may get a row from each version in any case.
    if (facts.mayAnswerAFactTwice()
        && facts.verdict(wasWidened, true) == SharedFacts.Verdict.MOVED
        && next.lastStamp(output, later, PassedOver.NONE) > at) {
      doubts.accept(
          ("the change alters both which facts give the rows of `%s` and what those rows show, so an open one would be lost or come twice. Make those two changes one after the other")
              .formatted(output));
    }
    var cut = new OutputCut(old, next, tables, output, at, later);
    SharedFacts.Clocks open = facts.windowsAround(later);
    Outcome divided =
        cut.bridged(cut.deadlines(facts, oldHasFacts, doubts), open.first(), open.last(), doubts);
    return divided.with(divided.kept.readingBack(true));
  }

  /** The old version's last fact for a row that the next derives from facts up to the clock. */
  private long lastFactOfASharedRow(Consumer<String> doubts) {
    if (!new WindowColumns(old.analysis(), output, _ -> true).followAClock()) {
      return Time.FOR_EVER;
    }
    try {
      return old.latestFact(output, bridge(Time.FOR_EVER, Bridge.Listed.NONE), at);
    } catch (Unproved unproved) {
      doubts.accept(requireNonNull(unproved.getMessage()));
      return Time.FOR_EVER;
    }
  }

  private MovedDeadlines.Found deadlines(
      SharedFacts facts, boolean oldHasFacts, Consumer<String> doubts) {
    MovedDeadlines.Found found =
        old.passedOverBy(next, tables, output, clock, at, oldHasFacts, facts);
    found.doubt().ifPresent(doubts);
    return found;
  }

  /** With a bridge for the facts from one clock through another, if that can give anything. */
  private Outcome bridged(
      MovedDeadlines.Found found, long first, long through, Consumer<String> doubts) {
    var plain = new Outcome(found.kept(), clock, !found.needsEarlierFacts());
    boolean hasListed = !found.listed().equals(Bridge.Listed.NONE);
    Bridge bridge = bridge(through, found.listed()).withFactsFrom(hasListed ? Time.NEVER : first);
    boolean isNeeded = clock < through || hasListed;
    try {
      return isNeeded && old.lastStamp(output, bridge, at) > at
          ? plain.with(found.kept().with(Optional.of(bridge)))
          : plain;
    } catch (Unproved unproved) {
      doubts.accept(requireNonNull(unproved.getMessage()));
      return plain;
    }
  }

  private Bridge bridge(long through, Bridge.Listed listed) {
    return new Bridge(tables.sequel(), output, clock, through, listed, Time.NEVER);
  }
}
