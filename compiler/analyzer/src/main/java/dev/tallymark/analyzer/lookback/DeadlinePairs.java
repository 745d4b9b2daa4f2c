package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.Candidates.Candidate;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Works out which open deadlines of one version the next has moved into the past.
 *
 * <p>The deadlines with one name and subject are a <i>series</i>. Tables have no keys, so a change
 * of a series can often be read in two ways: by the order of its deadlines, and by which are
 * nearest. A deadline has moved only if both say so, and is {@linkplain #unclear unclear} if they
 * differ.
 */
final class DeadlinePairs {
  private record Key(Map<Integer, Term> name, Set<Term> subject) {}

  /** The deadlines of a series that only one version has, each list in the order of time. */
  private record Changes(
      List<Candidate> oldPast,
      List<Candidate> oldOpen,
      List<Candidate> newPast,
      List<Candidate> newOpen) {
    Changes between(long after, long before) {
      Function<List<Candidate>, List<Candidate>> cut =
          all -> where(all, one -> after <= one.deadline() && one.deadline() <= before);
      return new Changes(
          cut.apply(oldPast), cut.apply(oldOpen), cut.apply(newPast), cut.apply(newOpen));
    }

    int gainedInThePast() {
      return newPast.size() - oldPast.size();
    }

    int lostWhileOpen() {
      return oldOpen.size() - newOpen.size();
    }

    /** Whether the past gains just as many as the open ones lose. */
    boolean areEven() {
      return Math.max(0, gainedInThePast()) == Math.max(0, lostWhileOpen());
    }

    /** How many have crossed the change, by the counts. */
    int crossed() {
      return Math.max(0, Math.min(gainedInThePast(), lostWhileOpen()));
    }
  }

  private final Predicate<Candidate> isPast;
  private final boolean recurs;
  private final Holidays oldHolidays;
  private final Holidays nextHolidays;

  /** Each with the past one that takes its place. */
  private final Map<Candidate, Candidate> moved = new LinkedHashMap<>();

  private final Set<Candidate> gone = new LinkedHashSet<>();
  private final Set<Candidate> unclear = new LinkedHashSet<>();

  /**
   * Both versions' candidates are in the order of their deadlines.
   *
   * @param recurs whether they are only a part of endless series, so that counts say nothing
   */
  DeadlinePairs(
      Set<Candidate> old,
      Set<Candidate> next,
      Predicate<Candidate> isPast,
      boolean recurs,
      Holidays oldHolidays,
      Holidays nextHolidays) {
    this(isPast, recurs, oldHolidays, nextHolidays);
    Map<Key, List<Candidate>> had = grouped(old, one -> new Key(one.name(), one.subject()));
    Map<Key, List<Candidate>> has = grouped(next, one -> new Key(one.name(), one.subject()));
    successors(had.keySet(), has.keySet())
        .forEach(
            (from, to) ->
                compareSeries(requireNonNull(had.remove(from)), requireNonNull(has.remove(to))));
    compareUnrelated(
        had.values().stream().flatMap(List::stream).filter(isPast.negate()).toList(),
        has.values().stream().flatMap(List::stream).filter(isPast).toList());
    gone.removeAll(moved.keySet());
  }

  private DeadlinePairs(
      Predicate<Candidate> isPast, boolean recurs, Holidays oldHolidays, Holidays nextHolidays) {
    this.isPast = isPast;
    this.recurs = recurs;
    this.oldHolidays = oldHolidays;
    this.nextHolidays = nextHolidays;
  }

  /** The old version's open candidates whose place a past one takes. */
  Set<Candidate> movedIntoThePast() {
    return moved.keySet();
  }

  /** Those whose place none takes. */
  Set<Candidate> gone() {
    return gone;
  }

  /** Those that may have moved into the past, and may as well have been put off or cancelled. */
  Set<Candidate> unclear() {
    return unclear;
  }

  /** A series may change its name or a part of its subject, if it is alone in having the other. */
  private static Map<Key, Key> successors(Set<Key> had, Set<Key> has) {
    var successors = new LinkedHashMap<Key, Key>();
    had.stream().filter(has::contains).forEach(key -> successors.put(key, key));
    var taken = new HashSet<>(successors.values());
    for (Function<Key, Object> part : List.<Function<Key, Object>>of(Key::name, Key::subject)) {
      Map<Object, List<Key>> later = grouped(has, part);
      grouped(had, part)
          .forEach(
              (shared, from) -> {
                List<Key> to = later.getOrDefault(shared, List.of());
                if (from.size() == 1
                    && to.size() == 1
                    && !Collections.disjoint(from.getFirst().subject, to.getFirst().subject)
                    && !successors.containsKey(from.getFirst())
                    && taken.add(to.getFirst())) {
                  successors.put(from.getFirst(), to.getFirst());
                }
              });
    }
    return successors;
  }

  /** Of series that have ended or begun, one may still be another under a new description. */
  private void compareUnrelated(List<Candidate> open, List<Candidate> past) {
    gone.addAll(open);
    Function<Candidate, Object> form =
        one -> List.of(one.row().keySet(), one.name().keySet(), one.subject().size());
    for (List<Candidate> ended : grouped(open, form).values()) {
      for (List<Candidate> begun : grouped(past, form).values()) {
        boolean isAlike = form.apply(ended.getFirst()).equals(form.apply(begun.getFirst()));
        Function<Candidate, Map<Integer, Term>> shown = isAlike ? Candidate::row : Candidate::name;
        var shared = new HashSet<>(shown.apply(ended.getFirst()).keySet());
        shared.retainAll(shown.apply(begun.getFirst()).keySet());
        Set<Map<Integer, Term>> rows = grouped(begun, one -> one.only(shared)).keySet();
        unclear.addAll(where(ended, one -> rows.contains(one.only(shared))));
      }
    }
  }

  /**
   * A past holiday that is dropped and a new one look like a deadline that has moved. With the
   * holidays filled in, the series shows which did, unless it has also gained or lost some.
   */
  private void compareSeries(List<Candidate> had, List<Candidate> has) {
    compareRows(had, has);
    if (had.stream().noneMatch(one -> moved.containsKey(one) || unclear.contains(one))) {
      return;
    }
    List<Candidate> from = oldHolidays.filledIn(had);
    List<Candidate> to = nextHolidays.filledIn(has);
    if ((from.size() == had.size() && to.size() == has.size()) || !changes(from, to).areEven()) {
      return;
    }
    var whole = new DeadlinePairs(isPast, recurs, oldHolidays, nextHolidays);
    whole.compareRows(from, to);
    if (whole.unclear.isEmpty()) {
      var standing = new HashSet<>(has);
      for (Candidate one : had) {
        unclear.remove(one);
        moved.remove(one);
        if (whole.moved.get(one) instanceof Candidate heir && standing.contains(heir)) {
          moved.put(one, heir);
        }
      }
    }
  }

  /** A row that both versions have tells its own deadlines from the rest of the series. */
  private void compareRows(List<Candidate> had, List<Candidate> has) {
    if (had.equals(has)) {
      return;
    }
    Map<Map<Integer, Term>, List<Candidate>> before = grouped(had, Candidate::row);
    Map<Map<Integer, Term>, List<Candidate>> after = grouped(has, Candidate::row);
    before.forEach(
        (row, own) -> {
          if (after.get(row) instanceof List<Candidate> following) {
            compare(own, following, true);
          }
        });
    // For the rest, those rows count as having stayed.
    var rest = new ArrayList<>(where(had, one -> after.containsKey(one.row())));
    rest.addAll(where(has, one -> !before.containsKey(one.row())));
    compare(had, rest, false);
  }

  private Changes changes(List<Candidate> had, List<Candidate> has) {
    List<Candidate> dropped = lacking(had, has);
    List<Candidate> added = lacking(has, had);
    return new Changes(
        where(dropped, isPast),
        where(dropped, isPast.negate()),
        where(added, isPast),
        where(added, isPast.negate()));
  }

  private void compare(List<Candidate> had, List<Candidate> has, boolean isOneRow) {
    Changes all = changes(had, has);
    if (all.newOpen.isEmpty()) {
      gone.addAll(all.oldOpen);
    }
    if (all.oldOpen.isEmpty()
        || all.newPast.isEmpty()
        || ((recurs || !isOneRow)
            && nextHolidays.wouldHave(all.oldOpen)
            && oldHolidays.wouldHave(all.newPast))) {
      return;
    }
    List<Candidate> same = where(had, Predicate.not(new HashSet<>(lacking(had, has))::contains));
    Changes near =
        all.between(
            same.stream().filter(isPast).mapToLong(Candidate::deadline).max().orElse(Time.NEVER),
            same.stream()
                .filter(isPast.negate())
                .mapToLong(Candidate::deadline)
                .min()
                .orElse(Time.FOR_EVER));
    // If more have crossed than are near, one would have overtaken a deadline that stayed.
    if (mayHaveMovedWithinItsPeriod(near)
        || !(recurs ? pairTurn(near) : all.crossed() <= near.crossed() && pairInOrder(near))) {
      unclear.addAll(all.oldOpen);
    }
  }

  /**
   * A cut-off that goes from 20:00 to 05:00 is nearer to the day before, and may yet be today's.
   * Only a shift by up to a twelfth of the period is taken to cross midnight.
   */
  private boolean mayHaveMovedWithinItsPeriod(Changes near) {
    if (near.oldPast.isEmpty()
        || near.oldOpen.isEmpty()
        || near.newPast.isEmpty()
        || (!recurs && near.crossed() > 0)) {
      return false;
    }
    Candidate last = near.oldPast.getLast();
    Candidate turn = near.oldOpen.getFirst();
    Candidate passed = near.newPast.getLast();
    ToLongFunction<Candidate> time =
        last.shownTime() < turn.shownTime() ? Candidate::shownTime : Candidate::deadline;
    long period = time.applyAsLong(turn) - time.applyAsLong(last);
    return period > 0
        && time.applyAsLong(passed) - time.applyAsLong(last) > period / 12
        && Math.floorDiv(time.applyAsLong(passed), period)
            == Math.floorDiv(time.applyAsLong(turn), period);
  }

  /**
   * Says whether it is clear. Those that crossed are the first open ones, and the last past ones.
   */
  private boolean pairInOrder(Changes near) {
    int count = near.crossed();
    int stayed = near.newPast.size() - count;
    List<Candidate> crossed = near.oldOpen.subList(0, count);
    List<Candidate> past = near.oldPast;
    List<Candidate> others = near.oldOpen.subList(count, near.oldOpen.size());
    boolean isEveryOne = past.isEmpty() && others.isEmpty();
    boolean isClear =
        (isEveryOne || areNearer(near.newPast.subList(0, stayed), past, near.oldOpen))
            && (count == 0
                || (near.lostWhileOpen() == count
                    && areNearer(near.newPast.subList(stayed, stayed + count), crossed, past)
                    && areNearer(near.newOpen, others, crossed)));
    if (isClear) {
      for (int i = 0; i < count; i++) {
        moved.put(crossed.get(i), near.newPast.get(stayed + i));
      }
    }
    return isClear;
  }

  /**
   * The same for an endless series, in which a shift to earlier is also one to later. So a turn
   * must be over twice as near to the one that it replaces as to the other.
   */
  private boolean pairTurn(Changes near) {
    long last = near.oldPast.isEmpty() ? Time.NEVER : near.oldPast.getLast().deadline();
    List<Candidate> missed = where(near.newPast, one -> one.deadline() > last);
    if (missed.isEmpty() || near.oldOpen.isEmpty()) {
      return true;
    }
    Candidate turn = near.oldOpen.getFirst();
    long sooner = turn.deadline() - missed.getLast().deadline();
    long later = distance(missed.getLast().deadline(), times(near.oldPast, Candidate::deadline));
    if (later < sooner / 2) {
      return true;
    }
    boolean hasMoved =
        missed.size() == 1
            && sooner < later / 2
            && areNearer(near.newOpen, near.oldOpen.subList(1, near.oldOpen.size()), List.of(turn));
    if (hasMoved) {
      moved.put(turn, missed.getLast());
    }
    return hasMoved;
  }

  /** A lateness moves deadlines, so the times that the rows show must not say otherwise. */
  private static boolean areNearer(List<Candidate> all, List<Candidate> to, List<Candidate> than) {
    return than.isEmpty()
        || (leastLead(all, to, than, Candidate::deadline) > 0
            && leastLead(all, to, than, Candidate::shownTime) >= 0);
  }

  private static long leastLead(
      List<Candidate> all,
      List<Candidate> to,
      List<Candidate> than,
      ToLongFunction<Candidate> time) {
    NavigableSet<Long> near = times(to, time);
    NavigableSet<Long> far = times(than, time);
    return all.stream()
        .mapToLong(time)
        .map(at -> distance(at, far) - distance(at, near))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long distance(long time, NavigableSet<Long> times) {
    return Math.min(
        times.floor(time) instanceof Long before ? time - before : Long.MAX_VALUE,
        times.ceiling(time) instanceof Long after ? after - time : Long.MAX_VALUE);
  }

  private static NavigableSet<Long> times(List<Candidate> all, ToLongFunction<Candidate> time) {
    return all.stream().map(time::applyAsLong).collect(Collectors.toCollection(TreeSet::new));
  }

  /** Within a series only the times count. */
  private List<Candidate> lacking(List<Candidate> these, List<Candidate> others) {
    Function<Candidate, Object> time =
        one -> List.of(one.deadline(), isPast.test(one), one.shownTimes());
    Set<Object> known = grouped(others, time).keySet();
    return where(these, one -> !known.contains(time.apply(one)));
  }

  private static List<Candidate> where(List<Candidate> all, Predicate<Candidate> test) {
    return all.stream().filter(test).toList();
  }

  static <K, T> Map<K, List<T>> grouped(Collection<T> all, Function<T, K> key) {
    return all.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
  }
}
