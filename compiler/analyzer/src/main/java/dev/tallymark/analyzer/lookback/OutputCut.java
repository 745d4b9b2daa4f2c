package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.lookback.SharedFacts.Verdict;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Divides one output between two versions: by its windows if it reports on some, and otherwise by a
 * clock. What the clock is not proved to divide, the versions overlap for, or else it is in doubt.
 */
record OutputCut(
    ClockBounds old, ClockBounds next, TableChange tables, String output, long at, long clock) {
  private static final int MAX_ATOMS_OF_A_BRIDGED_RECURSION = 4;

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
  Outcome find(Division earlier, boolean oldHasFacts, Division.Asker asker) {
    Consumer<String> doubts = asker.doubts();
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
      (isAnEdit() || facts.areAReport() ? doubts : asker.warnings())
          .accept(
              ("the change alters an aggregate of `%s`, and nothing keeps the facts of one group on one side of it, so a group could get a total from each version")
                  .formatted(output));
    }
    boolean wasWidened = earlier.widens(output);
    Verdict ofRules = facts.verdict(wasWidened, joinsLaterFacts);
    Verdict proved = joinsLaterFacts ? withValues(ofRules, facts, wasWidened) : ofRules;
    if (proved == Verdict.MOVED) {
      return overlapping(facts, oldHasFacts, asker);
    }
    var shared = new SharedWindow(Time.NEVER, clock);
    if (joinsLaterFacts) {
      var values = new Revaluation(facts);
      // An ordinary edit of a parcel's deadline is not refused for where its rows are decided.
      if (values.movesATime()
          && (mayCompare(facts, asker) || !values.takesARepeatedStep())
          && sharedWindow(facts, doubts).orElse(null) instanceof SharedWindow found) {
        shared = permitted(found, clock, facts, asker);
      } else if (values.movesATimeOfMany()) {
        return givingOpenRows(facts, oldHasFacts, asker);
      } else if (values.mayLoseARow()) {
        asker
            .warnings()
            .accept(
                ("the change gives rows of `%s` other values. Each fact is decided once, so a row does not come if the old version derives it only from a fact after %d, and the new one only from an earlier fact")
                    .formatted(output, clock));
      }
    }
    Outcome divided =
        bridged(deadlines(facts, oldHasFacts, doubts), shared.first(), shared.last(), doubts);
    return divided.with(
        divided
            .kept
            .widening(proved != Verdict.NO_WIDER || wasWidened)
            .readingBack(
                divided.kept.readsBack() || (ofRules == Verdict.WIDER && facts.keepsEveryRow())));
  }

  /**
   * An overlap would answer each open fact twice, if the change gives it other values. So such a
   * change is left to the clock, provided that it lets no facts take the place of others.
   */
  private Verdict withValues(Verdict ofRules, SharedFacts facts, boolean wasWidened) {
    if (!rulesOnFacts(old.analysis()).equals(rulesOnFacts(next.analysis()))) {
      return ofRules == Verdict.MOVED && onlyRevalues(facts) ? Verdict.WIDER : ofRules;
    }
    boolean dependsOnValues =
        ofRules == Verdict.MOVED
            ? facts.takeValuesFromChangedTables() || facts.mayAnswerAFactTwice()
            : facts.computeFromChangedTables();
    return dependsOnValues ? new TableMoves(facts).verdict(ofRules, wasWidened) : ofRules;
  }

  /**
   * The clocks of the facts from which both versions may derive a row, if a bridge can span them.
   */
  private Optional<SharedWindow> sharedWindow(SharedFacts facts, Consumer<String> doubts) {
    long last = lastFactOfASharedRow(doubts);
    return (last == Time.FOR_EVER
            ? SharedWindow.around(clock, facts.old(), facts.next())
            : Optional.of(new SharedWindow(Time.NEVER, Math.max(last, clock))))
        .filter(window -> window.last() == clock || !isTooLargeToBridge());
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
  private Outcome overlapping(SharedFacts facts, boolean oldHasFacts, Division.Asker asker) {
    Consumer<String> doubts = asker.doubts();
    long last = lastFactOfASharedRow(doubts);
    if (last <= clock || (last != Time.FOR_EVER && !isTooLargeToBridge())) {
      var shared = new SharedWindow(Time.NEVER, Math.max(last, clock));
      if (permitted(shared, clock, facts, asker).equals(shared)) {
        return bridged(
            deadlines(facts, oldHasFacts, doubts), shared.first(), shared.last(), doubts);
      }
    }
    // A join that spans the change may get a row from each version in any case.
    if (isAnEdit()
        && facts.mayAnswerAFactTwice()
        && !onlyRevalues(facts)
        && next.lastStamp(output, Math.max(at, clock), PassedOver.NONE) > at) {
      doubts.accept(
          ("the change alters both which facts give the rows of `%s` and what those rows show, so an open one would be lost or come twice. A new lateness can do both. Otherwise make those two changes one after the other")
              .formatted(output));
    }
    return givingOpenRows(facts, oldHasFacts, asker);
  }

  private Outcome givingOpenRows(SharedFacts facts, boolean oldHasFacts, Division.Asker asker) {
    Consumer<String> doubts = asker.doubts();
    long later = Math.max(at, clock);
    var none = new SharedWindow(later, later);
    SharedWindow open =
        isTooLargeToBridge()
            ? none
            : permitted(
                SharedWindow.around(later, facts.old(), facts.next()).orElse(none),
                later,
                facts,
                asker);
    var cut = new OutputCut(old, next, tables, output, at, later);
    Outcome divided =
        cut.bridged(cut.deadlines(facts, oldHasFacts, doubts), open.first(), open.last(), doubts);
    return divided.with(divided.kept.readingBack(true));
  }

  /**
   * The window, or none after a time, if rows would leave their depots against the author's word.
   */
  private SharedWindow permitted(
      SharedWindow window, long time, SharedFacts facts, Division.Asker asker) {
    if (window.last() <= time || mayCompare(facts, asker)) {
      return window;
    }
    asker
        .doubts()
        .accept(
            ("the versions may derive a row of `%s` from different facts. To be compared, rows that are no answers would leave the depots, which `local_work=depots` forbids. Its author can name `shards`")
                .formatted(output));
    return new SharedWindow(time, time);
  }

  /** Rows that show their depot are compared there. Those that need other depots leave anyway. */
  private static boolean mayCompare(SharedFacts facts, Division.Asker asker) {
    return !asker.keepsWorkAtDepots() || facts.showTheirDepot() || !facts.mayBeDecidedAtOneDepot();
  }

  /** Two large recursions in one run are too costly to plan. */
  private boolean isTooLargeToBridge() {
    return hasALargeRecursion(old) || hasALargeRecursion(next);
  }

  private boolean hasALargeRecursion(ClockBounds version) {
    Dependencies order = version.analysis().needs().dependencies();
    return order.beneath(List.of(output), order::timeless).stream()
            .filter(name -> !order.timeless(name) && !order.rules(name).isEmpty())
            .filter(name -> order.recursive(order.components().get(order.componentOf(name))))
            .flatMap(name -> order.rules(name).stream())
            .mapToInt(rule -> Literals.atoms(rule.body()).size())
            .sum()
        > MAX_ATOMS_OF_A_BRIDGED_RECURSION;
  }

  private boolean isAnEdit() {
    return !TableChange.textOf(output, old.analysis())
        .equals(TableChange.textOf(output, next.analysis()));
  }

  /** A relation that reads no fact is a table that the text gives, so only its columns count. */
  private List<String> rulesOnFacts(Analysis version) {
    Dependencies order = version.needs().dependencies();
    return order.beneath(List.of(output), _ -> false).stream()
        .flatMap(
            name ->
                order.timeless(name)
                    ? Stream.of(name + version.program().relation(name).columns())
                    : order.rules(name).stream().map(Printer::print))
        .sorted()
        .toList();
  }

  /** Whether an edit gives the same candidates other values. */
  private static boolean onlyRevalues(SharedFacts facts) {
    return (facts.mayAnswerAFactTwice() || facts.takeValuesFromChangedTables())
        && (facts.verdict(false, true) != Verdict.MOVED
            || (facts.showAnAggregate() && facts.swapNoCandidates()));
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
