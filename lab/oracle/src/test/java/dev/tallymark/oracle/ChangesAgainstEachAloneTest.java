package dev.tallymark.oracle;

import static dev.tallymark.oracle.ChangeFamilies.HORIZON;
import static dev.tallymark.oracle.ChangeFamilies.SCHEMA;
import static dev.tallymark.oracle.ChangeFamilies.UNMET;
import static dev.tallymark.oracle.ChangeFamilies.tables;
import static dev.tallymark.oracle.ChangeFamilies.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.ChangeFamilies.Family;
import dev.tallymark.oracle.naive.Derivations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Random chains of edits and tables, judged by what the naive evaluator gives for each text and its
 * tables alone. No clock, tick or deadline of a division is taken from the analyzer.
 *
 * <p>Each row here stands for one fact, window or deadline. The chain must give every row that all
 * its versions give, and none that none gives. So an edited comment changes no row. Nor may a
 * deadline give a row once a table has cancelled it or put it off, nor a window get two. A change
 * that a fleet would refuse is counted, and left out. So is a row that shows no window, and that
 * neither version had open at a change of its scan, which is a known bug.
 */
class ChangesAgainstEachAloneTest {
  /** Only here can a change be read in two ways. */
  private static final Set<String> MAY_BE_UNCLEAR =
      Set.of(
          "timetables or ticks",
          "timetables by day",
          "timetables by deadline",
          "shown ticks",
          "daily deadlines",
          "daily turns",
          "windows from a table");

  /** Only here can a row that shows no window come to rest on another scan. */
  private static final Set<String> MAY_NEVER_BE_OPEN =
      Set.of(
          "listed or picked up", "a list and a default", "alerts from any scan", "swapped alerts");

  private final Collection<String> failures = new ConcurrentLinkedQueue<>();
  private final Collection<String> neverOpen = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> refusals = new ConcurrentSkipListMap<>();
  private final AtomicInteger changes = new AtomicInteger();
  private final AtomicInteger calledOff = new AtomicInteger();

  @Test
  void aChainGivesWhatAllItsVersionsGiveAndNothingElse() {
    checkAll(520, ChangeFamilies.WRITTEN);
  }

  @Test
  void soDoesAChainOfComposedRules() {
    checkAll(480, ChangeFamilies.COMPOSED);
  }

  @Test
  void andOneThatSwapsTheScansThatCount() {
    checkAll(150, SwapFamilies.ALL);
  }

  @Test
  void andOneWhoseChangesFallBetweenTicksAndTheirDeadlines() {
    checkAll(24, TurnFamilies.ALL);
  }

  private void checkAll(int chains, List<Family> families) {
    try (var pool = new ForkJoinPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(() -> Campaign.seeds(chains).parallel().forEach(seed -> check(seed, families)))
          .join();
    }
    System.out.printf(
        "%s changes, %s deadlines called off, %d rows never open, refused: %s%n",
        changes, calledOff, neverOpen.size(), refusals);
    failures.stream().limit(50).forEach(System.out::println);
    assertThat(failures.stream().sorted(Comparator.comparingInt(String::length)).limit(6))
        .as("%d failures", failures.size())
        .isEmpty();
    assertThat(calledOff.get() > 0).isEqualTo(families.stream().anyMatch(Family::isListed));
  }

  /**
   * An edge that followed a clock repeated alerts, and a timetable left one tick to the old rules.
   */
  @Test
  void soDoTheChainsThatALongerRunFound() {
    LongStream.of(1400, 1403, 3290, 3324).forEach(this::check);

    assertThat(failures).isEmpty();
  }

  /** {@link OpenDeadlinesTest} has a small case for each of their causes. */
  @Test
  void andThoseThatTenThousandChangesFound() {
    LongStream.of(740, 860, 1316, 1388).forEach(seed -> check(seed, ChangeFamilies.COMPOSED));
    check(1105);
    LongStream.of(741, 858, 1368).forEach(seed -> check(seed, SwapFamilies.ALL));

    assertThat(failures).isEmpty();
  }

  @Test
  void aDeadlineDoesNotPassForAWindow() {
    String rule =
        "o(p, x) :- scan{parcel: p, depot: d, status: \"new\", at: t}, %s, "
            + UNMET.formatted("x")
            + " ";
    String slow = rule.formatted("d = \"d0\", x = bucket(t, 4) + 36");
    String fast = rule.formatted("d != \"d0\", x = bucket(t, 4) + 8");
    for (List<String> texts :
        List.of(
            List.of(rule.formatted("shift(d, h), x = bucket(t, 4) + 4 + h * 4")),
            List.of(
                rule.formatted("x = bucket(t, 4) + 36"),
                slow + fast,
                (slow + fast).replace("d0", "d1")))) {
      var family = new Family("rounded deadlines", List::getFirst, false, texts);
      LongStream.range(0, 15).forEach(seed -> check(seed, family));
    }

    assertThat(failures).isEmpty();
  }

  private void check(long seed) {
    check(seed, ChangeFamilies.WRITTEN);
  }

  private void check(long seed, List<Family> families) {
    check(seed, families.get((int) (seed % families.size())));
  }

  private void check(long seed, Family family) {
    var random = new SplittableRandom(seed);
    String schema = random.nextBoolean() ? SCHEMA : SCHEMA.replaceFirst("symbol", "symbol blinded");
    List<Event> history = ChangeFamilies.history(family, random);
    var choices = new ChangeFamilies.Choices(random);
    var first =
        new Case(
            schema, tables(random), List.of("d0", "d1"), text(family, choices, random), 0, history);
    var chain = new VersionChain(first, new Layout.Fleet(random.nextInt(1, 3)));
    var times = new ArrayList<>(List.of(Event.NEVER));
    try {
      for (long at : random.longs(random.nextInt(1, 4), 40, 90).distinct().sorted().toArray()) {
        int kind = random.nextInt(7);
        Case last = chain.cases().getLast();
        Case next =
            kind < 3
                ? new Case(schema, tables(random), last.depots(), last.program(), 0, history)
                : last.withProgram(
                    kind < 6 ? text(family, choices, random) : last.program() + " // edited");
        changes.incrementAndGet();
        times.add(at);
        List<String> doubts = chain.change(next, at, true);
        if (!doubts.isEmpty()) {
          assertThat(kind < 6 && mayBeRefused(family, last, next))
              .as("refused: %s", doubts)
              .isTrue();
          refusals.merge(
              family.name() + ": " + doubts.getFirst().replaceAll(" [(].*", ""), 1, Integer::sum);
          chain.undo();
          times.removeLast();
        }
      }
      var given = new ArrayList<Set<Row>>();
      for (int place = 0; place < times.size(); place++) {
        given.add(chain.run(place, times.get(place), chain.lastStampOf(place), random));
      }
      judge(
          family,
          chain.cases(),
          times,
          given.stream().flatMap(Set::stream).collect(Collectors.toSet()));
      for (int place = 1; place < times.size(); place++) {
        judgeCalledOff(
            family,
            chain.cases().get(place - 1),
            chain.cases().get(place),
            times.get(place),
            given.get(place - 1));
      }
    } catch (AssertionError | RuntimeException failure) {
      failures.add(
          "seed %d, %s, at %s: %s%n%s%n"
              .formatted(
                  seed,
                  family.name(),
                  times.subList(1, times.size()),
                  failure,
                  chain.cases().stream().map(Case::program).collect(Collectors.joining("\n"))));
    }
  }

  private static boolean mayBeRefused(Family family, Case old, Case next) {
    boolean altersTheTotal = !total(old).equals(total(next));
    boolean altersTheLateness = !lateness(old).equals(lateness(next));
    return switch (family.name()) {
      case "counts by a field", "swapped measures" -> altersTheTotal || altersTheLateness;
      default -> MAY_BE_UNCLEAR.contains(family.name());
    };
  }

  private static String total(Case version) {
    return version.program().replaceAll("(?s).* n = | }[.].*", "");
  }

  private static String lateness(Case version) {
    return version.program().contains(".late")
        ? version.program().replaceAll("(?s).*[.]late|ms.*", "")
        : "";
  }

  private void judge(Family family, List<Case> versions, List<Long> times, Set<Row> given) {
    List<Set<Row>> alone = versions.stream().map(one -> Row.all(one.model())).toList();
    assertThat(given)
        .filteredOn(row -> alone.stream().noneMatch(rows -> rows.contains(row)))
        .as("false")
        .isEmpty();
    var owed = new HashSet<>(subjects(family, alone.getFirst()));
    alone.forEach(rows -> owed.retainAll(subjects(family, rows)));
    subjects(family, given).forEach(owed::remove);
    for (Object subject : List.copyOf(owed)) {
      if (MAY_NEVER_BE_OPEN.contains(family.name())
          && isOverForOneBeforeItBeginsForTheOther(family, subject, versions, times)) {
        owed.remove(subject);
        neverOpen.add(subject + " of " + family.name());
      }
    }
    assertThat(owed).as("lost").isEmpty();
    if (!family.isListed()) {
      var single = new HashSet<>(given);
      single.removeAll(rowsOfTheirOwn(family, versions, times));
      assertThat(subjects(family, single)).as("answered twice").doesNotHaveDuplicates();
    }
  }

  /**
   * Those that may come beside another for their parcel: a listed deadline's, and an old version's
   * for a join that spans its end.
   */
  private static Set<Row> rowsOfTheirOwn(Family family, List<Case> versions, List<Long> times) {
    var rows = new HashSet<Row>();
    for (int place = 0; place < versions.size(); place++) {
      long end = place + 1 < times.size() ? times.get(place + 1) : Event.FOR_EVER;
      Predicate<Derivation> isApart;
      switch (family.name()) {
        case "a list and a default" -> isApart = way -> !way.mayHaveAFact();
        case "minima" ->
            isApart = way -> way.place() == Derivation.Place.INSIDE && end < way.lastFact();
        default -> {
          return rows;
        }
      }
      Case version = versions.get(place);
      Derivations all = version.oracle().derivations(version.facts(), HORIZON);
      all.rows("o").stream()
          .filter(
              row ->
                  all.of("o", row, new Stretch(Event.NEVER, end, Event.NEVER)).stream()
                      .anyMatch(isApart))
          .forEach(row -> rows.add(new Row("o", row)));
    }
    return rows;
  }

  /** At some change it was final for a later version, and the old one still lacked a fact. */
  private static boolean isOverForOneBeforeItBeginsForTheOther(
      Family family, Object subject, List<Case> versions, List<Long> times) {
    return IntStream.range(1, versions.size())
        .anyMatch(
            place ->
                ways(family, subject, versions.get(place - 1))
                        .allMatch(way -> way.hasAnEvent() && way.lastFact() > times.get(place))
                    && versions.stream()
                        .skip(place)
                        .anyMatch(
                            later ->
                                ways(family, subject, later)
                                    .allMatch(
                                        way -> way.finalTime().latest() <= times.get(place))));
  }

  private static Stream<Derivation> ways(Family family, Object subject, Case version) {
    return ways(family, subject, version.oracle().derivations(version.facts(), HORIZON));
  }

  private static Stream<Derivation> ways(Family family, Object subject, Derivations all) {
    return all.rows("o").stream()
        .filter(row -> family.subject().apply(row).equals(subject))
        .flatMap(row -> all.of("o", row, Stretch.ALL).stream());
  }

  private static List<Object> subjects(Family family, Set<Row> rows) {
    return rows.stream().map(Row::values).map(family.subject()).toList();
  }

  private void judgeCalledOff(Family family, Case old, Case next, long at, Set<Row> givenByOld) {
    Map<Object, Long> later = deadlines(family, next);
    Derivations before =
        old.oracle().derivations(family.isListed() ? List.of() : old.facts(), HORIZON);
    Derivations after =
        family.isListed() ? before : next.oracle().derivations(next.facts(), HORIZON);
    deadlines(family, old)
        .forEach(
            (subject, deadline) -> {
              long now = later.getOrDefault(subject, Event.FOR_EVER);

              if (at < deadline
                  && deadline < now
                  && (family.isListed()
                      || Stream.of(before, after)
                          .flatMap(all -> ways(family, subject, all))
                          .noneMatch(Derivation::mayHaveAFact))) {
                assertThat(subjects(family, givenByOld).contains(subject))
                    .as("%s was called off at %d", subject, at)
                    .isFalse();
                calledOff.incrementAndGet();
              }
            });
  }

  /** With no scan at all, every deadline has a row. A lateness only puts off its verdict. */
  private static Map<Object, Long> deadlines(Family family, Case version) {
    Derivations all =
        version
            .withProgram(version.program().replaceAll("[.]late .*", ""))
            .oracle()
            .derivations(List.of(), HORIZON);
    var deadlines = new HashMap<Object, Long>();
    for (List<Object> row : all.rows("o")) {
      all.of("o", row, Stretch.ALL)
          .forEach(
              way ->
                  deadlines.merge(
                      family.subject().apply(row), way.finalTime().latest(), Math::min));
    }
    return deadlines;
  }
}
