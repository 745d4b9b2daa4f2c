package dev.tallymark.oracle.change;

import dev.tallymark.oracle.Derivation;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.FinalTime;
import dev.tallymark.oracle.naive.WaitBounds;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One output of a program, through its versions: which rows each of them may give, and which it
 * owes. Where the oracle cannot tell when a row is final, it allows the row and does not demand it.
 *
 * @param versions in the order of their times. The first begins at the program's start
 */
public record Succession(List<Version> versions, String output) {
  private static final int MOST_VERSIONS_BACK = 5;
  private static final long HALF_A_DAY = Duration.ofHours(12).toMillis();

  public long from(int place) {
    return beginning(place).from();
  }

  private Beginning beginning(int place) {
    return versions.get(place).beginning();
  }

  public long until(int place) {
    return place + 1 < versions.size() ? from(place + 1) : Event.FOR_EVER;
  }

  public Set<List<Object>> rows(int place) {
    return versions.get(place).model().rows(output);
  }

  Set<Derivation> ways(int place, List<Object> row) {
    return versions.get(place).model().of(output, row);
  }

  Stream<FinalTime> times(int place, List<Object> row) {
    return ways(place, row).stream().map(Derivation::finalTime);
  }

  public boolean mayBeFinalByItsEnd(int place, List<Object> row) {
    long end = place + 1 < versions.size() ? beginning(place + 1).orderedAt() : Event.FOR_EVER;
    return times(place, row).anyMatch(time -> time.earliest() <= end);
  }

  /** A row that follows from the tables alone comes when its version begins. */
  public boolean mayBeFinalAfterItBegan(int place, List<Object> row) {
    return ways(place, row).stream()
        .anyMatch(
            way ->
                way.finalTime().mayBeWithin(from(place), Event.FOR_EVER)
                    || (way.facts().isEmpty() && way.finalTime().earliest() == Event.NEVER));
  }

  public boolean isFinalInForce(int place, List<Object> row) {
    return times(place, row).anyMatch(time -> time.isSurelyWithin(from(place), until(place)));
  }

  /** Whether all versions derive the same rows in the same ways, and none lacked a fact. */
  boolean isIdle() {
    return IntStream.range(1, versions.size())
        .allMatch(
            place ->
                beginning(place).keptFrom() == Event.NEVER
                    && (beginning(place).catchesUp() || from(place) == beginning(place).orderedAt())
                    && rows(place).equals(rows(0))
                    && rows(0).stream().allMatch(row -> ways(place, row).equals(ways(0, row))));
  }

  /** Whether some earlier version could still have been waiting on it. */
  public boolean mayCatchUp(int place, List<Object> row) {
    return beginning(place).isWide()
        || predecessors(place).anyMatch(old -> mayHaveAwaited(old, place, row));
  }

  /** The earlier versions, back to the last change that gave up what was open. */
  public IntStream predecessors(int place) {
    return IntStream.iterate(
        place - 1, old -> old >= 0 && beginning(old + 1).catchesUp(), old -> old - 1);
  }

  private boolean mayHaveAwaited(int old, int place, List<Object> row) {
    long at = from(place);
    WaitBounds waits = waitsOf(old);
    WaitBounds own = waitsOf(place);
    if (isEdit(old, place)
        && (Stream.of(waits, own).anyMatch(Succession::mayShowNoTime)
            || mayWaitWithoutEnd(old, place, row))
        && times(place, row).anyMatch(time -> time.mayBeWithin(from(0), at))) {
      return true;
    }
    if (isRecent(old, place, row) || mayStandInByItsName(old, place, row)) {
      return true;
    }
    var copied = new HashSet<>(waits.copiedColumns());
    copied.retainAll(own.copiedColumns());
    if (waits.hasFinished(row, copied, at)) {
      return false;
    }
    Predicate<Derivation> wasAwaited =
        way ->
            way.possibleFacts().stream().anyMatch(fact -> waits.mayWaitForFact(fact, at))
                || (way.facts().isEmpty()
                    && waits.mayWaitForNames(row, way.finalTime().latest(), at));
    return waits.mayWaitForRow(row, at)
        || ways(place, row).stream()
            .filter(way -> way.finalTime().earliest() <= beginning(place).orderedAt())
            .anyMatch(wasAwaited);
  }

  /**
   * One on a tick may come if it was final within the old version's wait after a tick, unless the
   * old ticks had decided it. A total that shows its window by a label may if it was final within
   * the old look-back.
   */
  private boolean isRecent(int old, int place, List<Object> row) {
    long at = from(place);
    WaitBounds own = waitsOf(place);
    WaitBounds waits = waitsOf(old);
    for (Derivation way : ways(place, row)) {
      if ((old != place - 1 && from(old + 1) < at) || !way.finalTime().mayBeWithin(from(0), at)) {
        continue;
      }
      long finalAt = Math.min(at, way.finalTime().latest());
      BooleanSupplier isWithinTheLookBack =
          () -> finalAt == Event.NEVER || waits.mayLookBack(at, finalAt + 1);
      if (way.facts().isEmpty()
          && own.hasTicks()
          && waits.hasTicks()
          && !waits.hasDecidedOnTicks(row, at)) {
        long wait = waits.longestWaitAfterATick();
        if (wait == Event.FOR_EVER ? isWithinTheLookBack.getAsBoolean() : at - finalAt < wait) {
          return true;
        }
      }
      if (own.showsAWindowByALabel() && isWithinTheLookBack.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a table is the first to list the row's names with a deadline. Or an edit has dropped
   * the open wait on a fact of the row's subject, and the row rests on that subject's last fact.
   */
  private boolean mayStandInByItsName(int old, int place, List<Object> row) {
    long at = from(place);
    WaitBounds waits = waitsOf(old);
    WaitBounds own = waitsOf(place);
    if ((old != place - 1 && from(old + 1) < at)
        || times(place, row).noneMatch(time -> time.mayBeWithin(from(0), at))) {
      return false;
    }
    if (!isEdit(old, place)) {
      return own.hasADeadlineFromATable() && !waits.lists(row) && own.lists(row);
    }
    List<Derivation.Ground> dropped =
        versions.get(old).model().facts().stream()
            .filter(fact -> fact.clock() <= at && waits.mayWaitForFact(fact, at))
            .filter(fact -> !own.mayWaitForFact(fact, Event.NEVER))
            .toList();
    return ways(place, row).stream()
        .flatMap(way -> way.possibleFacts().stream())
        .anyMatch(
            fact ->
                dropped.stream().anyMatch(other -> takesThePlace(place, row, fact, old, other)));
  }

  /** The subject is all that both waits search by, and the row must show a part of it. */
  private boolean takesThePlace(
      int place, List<Object> row, Derivation.Ground fact, int old, Derivation.Ground dropped) {
    for (Map<Integer, Object> own : waitsOf(place).subjectsOf(fact).toList()) {
      for (Map<Integer, Object> other : waitsOf(old).subjectsOf(dropped).toList()) {
        var subject = new HashMap<>(own);
        if (fact.stream().equals(dropped.stream())) {
          subject.keySet().retainAll(other.keySet());
        } else {
          subject.values().retainAll(other.values());
        }
        if (other.values().containsAll(subject.values())
            && !Collections.disjoint(subject.values(), row)
            && isTheLast(place, fact, subject)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isTheLast(int place, Derivation.Ground fact, Map<Integer, Object> subject) {
    return versions.get(place).model().facts().stream()
        .filter(later -> later.stream().equals(fact.stream()))
        .filter(later -> fact.clock() < later.clock() && later.clock() <= from(place))
        .filter(
            later ->
                subject.entrySet().stream()
                    .allMatch(one -> later.values().get(one.getKey()).equals(one.getValue())))
        .noneMatch(later -> waitsOf(place).mayWaitForFact(later, Event.NEVER));
  }

  /** Whether the old version may wait for ever on the fact whose clock the row shows. */
  private boolean mayWaitWithoutEnd(int old, int place, List<Object> row) {
    WaitBounds waits = waitsOf(old);
    return waits.mayWaitForEverOnAShownClock(row)
        && !ways(place, row).stream()
            .allMatch(
                way ->
                    !way.facts().isEmpty()
                        && way.facts().stream().allMatch(waits::boundsEveryWait));
  }

  private static boolean mayShowNoTime(WaitBounds waits) {
    return waits.totals().containsAll(waits.timeColumns());
  }

  /**
   * Whether a row that was past for a version when it began must stand in for one that an earlier
   * version had open. Nothing that one depot holds ties them, unless one of these does:
   *
   * <ul>
   *   <li>an edit has left them with no time to show;
   *   <li>they are one row, which bounds the old wait;
   *   <li>they share a fact that bounds it, or whose clock the row shows after an edit;
   *   <li>neither rests on a fact, and the old version had decided no deadline as late as the past
   *       one.
   * </ul>
   */
  public boolean standsInFor(int old, List<Object> open, int place, List<Object> past) {
    long at = from(place);
    if (!isAnswerableTo(old, place) || (old < place - 1 && !hadItsFacts(old, open))) {
      return false;
    }
    if (isEdit(old, place)
        && IntStream.of(old, place).noneMatch(one -> waitsOf(one).mayShowATime(past))
        && times(place, past).anyMatch(time -> time.isSurelyWithin(from(0), Event.FOR_EVER))) {
      return true;
    }
    if (open.equals(past) && waitsOf(old).waitsForRow(open, at)) {
      return true;
    }
    WaitBounds waits = waitsOf(old);
    Predicate<Derivation.Ground> ties =
        fact ->
            waits.mayWaitForFact(fact, at)
                || (isEdit(old, place)
                    && past.contains(fact.clock())
                    && waits.mayWaitForEverOnAShownClock(past));
    BiPredicate<Derivation, Derivation> areTied =
        (way, other) ->
            way.possibleFacts().isEmpty() && other.possibleFacts().isEmpty()
                ? !waits.mayHaveADeadline(past, other.finalTime().earliest(), at)
                : way.facts().stream().filter(other.facts()::contains).anyMatch(ties);
    return ways(old, open).stream()
        .filter(way -> way.finalTime().latest() > at)
        .anyMatch(way -> ways(place, past).stream().anyMatch(other -> areTied.test(way, other)));
  }

  /**
   * A table that has been followed by another for the same text has had its last word: what the
   * next one dropped was cancelled. And a new table answers only to the table before it.
   */
  private boolean isAnswerableTo(int old, int place) {
    return predecessors(place).limit(MOST_VERSIONS_BACK).anyMatch(one -> one == old)
        && IntStream.range(old + 1, place)
            .allMatch(later -> isEdit(old, later) && isEdit(place - 1, place));
  }

  private boolean hadItsFacts(int place, List<Object> row) {
    return ways(place, row).stream()
        .allMatch(
            way -> way.possibleFacts().stream().allMatch(fact -> fact.clock() <= until(place)));
  }

  /**
   * Whether it needs a fact that had expired when its version began. That is no excuse if the
   * version before was waiting on that fact, unless the change gave such waits up.
   */
  public boolean mayBeLeftOut(int place, List<Object> row) {
    long keptFrom = beginning(place).keptFrom();
    return keptFrom != Event.NEVER
        && needsAFactBefore(place, row, keptFrom)
        && !(beginning(place).catchesUp() && wasWaitedOn(place, row));
  }

  /** Whether the row rests on a fact from before that clock, or its wait may read one. */
  public boolean needsAFactBefore(int place, List<Object> row, long clock) {
    return mayReadBefore(place, row, clock)
        || ways(place, row).stream()
            .flatMap(way -> way.possibleFacts().stream())
            .anyMatch(fact -> fact.clock() < clock);
  }

  /** Whether the version before surely had a row open that rests on the very same facts. */
  private boolean wasWaitedOn(int place, List<Object> row) {
    int old = place - 1;
    Predicate<Derivation> isShared =
        open ->
            !open.facts().isEmpty()
                && open.finalTime().isSurelyWithin(from(place), Event.FOR_EVER)
                && ways(place, row).stream().anyMatch(way -> way.facts().equals(open.facts()));
    return old >= 0
        && rows(old).stream()
            .anyMatch(
                open -> ways(old, open).stream().anyMatch(isShared) && !mayBeLeftOut(old, open));
  }

  /** Whether a wait for the row may read a fact from before that clock. */
  public boolean mayReadBefore(int place, List<Object> row, long clock) {
    WaitBounds waits = waitsOf(place);
    return waits.mayReadBefore(row, clock)
        && ways(place, row).stream()
            .anyMatch(way -> way.facts().stream().allMatch(one -> waits.mayReadBefore(one, clock)));
  }

  /**
   * Whether a row of a report may give way to one of these, which differs from it only in totals.
   * That is no excuse if its own version gives rows with those shared values at different times.
   */
  public boolean mayYieldTo(int place, List<Object> row, Collection<List<Object>> earlier) {
    Set<Integer> totals = waitsOf(place).totals();
    for (List<Object> first : totals.isEmpty() ? List.<List<Object>>of() : earlier) {
      Set<Integer> differing = differences(row, first);
      if (totals.containsAll(differing)
          && rows(place).stream()
              .filter(other -> differing.containsAll(differences(row, other)))
              .noneMatch(other -> !other.equals(row) && isSurelyLater(place, row, other))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether an earlier version with the same windows has given the row's group its total, since its
   * tables or its lateness let that be final sooner.
   */
  public boolean mayBeASecondTotal(int place, List<Object> row, Collection<List<Object>> earlier) {
    return IntStream.range(0, place)
        .filter(
            old ->
                !waitsOf(place).totals().isEmpty()
                    && (versions.get(old).differsAtMostInItsLateness(versions.get(place))
                        || versions.get(old).hasOtherTablesAndFiltersOnly(versions.get(place))))
        .anyMatch(old -> earlier.stream().anyMatch(first -> mayBeOneGroup(place, row, old, first)));
  }

  private boolean mayBeOneGroup(int place, List<Object> row, int old, List<Object> first) {
    Version own = versions.get(place);
    Set<Integer> totals = waitsOf(place).totals();
    boolean isByDay = own.readsTheCalendar() && isTheNearest(place, row, old, first);
    IntPredicate isTheSameDay =
        column ->
            isByDay
                && waitsOf(place).timeColumns().contains(column)
                && Math.abs((Long) row.get(column) - (Long) first.get(column)) < HALF_A_DAY;
    BiPredicate<Derivation, Derivation> areOneGroup =
        (way, earlier) -> {
          double later = (double) way.finalTime().earliest() - earlier.finalTime().latest();
          boolean hasFacts = !way.possibleFacts().isEmpty();
          return (!earlier.facts().isEmpty() && way.possibleFacts().containsAll(earlier.facts()))
              || (isByDay && !Collections.disjoint(way.facts(), earlier.facts()))
              || (isByDay
                  && (Math.abs(later) < HALF_A_DAY || !totals.containsAll(differences(row, first))))
              || (!hasFacts && 0 < later && later < waitsOf(place).longestWaitAfterATick());
        };
    return !ways(place, row).isEmpty()
        && differences(row, first).stream()
            .allMatch(one -> totals.contains(one) || isTheSameDay.test(one))
        && ways(place, row).stream()
            .allMatch(
                way ->
                    ways(old, first).stream()
                        .filter(earlier -> !ways(place, first).contains(earlier))
                        .anyMatch(earlier -> areOneGroup.test(way, earlier)));
  }

  /** A total that has come stands for only one of the days that a later version has. */
  private boolean isTheNearest(int place, List<Object> row, int old, List<Object> first) {
    Set<Integer> totals = waitsOf(place).totals();
    var times = new HashSet<>(waitsOf(place).timeColumns());
    times.removeAll(totals);
    ToDoubleFunction<List<Object>> distance =
        other ->
            times.isEmpty()
                ? ways(place, other).stream()
                    .flatMapToDouble(
                        way -> ways(old, first).stream().mapToDouble(one -> distance(way, one)))
                    .min()
                    .orElse(Double.MAX_VALUE)
                : times.stream()
                    .mapToDouble(one -> Math.abs((Long) other.get(one) - (Long) first.get(one)))
                    .sum();
    double own = distance.applyAsDouble(row);
    return rows(place).stream()
        .filter(
            other ->
                differences(other, first).stream()
                    .allMatch(one -> totals.contains(one) || times.contains(one)))
        .allMatch(other -> own <= distance.applyAsDouble(other));
  }

  /** It goes by the facts that they share, and else by when they are final. */
  private static double distance(Derivation one, Derivation other) {
    long shared = one.facts().stream().filter(other.facts()::contains).count();
    return shared > 0
        ? -shared
        : Math.abs((double) one.finalTime().latest() - other.finalTime().latest());
  }

  private static Set<Integer> differences(List<Object> one, List<Object> other) {
    return IntStream.range(0, one.size())
        .filter(column -> !one.get(column).equals(other.get(column)))
        .boxed()
        .collect(Collectors.toSet());
  }

  /** Where the oracle cannot tell when the other is final, a later fact shows it. */
  private boolean isSurelyLater(int place, List<Object> row, List<Object> other) {
    BiPredicate<Derivation, FinalTime> follows =
        (way, time) ->
            way.finalTime().earliest() > time.latest()
                || (time.latest() == Event.FOR_EVER
                    && time.earliest() != Event.NEVER
                    && way.facts().stream().anyMatch(fact -> fact.clock() > time.earliest()));
    return times(place, other)
        .anyMatch(time -> ways(place, row).stream().allMatch(way -> follows.test(way, time)));
  }

  private boolean isEdit(int old, int place) {
    return !versions.get(old).hasTheRulesOf(versions.get(place));
  }

  private WaitBounds waitsOf(int place) {
    return versions.get(place).model().waitsOf(output);
  }
}
