package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.Answer.Row;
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
import java.util.function.Function;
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
 * that a fleet would refuse is counted, and left out.
 */
class ChangesAgainstEachAloneTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol)
      .static promise(parcel: symbol, ordered: time, by: time, service: symbol)
      .static cut_off(depot: symbol, day: time, hour: number)
      .static shift(depot: symbol, hour: number)
      .static holiday(depot: symbol, day: time)
      """;
  private static final int HORIZON = 260;
  private static final int PARCELS = 16;
  private static final String UNMET = "!{ scan{parcel: p, status: \"done\", at: u}, u <= %s }.";

  /** Rules that may replace each other. G and H are random waits, and S is a status. */
  private static final List<String> LISTED =
      List.of(
          "o(p, 0) :- promise(p, _, x, _), " + UNMET.formatted("x + $G"),
          "o(p, 0) :- promise(p, s, x, _), " + UNMET.formatted("x + $G, s <= u"),
          "o(p, 0) :- promise(p, _, x, \"slow\"), "
              + UNMET.formatted("x + $G")
              + " o(p, 0) :- promise(p, _, x, \"fast\"), "
              + UNMET.formatted("x + $H"),
          "o(p, 0) :- promise(p, _, x, _), tick(4, w), w = bucket(x + 3, 4), "
              + UNMET.formatted("w"),
          "o(p, 0) :- promise(p, _, x, _), tick(5, w), x <= w, w < x + 5, " + UNMET.formatted("w"),
          "o(p, 0) :- promise(p, _, x, _), tick(1, x), " + UNMET.formatted("x"),
          "on(p, x) :- promise(p, _, x, _), "
              + UNMET.formatted("x")
              + " o(p, 0) :- on(p, x), "
              + UNMET.formatted("x + $G"));

  private static final List<String> PICKED_UP =
      List.of(
          "o(p, 0) :- promise(p, _, x, _), scan{parcel: p, status: \"new\", at: t}, t <= x, "
              + UNMET.formatted("x + $G"),
          "o(p, 0) :- scan{parcel: p, status: \"new\", at: t}, " + UNMET.formatted("t + 30 + $G"));

  /**
   * @param subject what a row is about, whatever else it shows
   * @param isListed whether its rows rest on no fact
   */
  private record Family(
      String name, Function<List<Object>, Object> subject, boolean isListed, List<String> texts) {}

  private static final String QUIET = "!{ scan{depot: d, at: u}, %s < u, u <= %s }.";
  private static final String COUNT =
      "on(p, w) :- scan{parcel: p, depot: d, status: $S, at: t}, shift(d, h), h < 9, w = %s."
          + " o(to_string(n), w) :- on(_, w), n = count : { on(_, w) }.";
  private static final Function<List<Object>, Object> DAY =
      row -> List.of(row.getFirst(), (Long) row.getLast() / 12);

  private static final Function<List<Object>, Object> DEPOTS_WINDOW =
      row -> List.of(row.getFirst().toString().substring(0, 2), row.getLast());
  private static final String BY_DEPOT =
      "o(cat(d, to_string(n)), w) :- scan{depot: d, status: $S, at: t}, %s,"
          + " n = count : { scan{depot: d, status: $S, at: u}, w <= u, u < w + %s }. ";

  private static final List<Family> FAMILIES =
      List.of(
          new Family("listed parcels", List::getFirst, true, LISTED),
          new Family(
              "listed or picked up",
              List::getFirst,
              false,
              Stream.of(LISTED, PICKED_UP, PICKED_UP).flatMap(List::stream).toList()),
          new Family(
              "shown deadlines",
              List::getFirst,
              true,
              List.of(
                  "o(p, x) :- promise(p, _, x, _), " + UNMET.formatted("x + $G"),
                  "o(p, x) :- promise(p, _, x, _), " + UNMET.formatted("50 + $G"))),
          new Family(
              "timetables by day",
              DAY,
              true,
              List.of(
                  "o(d, w) :- cut_off(d, w, h), "
                      + QUIET.formatted("w + h - 2", "w + h + $G / 8"))),
          new Family(
              "timetables by deadline",
              DAY,
              true,
              List.of(
                  "o(d, x) :- cut_off(d, w, h), x = w + h / 3, " + QUIET.formatted("x - 2", "x"),
                  "o(d, x) :- cut_off(d, w, h), x = w + h / 9, !holiday(d, w), "
                      + QUIET.formatted("x - 2", "x"))),
          new Family(
              "daily ticks",
              DAY,
              true,
              List.of(
                  "o(d, bucket(w, 12)) :- shift(d, h), tick(1, w), w % 12 = h, w < 200, "
                      + QUIET.formatted("w - 2", "w"))),
          new Family(
              "timetables or ticks",
              DAY,
              true,
              List.of(
                  "o(d, bucket(w, 12)) :- shift(d, h), tick(1, w), w % 12 = $G / 3, w < 200, "
                      + QUIET.formatted("w - 2", "w"),
                  "o(d, w) :- cut_off(d, w, h), " + QUIET.formatted("w + h - 2", "w + h"))),
          new Family(
              "shown ticks",
              DAY,
              true,
              List.of(
                  "o(d, w) :- shift(d, h), tick(1, w), w % 12 = h / 2, w < 200, "
                      + QUIET.formatted("w - 2", "w"))),
          new Family(
              "ticks and holidays",
              row -> row,
              true,
              List.of(
                  "o(d, w) :- shift(d, _), tick(2, w), w < 200, " + QUIET.formatted("w - 6", "w"),
                  "o(d, w) :- shift(d, _), tick(2, w), w < 200, !holiday(d, bucket(w, 12)), "
                      + QUIET.formatted("w - 6", "w"))),
          new Family(
              "waits from facts",
              List::getFirst,
              false,
              List.of(
                  "o(p, t) :- scan{parcel: p, depot: d, status: \"new\", at: t}, shift(d, h), "
                      + UNMET.formatted("t + h + $G"),
                  "o(p, x) :- scan{parcel: p, status: \"new\", at: t}, x = bucket(t, 12) + 12 + $G, "
                      + UNMET.formatted("x"))),
          new Family(
              "days",
              List::getLast,
              false,
              Stream.of("t - t % 12", "bucket(t, 12)", "t / 12 * 12")
                  .map(COUNT::formatted)
                  .toList()),
          new Family(
              "sliding windows",
              List::getLast,
              false,
              List.of(
                  COUNT.formatted("hop(t, 12ms, 4ms)"),
                  "o(to_string(n), w) :- scan{status: $S, at: t}, w = hop(t, 12ms, 4ms), n = count : { scan{status: $S, at: u}, w <= u, u < w + 12 }.",
                  "o(\"any\", w) :- scan{status: $S, at: t}, w = hop(t, 12ms, 4ms), !{ scan{status: \"lost\", at: u}, w <= u, u < w + 12 + $G }.")),
          new Family(
              "local days",
              DEPOTS_WINDOW,
              false,
              List.of(
                  "zone(\"d0\", 0). zone(\"d1\", 5). o(cat(d, to_string(n)), w) :- scan{depot: d, status: $S, at: t}, zone(d, z),"
                      + " w = bucket(t + z, 12) - z, n = count : { scan{depot: d, status: $S, at: u}, w <= u, u < w + 12 }.")),
          new Family(
              "a rule for each zone",
              DEPOTS_WINDOW,
              false,
              List.of(
                  BY_DEPOT.formatted("d = \"d0\", w = bucket(t, 12)", "12")
                      + BY_DEPOT.formatted("d = \"d1\", w = bucket(t + 5, 12) - 5", "12"))),
          new Family(
              "widths by a remainder",
              DEPOTS_WINDOW,
              false,
              List.of(
                  "zone(\"d0\", 7). zone(\"d1\", 12). "
                      + BY_DEPOT.formatted("zone(d, z), w = t - t % z", "z"))),
          new Family(
              "widths by a quotient",
              DEPOTS_WINDOW,
              false,
              List.of(
                  "zone(\"d0\", 7). zone(\"d1\", 12). "
                      + BY_DEPOT.formatted("z = max k : { zone(d, k) }, w = t / z * z", "z"))),
          new Family(
              "windows of ticks",
              List::getLast,
              false,
              List.of(
                  "o(to_string(n), w) :- tick(4, w), scan{status: $S, at: t}, w - 12 < t, t <= w, n = count : { scan{status: $S, at: u}, w - 12 < u, u <= w }.")));

  /** Only here can a change be read in two ways. */
  private static final Set<String> MAY_BE_UNCLEAR =
      Set.of("timetables or ticks", "timetables by day", "timetables by deadline", "shown ticks");

  private final Collection<String> failures = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> refusals = new ConcurrentSkipListMap<>();
  private final AtomicInteger changes = new AtomicInteger();
  private final AtomicInteger calledOff = new AtomicInteger();

  @Test
  void aChainGivesWhatAllItsVersionsGiveAndNothingElse() {
    try (var pool = new ForkJoinPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(() -> Campaign.seeds(520).parallel().forEach(this::check)).join();
    }
    System.out.printf(
        "%s changes, %s deadlines called off, refused: %s%n", changes, calledOff, refusals);
    assertThat(failures.stream().sorted(Comparator.comparingInt(String::length)).limit(6))
        .as("%d failures", failures.size())
        .isEmpty();
    assertThat(calledOff).hasPositiveValue();
  }

  /**
   * An edge that followed a clock repeated alerts, and a timetable left one tick to the old rules.
   */
  @Test
  void soDoTheChainsThatALongerRunFound() {
    LongStream.of(1400, 1403, 3290, 3324).forEach(this::check);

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
    check(seed, FAMILIES.get((int) (seed % FAMILIES.size())));
  }

  private void check(long seed, Family family) {
    var random = new SplittableRandom(seed);
    String schema = random.nextBoolean() ? SCHEMA : SCHEMA.replaceFirst("symbol", "symbol blinded");
    List<Event> history = history(random);
    var first =
        new Case(
            schema, tables(random), List.of("d0", "d1"), text(family.texts, random), 0, history);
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
                    kind < 6 ? text(family.texts, random) : last.program() + " // edited");
        changes.incrementAndGet();
        times.add(at);
        List<String> doubts = chain.change(next, at, true);
        if (!doubts.isEmpty()) {
          assertThat(kind < 6 && MAY_BE_UNCLEAR.contains(family.name))
              .as("refused: %s", doubts)
              .isTrue();
          refusals.merge(
              family.name + ": " + doubts.getFirst().replaceAll(" [(].*", ""), 1, Integer::sum);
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
      for (int place = 1; family.isListed && place < times.size(); place++) {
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
                  family.name,
                  times.subList(1, times.size()),
                  failure,
                  chain.cases().stream().map(Case::program).collect(Collectors.joining("\n"))));
    }
  }

  private static void judge(Family family, List<Case> versions, List<Long> times, Set<Row> given) {
    List<Set<Row>> alone = versions.stream().map(one -> Row.all(one.model())).toList();
    assertThat(given)
        .filteredOn(row -> alone.stream().noneMatch(rows -> rows.contains(row)))
        .as("false")
        .isEmpty();
    var owed = new HashSet<>(subjects(family, alone.getFirst()));
    alone.forEach(rows -> owed.retainAll(subjects(family, rows)));
    subjects(family, given).forEach(owed::remove);
    owed.removeIf(parcel -> isPickedUpOnceThatNoLongerCounts(parcel, versions, times));
    assertThat(owed).as("lost").isEmpty();
    if (!family.isListed) {
      assertThat(subjects(family, given)).as("answered twice").doesNotHaveDuplicates();
    }
  }

  /**
   * Then one version gives the row for a fact of the other's time, and the other for a deadline.
   */
  private static boolean isPickedUpOnceThatNoLongerCounts(
      Object parcel, List<Case> versions, List<Long> times) {
    return IntStream.range(1, versions.size())
        .filter(
            place ->
                versions.get(place - 1).program().contains("\"new\"")
                    && !versions.get(place).program().contains("\"new\""))
        .anyMatch(
            place ->
                versions.getFirst().facts().stream()
                    .map(Fact::values)
                    .anyMatch(
                        scan ->
                            scan.getFirst().equals(parcel)
                                && scan.get(3).equals("new")
                                && (Long) scan.get(2) > times.get(place)));
  }

  private static List<Object> subjects(Family family, Set<Row> rows) {
    return rows.stream().map(Row::values).map(family.subject).toList();
  }

  private void judgeCalledOff(Family family, Case old, Case next, long at, Set<Row> givenByOld) {
    Map<Object, Long> later = deadlines(family, next);
    deadlines(family, old)
        .forEach(
            (subject, deadline) -> {
              long now = later.getOrDefault(subject, Event.FOR_EVER);
              if (at < deadline && deadline < now) {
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
                  deadlines.merge(family.subject.apply(row), way.finalTime().latest(), Math::min));
    }
    return deadlines;
  }

  private static String text(List<String> family, SplittableRandom random) {
    return ".decl on, zone, o(p: symbol, t: time) .output o "
        + family
            .get(random.nextInt(family.size()))
            .replace("$G", "" + random.nextInt(25))
            .replace("$H", "" + random.nextInt(25))
            .replace("$S", random.nextBoolean() ? "\"new\"" : "\"done\"")
        + (random.nextInt(5) == 0 ? "\n.late scan %dms".formatted(random.nextInt(1, 12)) : "");
  }

  /** Most rows stay from one table to the next. */
  private static Map<String, List<List<Object>>> tables(SplittableRandom random) {
    var promises = new ArrayList<List<Object>>();
    for (int i = 0; i < PARCELS; i++) {
      if (random.nextInt(8) > 0) {
        long by = random.nextInt(4) == 0 ? random.nextLong(30, 120) : 35L + 4L * i;
        promises.add(List.of("p" + i, (long) i, by, random.nextInt(4) == 0 ? "fast" : "slow"));
      }
    }
    var cutOffs = new ArrayList<List<Object>>();
    var shifts = new ArrayList<List<Object>>();
    var holidays = new ArrayList<List<Object>>();
    for (String depot : List.of("d0", "d1")) {
      long hour = random.nextLong(12);
      LongStream.range(random.nextInt(3), random.nextInt(8, 12))
          .forEach(day -> cutOffs.add(List.of(depot, 12 * day, hour)));
      shifts.add(List.of(depot, hour));
      holidays.add(List.of(depot, 12 * random.nextLong(3, 9)));
    }
    return Map.of("promise", promises, "cut_off", cutOffs, "shift", shifts, "holiday", holidays);
  }

  /** Each parcel is picked up, and half are delivered. Some scans are late. */
  private static List<Event> history(SplittableRandom random) {
    var history = new ArrayList<Event>();
    for (int i = 0; i < PARCELS; i++) {
      long at = random.nextLong(20 + 4L * i);
      history.add(scan("p" + i, at, "new", random));
      if (random.nextBoolean()) {
        history.add(scan("p" + i, at + random.nextLong(1, 90), "done", random));
      }
    }
    for (String depot : List.of("d0", "d1")) {
      history.add(new Event.Close("scan", depot, HORIZON));
      history.add(new Event.Close("scan_late", depot, HORIZON));
    }
    return history;
  }

  private static Fact scan(String parcel, long at, String status, SplittableRandom random) {
    String depot = "d" + random.nextInt(2);
    long recorded = at + random.nextLong(8);
    return random.nextInt(5) == 0
        ? new Fact("scan_late", depot, recorded, List.of(parcel, depot, at, status, recorded))
        : new Fact("scan", depot, at, List.of(parcel, depot, at, status));
  }
}
