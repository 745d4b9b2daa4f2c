package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.naive.Derivations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random chains of versions whose rows have no fact. What they must give is worked out here from
 * the windows and the tables, so nothing that the analyzer says of a change is taken on trust.
 */
class PassedOverTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .static expected(parcel: symbol, due: time, class: symbol)
      .static grace(class: symbol, wait: number)
      """;
  private static final int HORIZON = 160;

  private record Deadline(Object parcel, long time) {}

  /** P is the period, and R a random offset. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "tick($P, w), n = count : { scan{at: u}, a < u, u <= b }",
        "slot(w, n)",
        "tick(1, w), (w + $R) % 12 < 1, n = count : { scan{at: u}, w - 12 < u, u <= w }",
        "tick(1, w), grace(\"shift\", s), w % 12 = s, n = count : { scan{at: u}, w - 12 < u, u <= w }",
        "tick($P, w), n = count : { scan{at: u}, a + 1 <= u, u < b + 1 }",
        "tick(1, w), w % $P = 0, n = count : { scan{at: u}, a < u, u <= b }",
        "tick($P, w), n = count : { last(_, u), a < u, u <= b }"
      })
  void reportsThatLookBackSkipNoTime(String body) {
    for (long seed = 0; seed < 25; seed++) {
      var random = new SplittableRandom(seed);
      List<Event> scans = scans(random);
      var chain = new VersionChain(report(body, scans, random), new Layout.Fleet(1));
      for (long at : changeTimes(random)) {
        assertThat(chain.change(report(body, scans, random), at, true)).isEmpty();
      }
      var reported = new HashSet<Long>();
      for (int place = 0; place < chain.cases().size(); place++) {
        for (Row row : given(chain, place, random)) {
          LongStream.rangeClosed((Long) row.values().get(0) + 1, (Long) row.values().get(1))
              .forEach(reported::add);
        }
      }
      assertThat(LongStream.range(20, 110).filter(time -> !reported.contains(time)))
          .as(
              "skipped by seed %d: %s%n%s",
              seed, chain.changes(), chain.cases().stream().map(Case::program).toList())
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "o(p, x) :- expected(p, x, _), !{ scan{parcel: p, at: u}, u <= x }.",
        "o(p, x) :- expected(p, x, c), grace(c, g), !{ scan{parcel: p, at: u}, x - 9 < u, u <= x + g }.",
        "on(p, x + g) :- expected(p, x, c), grace(c, g). o(p, y) :- on(p, y), !{ scan{parcel: p, at: u}, u <= y }.",
        "o(p, x + n) :- expected(p, x, _), n = count : { scan{parcel: p, at: u}, u <= x }.",
        "on(p, x) :- expected(p, x, _), !{ scan{parcel: p, at: u}, u <= x }."
            + " o(p, x) :- on(p, x), !{ scan{parcel: p, at: u}, x < u, u <= x + 5 }."
      })
  void theOldTableKeepsJustTheDeadlinesThatTheNextMovesIntoThePast(String rules) {
    String text = ".decl on(p: symbol, t: time) .decl o(p: symbol, t: time) .output o " + rules;
    int kept = 0;
    for (long seed = 0; seed < 25; seed++) {
      kept += checkTables(text, seed, false);
    }
    assertThat(kept).isPositive();
  }

  /** A chain goes on without a change that is refused. It is then tried again with that change. */
  private static int checkTables(String text, long seed, boolean acceptsLosses) {
    var random = new SplittableRandom(seed);
    List<Event> scans = scans(random);
    var chain =
        new VersionChain(caseOf(text, scans, random), new Layout.Fleet(1 + (int) (seed % 2)));
    var refused = new HashSet<Long>();
    for (long at : changeTimes(random)) {
      Case next = caseOf(text, scans, random);
      Case old = chain.cases().getLast();
      if (!chain.change(next, at, true).isEmpty()) {
        assertThat(readInTwoWays(deadlines(old).keySet(), deadlines(next).keySet(), at))
            .as("refused, seed %d", seed)
            .isNotEmpty();
        refused.add(at);
        if (!acceptsLosses) {
          chain.undo();
        }
      }
    }
    int kept = acceptsLosses || refused.isEmpty() ? 0 : checkTables(text, seed, true);
    for (int place = 0; place + 1 < chain.cases().size(); place++) {
      kept += checkOldTable(chain, place, acceptsLosses ? refused : Set.of(), random);
    }
    return kept;
  }

  /**
   * Gives the number of rows that it owes after its end. A change that was made despite its refusal
   * may lose only what was in doubt.
   */
  private static int checkOldTable(
      VersionChain chain, int place, Set<Long> refused, SplittableRandom random) {
    Case old = chain.cases().get(place);
    long from = chain.changes().get(place).at();
    long end = chain.changes().get(place + 1).at();
    Map<Deadline, Object> had = deadlines(old);
    Map<Deadline, Object> has = deadlines(chain.cases().get(place + 1));
    Set<Deadline> moved = moved(had, has, end);
    checkThatNoParcelLosesATurn(had.keySet(), has.keySet(), moved, end);
    Set<Deadline> inDoubt =
        refused.contains(end) ? readInTwoWays(had.keySet(), has.keySet(), end) : Set.of();
    var allowed = new HashSet<Row>();
    Derivations all = old.oracle().derivations(old.facts(), HORIZON);
    var owed = new HashSet<Row>();
    int kept = 0;
    for (List<Object> row : all.rows("o")) {
      for (Deadline deadline : deadlines(all, row)) {
        if (inDoubt.contains(deadline)) {
          allowed.add(new Row("o", row));
        } else if (moved.contains(deadline) || (from < deadline.time && deadline.time <= end)) {
          owed.add(new Row("o", row));
          kept += deadline.time > end ? 1 : 0;
        }
      }
    }
    allowed.addAll(owed);
    assertThat(given(chain, place, random))
        .as("%s", chain.changes())
        .containsAll(owed)
        .isSubsetOf(allowed);
    return kept;
  }

  /** However they are paired, a parcel has as many deadlines decided as both tables give it. */
  private static void checkThatNoParcelLosesATurn(
      Set<Deadline> old, Set<Deadline> next, Set<Deadline> kept, long at) {
    var decided = new HashSet<>(kept);
    old.stream().filter(one -> one.time <= at).forEach(decided::add);
    next.stream().filter(one -> one.time > at).forEach(decided::add);
    for (Deadline each : old) {
      Predicate<Deadline> own = one -> one.parcel.equals(each.parcel);
      assertThat(decided.stream().filter(own).count())
          .isGreaterThanOrEqualTo(
              Math.min(old.stream().filter(own).count(), next.stream().filter(own).count()));
    }
  }

  /**
   * A row tells its own deadline. Of a parcel's others, as many have moved as it has gained in the
   * past and lost while open: the first.
   */
  private static Set<Deadline> moved(
      Map<Deadline, Object> before, Map<Deadline, Object> after, long at) {
    var moved = new HashSet<Deadline>();
    var old = new HashSet<>(before.keySet());
    var next = new HashSet<>(after.keySet());
    before.forEach(
        (was, row) ->
            after.forEach(
                (is, other) -> {
                  if (row.equals(other)) {
                    old.remove(was);
                    next.remove(is);
                    if (is.time <= at && at < was.time) {
                      moved.add(was);
                    }
                  }
                }));
    for (Object parcel : old.stream().map(Deadline::parcel).toList()) {
      Predicate<Deadline> past = one -> one.parcel.equals(parcel) && one.time <= at;
      Predicate<Deadline> open = one -> one.parcel.equals(parcel) && one.time > at;
      long gained = next.stream().filter(past).count() - old.stream().filter(past).count();
      long lost = old.stream().filter(open).count() - next.stream().filter(open).count();
      old.stream()
          .filter(open.and(one -> !next.contains(one)))
          .sorted(Comparator.comparingLong(Deadline::time))
          .limit(Math.max(0, Math.min(gained, lost)))
          .forEach(moved::add);
    }
    return moved;
  }

  /**
   * That takes a parcel with several deadlines, of which an open one has gone and a past one is
   * new.
   */
  private static Set<Deadline> readInTwoWays(Set<Deadline> old, Set<Deadline> next, long at) {
    return old.stream()
        .filter(gone -> gone.time > at && !next.contains(gone))
        .filter(
            gone -> {
              List<Deadline> all =
                  Stream.concat(old.stream(), next.stream())
                      .filter(one -> one.parcel.equals(gone.parcel))
                      .toList();
              return all.size() > 2
                  && all.stream().anyMatch(one -> one.time <= at && !old.contains(one));
            })
        .collect(Collectors.toSet());
  }

  /** With no scan at all, every deadline has a row. */
  private static Map<Deadline, Object> deadlines(Case version) {
    Derivations all = version.oracle().derivations(List.of(), HORIZON);
    var rows = new HashMap<Deadline, Object>();
    all.rows("o").forEach(row -> deadlines(all, row).forEach(one -> rows.put(one, row)));
    return rows;
  }

  private static List<Deadline> deadlines(Derivations all, List<Object> row) {
    return all.of("o", row, Stretch.ALL).stream()
        .map(way -> new Deadline(row.getFirst(), way.finalTime().latest()))
        .toList();
  }

  private static Set<Row> given(VersionChain chain, int place, SplittableRandom random) {
    return chain.run(place, chain.changes().get(place).at(), chain.lastStampOf(place), random);
  }

  private static long[] changeTimes(SplittableRandom random) {
    return random.longs(random.nextInt(1, 4), 50, 80).distinct().sorted().toArray();
  }

  private static Case report(String body, List<Event> scans, SplittableRandom random) {
    String text =
        """
        .decl slot(w: time, n: number) .decl last(p: symbol, at: time)
        .decl o(after: time, through: time, n: number) .output o
        slot(w, n) :- tick($P, w), n = count : { scan{at: u}, w - $P < u, u <= w }.
        last(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 20 }.
        o(a, b, n) :- a = w - $P, b = w, %s.
        """
            .formatted(body)
            .replace("$R", "" + random.nextInt(12))
            .replace(
                "$P",
                body.contains("12") ? "12" : "" + List.of(1, 2, 5, 12, 24).get(random.nextInt(5)));
    return caseOf(text, scans, random);
  }

  /** Most parcels keep their rows from one table to the next. Some have two, and some none. */
  private static Case caseOf(String text, List<Event> scans, SplittableRandom random) {
    List<List<Object>> expected =
        IntStream.range(0, 30)
            .filter(_ -> random.nextInt(8) > 0)
            .mapToObj(
                i ->
                    List.<Object>of(
                        "p" + i % 24,
                        random.nextInt(5) == 0 ? random.nextLong(30, 100) : 35L + 2L * i,
                        random.nextInt(6) == 0 ? "express" : "standard"))
            .distinct()
            .toList();
    List<List<Object>> grace =
        List.of(
            List.of("express", 2L),
            List.of("standard", 20L),
            List.of("shift", random.nextLong(2, 12)));
    return new Case(
        SCHEMA, Map.of("expected", expected, "grace", grace), List.of("d1"), text, 0, scans);
  }

  private static List<Event> scans(SplittableRandom random) {
    var history = new ArrayList<Event>();
    for (long at : random.longs(15, 0, 120).sorted().toArray()) {
      history.add(new Fact("scan", "d1", at, List.of("p" + random.nextInt(24), "d1", at)));
    }
    history.add(new Event.Close("scan", "d1", HORIZON));
    history.add(new Event.Close("scan_late", "d1", HORIZON));
    return history;
  }
}
