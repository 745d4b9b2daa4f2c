package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.lookback.Candidates.Basis;
import dev.tallymark.analyzer.lookback.Candidates.Candidate;
import dev.tallymark.analyzer.lookback.Candidates.Way;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the candidates of one output that rest on no fact, are open at a change, and would be past
 * for the next version. It compares the {@link Candidates} that each version's own text and tables
 * give. The old version keeps just these, so one that is put off or cancelled gives no row.
 */
final class MovedDeadlines {
  /** The list is stored in the catalog, and planned as rules. */
  private static final int MAX_ENTRIES = 1_000;

  private static final long WEEK_AND_A_DAY = Duration.ofDays(8).toMillis();

  /** So that every node makes the same list. */
  private static final Comparator<Candidate> ORDER =
      Comparator.comparingLong(Candidate::deadline).thenComparingLong(Candidate::tick);

  /**
   * Where the change divides the output.
   *
   * @param oldHasFacts whether any derivation of the old version has a positive fact or a tick
   * @param hasOpenTicks whether it may still wait for a tick up to the clock
   */
  record Cut(long at, long clock, long lastTick, boolean oldHasFacts, boolean hasOpenTicks) {
    boolean isPast(Candidate candidate) {
      return candidate.tick() == Candidates.NO_TIME
          ? candidate.deadline() <= at
          : candidate.tick() <= clock;
    }
  }

  /**
   * @param needsEarlierFacts the next version decides some open candidates by facts that may have
   *     come already. The old one has no use for those, so no clock must divide them.
   * @param listed the deadlines that only the facts can pair off
   * @param doubt why some row could still fall between the versions
   */
  record Found(
      PassedOver kept, boolean needsEarlierFacts, Bridge.Listed listed, Optional<String> doubt) {}

  private final Analysis old;
  private final Analysis next;
  private final TableChange tables;
  private final String output;
  private final Cut cut;
  private final SharedFacts facts;
  private final Set<Candidate> open = new LinkedHashSet<>();
  private final Set<Candidate> kept = new LinkedHashSet<>();
  private final Set<Candidate> unclear = new LinkedHashSet<>();

  /** Open ones that a rule on facts may take over, and past ones that may take over from one. */
  private final Set<Candidate> unlisted = new LinkedHashSet<>();

  private final Set<Candidate> newlyListed = new LinkedHashSet<>();
  private boolean endsTicks;
  private boolean readsBack;

  MovedDeadlines(
      Analysis old, Analysis next, TableChange tables, String output, Cut cut, SharedFacts facts) {
    this.facts = facts;
    this.old = old;
    this.next = next;
    this.tables = tables;
    this.output = output;
    this.cut = cut;
  }

  /** {@code windows} are the old version's. */
  Found find(List<TickWindow> windows) {
    if (old.needs().timeless(output)
        || !(KeptDeadlines.mayLackFacts(output, old) || KeptDeadlines.mayLackFacts(output, next))) {
      return new Found(
          PassedOver.ticksUpTo(cut.lastTick), false, Bridge.Listed.NONE, Optional.empty());
    }
    try {
      return compare(windows);
    } catch (Unproved unproved) {
      return new Found(
          PassedOver.ticksUpTo(cut.lastTick),
          false,
          Bridge.Listed.NONE,
          Optional.ofNullable(unproved.getMessage()));
    }
  }

  private Found compare(List<TickWindow> windows) {
    var before = new Candidates(old, tables.before(), cut.clock, 0);
    var after = new Candidates(next, tables.after(), cut.clock, 0);
    boolean needsEarlierFacts = compareTables(before, after);
    for (TickWindow window : windows) {
      if (!window.filters().isEmpty()
          || (cut.lastTick == Time.NEVER
              && after.areAllFromTables(output)
              && !before.areAllFromTables(output))) {
        compareTicks(window.period(), window.before() == Time.FOR_EVER ? 0 : window.before());
      }
    }
    compareOpenTicks(windows);
    long last = kept.stream().mapToLong(Candidate::deadline).max().orElse(Time.NEVER);
    PassedOver passed = PassedOver.of(cut.lastTick, listed(last), last).readingBack(readsBack);
    return new Found(
        endsTicks ? passed.endingTicks() : passed,
        needsEarlierFacts,
        leftToTheFacts(),
        unclearDeadlines().or(() -> alteredUntoldWaits(before, after)));
  }

  private Bridge.Listed leftToTheFacts() {
    List<Candidate> all = Stream.concat(unlisted.stream(), newlyListed.stream()).toList();
    return all.isEmpty()
        ? Bridge.Listed.NONE
        : new Bridge.Listed(
            !newlyListed.isEmpty(),
            unlisted.stream().mapToLong(Candidate::deadline).max().orElse(Time.NEVER),
            all.getFirst().name().keySet().stream()
                .filter(
                    column ->
                        all.stream()
                            .allMatch(
                                one ->
                                    one.name().get(column) instanceof Term value
                                        && one.subject().contains(value)))
                .sorted()
                .toList());
  }

  /**
   * The clock would leave an open deadline to the old version if its tick has passed. If the change
   * has not moved each of those into the past, they are divided as the deadlines of tables are.
   */
  private void compareOpenTicks(List<TickWindow> windows) {
    if (cut.lastTick != Time.NEVER || !cut.hasOpenTicks) {
      return;
    }
    long reach = windows.stream().mapToLong(this::longestWait).max().orElseThrow();
    var before = new Candidates(old, tables.before(), cut.clock, reach);
    var after = new Candidates(next, tables.after(), cut.clock, reach);
    Function<Candidates, Set<Long>> periods =
        version ->
            version.waysOf(output).stream()
                .filter(way -> way.basis() == Basis.TICKS)
                .map(Way::period)
                .collect(Collectors.toSet());
    // Other periods, or facts in the place of ticks, make other rows, so none of these is
    // cancelled.
    if (!periods.apply(before).containsAll(periods.apply(after))
        || after.waysOf(output).stream().anyMatch(way -> way.basis() == Basis.UNTOLD_WAITS)
        || (facts.mayGainFacts() && periods.apply(after).isEmpty())) {
      return;
    }
    OpenTurns turns = openTurns(windows, reach, !periods.apply(before).isEmpty());
    unclear.addAll(turns.unclear());
    if (!turns.movedIntoThePast().containsAll(turns.open())) {
      endsTicks = true;
      readsBack = turns.goOn();
      open.addAll(turns.open());
      kept.addAll(turns.movedIntoThePast());
    }
  }

  /** Where ticks are picked, a turn may have moved further than it waits. */
  private OpenTurns openTurns(List<TickWindow> windows, long wait, boolean recur) {
    Predicate<Way> isTold = way -> way.basis() == Basis.TABLES || way.basis() == Basis.TICKS;
    long further =
        windows.stream()
            .filter(one -> recur && !one.filters().isEmpty())
            .mapToLong(one -> widestReach(one.period(), 0))
            .max()
            .orElse(0);
    for (; ; further /= 16) {
      var before = new Candidates(old, tables.before(), cut.clock, wait + further);
      var after = new Candidates(next, tables.after(), cut.clock, wait + further);
      if (all(before, isTold).orElse(null) instanceof Set<Candidate> had
          && all(after, isTold).orElse(null) instanceof Set<Candidate> has) {
        return new OpenTurns(
            had,
            has,
            cut.at,
            cut.clock,
            others ->
                new DeadlinePairs(
                    had,
                    others,
                    one -> one.deadline() <= cut.at,
                    recur,
                    holidays(before, isTold),
                    holidays(after, isTold)));
      }
      if (further == 0) {
        throw tooMany();
      }
    }
  }

  private static long widestReach(long period, long length) {
    return Math.min(Math.max(WEEK_AND_A_DAY, length) / period, 1 << 12) * period;
  }

  /** Where the rules do not bound it, the tables' own deadlines show it. */
  private long longestWait(TickWindow window) {
    if (window.after() != Time.FOR_EVER) {
      return window.after();
    }
    long near = Math.min(WEEK_AND_A_DAY / window.period(), 1 << 8) * window.period();
    return all(
            new Candidates(old, tables.before(), cut.clock, near),
            way -> way.basis() == Basis.TICKS)
        .orElseThrow(this::tooMany)
        .stream()
        .mapToLong(one -> one.deadline() - one.tick())
        .reduce(0, Math::max);
  }

  /** It shows no value of a table, which the caller may not be allowed to read. */
  private Optional<String> unclearDeadlines() {
    unclear.removeIf(
        one ->
            kept.contains(one) || (one.tick() != Candidates.NO_TIME && one.tick() <= cut.lastTick));
    return Optional.of(unclear.size())
        .filter(count -> count > 0)
        .map(
            count ->
                ("the change takes open deadlines from `%s` (%d in all) and gives it like ones in the past, and"
                        + " nothing tells which were moved and which were cancelled. Make those two changes one"
                        + " after the other, or at another time")
                    .formatted(output, count));
  }

  /** A wait that cannot be listed must stay as it is, end altogether, or surely still be open. */
  private Optional<String> alteredUntoldWaits(Candidates before, Candidates after) {
    for (Way way : before.waysOf(output)) {
      if (way.basis() == Basis.UNTOLD_WAITS && way.period() == 0) {
        Set<Candidate> gone = onlyIn(before, way, after);
        for (Way other : gone.isEmpty() ? List.<Way>of() : after.waysOf(output)) {
          var shared = new HashSet<>(way.columns());
          shared.retainAll(other.columns());
          shared.removeAll(way.timed());
          Set<Map<Integer, Term>> names =
              DeadlinePairs.grouped(gone, one -> one.only(shared)).keySet();
          if (onlyIn(after, other, before).stream()
              .anyMatch(
                  one ->
                      (other.basis() == Basis.FACTS || cut.isPast(one))
                          && names.contains(one.only(shared)))) {
            return Optional.of(
                ("rows of `%s` rest on no fact, and the change alters a wait whose end the tables do not"
                        + " tell, so an open one could fall between the versions")
                    .formatted(output));
          }
        }
      }
    }
    return Optional.empty();
  }

  private Set<Candidate> onlyIn(Candidates version, Way way, Candidates other) {
    Set<Candidate> own = all(version, way::equals).orElseThrow(this::tooMany);
    own.removeAll(
        all(
                other,
                one ->
                    way.basis() == Basis.UNTOLD_WAITS
                        ? one.basis() == way.basis() && one.untold().equals(way.untold())
                        : one.text().equals(way.text()))
            .orElseThrow(this::tooMany));
    return own;
  }

  /** Keeps what has moved into the past, and notes what is unclear. It gives what is gone. */
  private Set<Candidate> pair(
      Set<Candidate> had, Set<Candidate> has, Candidates before, Candidates after, Basis basis) {
    Predicate<Way> chosen = way -> way.basis() == basis;
    var pairs =
        new DeadlinePairs(
            had,
            has,
            cut::isPast,
            basis == Basis.TICKS,
            holidays(before, chosen),
            holidays(after, chosen));
    kept.addAll(pairs.movedIntoThePast());
    unclear.addAll(pairs.unclear());
    return pairs.gone();
  }

  private Holidays holidays(Candidates version, Predicate<Way> chosen) {
    return new Holidays(version, version.waysOf(output).stream().filter(chosen).toList());
  }

  /** Says whether the next version needs the earlier facts. */
  private boolean compareTables(Candidates before, Candidates after) {
    Predicate<Way> isListed = way -> way.basis() == Basis.TABLES;
    Set<Candidate> had = all(before, isListed).orElseThrow(this::tooMany);
    had.stream().filter(one -> !cut.isPast(one)).forEach(open::add);
    if (cut.clock < cut.at && facts.mayLoseFacts()) {
      all(after, isListed).orElseThrow(this::tooMany).stream()
          .filter(
              one ->
                  Candidates.NO_TIME < one.deadline()
                      && one.deadline() <= cut.at
                      && !had.contains(one))
          .forEach(newlyListed::add);
    }
    if (open.isEmpty()) {
      return false;
    }
    Set<Candidate> gone =
        pair(had, all(after, isListed).orElseThrow(this::tooMany), before, after, Basis.TABLES);
    boolean needsEarlierFacts = false;
    for (Way way : after.waysOf(output)) {
      if (gone.isEmpty() || isListed.test(way)) {
        continue;
      }
      if (way.basis() == Basis.FACTS) {
        needsEarlierFacts |=
            facts.mayGainFacts()
                && handOver(gone, way, all(after, way::equals).orElseThrow(this::tooMany));
      } else if (way.basis() != Basis.TICKS) {
        needsEarlierFacts |= handOver(gone, way, onlyIn(after, way, before));
      } else if (cut.lastTick == Time.NEVER) {
        compareTicks(way.period(), 0);
      }
    }
    return needsEarlierFacts;
  }

  /**
   * A candidate that is gone may live on in a way whose deadlines are known only from below. The
   * next version decides it if it surely can, which this then says, and otherwise the old one does.
   */
  private boolean handOver(Set<Candidate> gone, Way way, Set<Candidate> added) {
    var byColumns = new HashMap<Set<Integer>, Map<Map<Integer, Term>, Long>>();
    boolean isHandedOver = false;
    for (Candidate candidate : gone) {
      var shared = new HashSet<>(way.columns());
      shared.retainAll((way.period() == 0 ? candidate.row() : candidate.name()).keySet());
      Map<Map<Integer, Term>, Long> earliest =
          byColumns.computeIfAbsent(
              shared,
              _ ->
                  added.stream()
                      .collect(
                          Collectors.toMap(
                              one -> one.only(shared), Candidate::deadline, Math::min)));
      if (earliest.get(candidate.only(shared)) instanceof Long deadline) {
        if (cut.oldHasFacts || deadline <= cut.at) {
          (way.basis() == Basis.FACTS ? unlisted : kept).add(candidate);
        } else {
          isHandedOver = true;
        }
      }
    }
    return isHandedOver;
  }

  /**
   * Looks as far around the change as the probes can. An edit may have put ticks in the place of a
   * timetable, or the reverse.
   */
  private void compareTicks(long period, long length) {
    for (long reach = widestReach(period, length); ; reach /= 16) {
      var before = new Candidates(old, tables.before(), cut.clock, reach);
      var after = new Candidates(next, tables.after(), cut.clock, reach);
      if (all(
                      before,
                      way ->
                          recursOrIsNotIn(after, way, period)
                              && (way.period() > 0 || cut.lastTick == Time.NEVER))
                  .orElse(null)
              instanceof Set<Candidate> had
          && all(after, way -> recursOrIsNotIn(before, way, period)).orElse(null)
              instanceof Set<Candidate> has) {
        had.stream().filter(one -> !cut.isPast(one)).forEach(open::add);
        Map<Object, List<Candidate>> following = series(has);
        series(had)
            .forEach(
                (key, own) -> {
                  List<Candidate> later = following.getOrDefault(key, List.of());
                  if (keepSkippedTime(own, later, length)) {
                    own.forEach(had::remove);
                    later.forEach(has::remove);
                  } else {
                    // A turn whose tick stays is on the same side of the clock in both versions.
                    Map<Long, List<Candidate>> byTick = DeadlinePairs.grouped(own, Candidate::tick);
                    for (Candidate one : later) {
                      if (one.tick() != Candidates.NO_TIME
                          && byTick.get(one.tick()) instanceof List<Candidate> same) {
                        has.remove(one);
                        has.addAll(same);
                      }
                    }
                  }
                });
        var _ = pair(had, has, before, after, Basis.TICKS);
        return;
      }
      if (reach < period) {
        throw tooMany();
      }
    }
  }

  private boolean recursOrIsNotIn(Candidates other, Way way, long period) {
    return way.basis() == Basis.TICKS
        ? way.period() == period
        : way.basis() == Basis.TABLES
            && other.waysOf(output).stream().noneMatch(one -> one.basis() == Basis.TABLES);
  }

  private static Map<Object, List<Candidate>> series(Set<Candidate> candidates) {
    return DeadlinePairs.grouped(candidates, Candidate::series);
  }

  /**
   * If a report's windows leave no time out, and the next version has them at other times, its
   * first may begin after the old version's last has ended. One more turn is then kept.
   */
  private boolean keepSkippedTime(List<Candidate> had, List<Candidate> has, long length) {
    long last =
        had.stream()
            .filter(cut::isPast)
            .mapToLong(Candidate::tick)
            .max()
            .orElse(Candidates.NO_TIME);
    long turn = firstTickAfter(cut.clock, had);
    long first = firstTickAfter(cut.clock, has);
    boolean skips =
        turn - length <= last + 1
            && (turn <= cut.lastTick
                || (first != Time.FOR_EVER
                    && first - length > last + 1
                    && firstTickAfter(last, has) <= cut.clock
                    && had.stream().noneMatch(one -> one.tick() == first)));
    had.stream().filter(one -> skips && one.tick() == turn).forEach(kept::add);
    return skips;
  }

  private static long firstTickAfter(long time, List<Candidate> series) {
    return series.stream()
        .mapToLong(Candidate::tick)
        .filter(tick -> tick > time)
        .min()
        .orElse(Time.FOR_EVER);
  }

  /** In the order of their deadlines, without those that never come. Empty if they are too many. */
  private Optional<Set<Candidate>> all(Candidates version, Predicate<Way> chosen) {
    var all = new ArrayList<Candidate>();
    for (Way way : version.waysOf(output).stream().filter(chosen).toList()) {
      if (!(version.of(way).orElse(null) instanceof List<Candidate> some)) {
        return Optional.empty();
      }
      all.addAll(some);
    }
    all.removeIf(one -> one.deadline() > LookBack.LAST_CLOCK);
    all.sort(ORDER);
    return Optional.of(new LinkedHashSet<>(all));
  }

  /**
   * A run of deadlines at which all is kept takes one entry. Where they are mixed, the list names
   * the rows that are kept, or else those that are not.
   */
  private DeadlineList listed(long last) {
    var byDeadline = new TreeMap<Long, List<Candidate>>();
    open.stream()
        .filter(one -> one.deadline() <= last)
        .forEach(
            one -> byDeadline.computeIfAbsent(one.deadline(), _ -> new ArrayList<>()).add(one));
    if (kept.size() <= MAX_ENTRIES / 10) {
      return new DeadlineList(kept.stream().map(MovedDeadlines::entry).distinct().toList(), false);
    }
    return Stream.of(
            new DeadlineList(entries(byDeadline, kept::contains), false),
            new DeadlineList(entries(byDeadline, one -> !kept.contains(one)), true))
        .min(Comparator.comparingInt(list -> list.entries().size()))
        .filter(list -> list.entries().size() <= MAX_ENTRIES)
        .orElseThrow(
            () ->
                new Unproved(
                    ("the change moves %d open deadlines of `%s` into the past, from among others"
                            + " that stay, and one change may so move %d")
                        .formatted(kept.size(), output, MAX_ENTRIES)));
  }

  private static List<DeadlineList.Entry> entries(
      SortedMap<Long, List<Candidate>> byDeadline, Predicate<Candidate> isPicked) {
    var entries = new ArrayList<DeadlineList.Entry>();
    boolean isInRun = false;
    for (var due : byDeadline.entrySet()) {
      boolean isWhole = due.getValue().stream().allMatch(isPicked);
      if (isWhole) {
        long first = isInRun ? entries.removeLast().first() : due.getKey();
        entries.add(new DeadlineList.Entry(Collections.emptySortedMap(), first, due.getKey()));
      } else {
        due.getValue().stream().filter(isPicked).map(MovedDeadlines::entry).forEach(entries::add);
      }
      isInRun = isWhole;
    }
    return List.copyOf(entries);
  }

  private static DeadlineList.Entry entry(Candidate one) {
    return new DeadlineList.Entry(new TreeMap<>(one.row()), one.deadline(), one.deadline());
  }

  private Unproved tooMany() {
    return new Unproved("the tables give `%s` too many deadlines to compare".formatted(output));
  }
}
