package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random chains of versions whose rows rest on ticks or tables, and on no fact. */
class ChangesWithNoFactTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .static expected(parcel: symbol, due: time, class: symbol)
      .static grace(class: symbol, wait: number)
      """;
  private static final int HORIZON = 160;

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
      ChangeChain chain = chain(Reading.EACH_ROW, random, () -> report(body, scans, random));
      var reported = new HashSet<Long>();
      for (Row row : ChangeChecker.rowsOf(chain)) {
        LongStream.rangeClosed((Long) row.values().get(0) + 1, (Long) row.values().get(1))
            .forEach(reported::add);
      }
      assertThat(LongStream.range(20, 110).filter(time -> !reported.contains(time)))
          .as("skipped by seed %d: %s", seed, chain)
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
  void aDeadlineThatMovesIntoThePastKeepsItsRow(String rules) {
    String text = ".decl on(p: symbol, t: time) .decl o(p: symbol, t: time) .output o " + rules;
    ChangeChecker.run(
        25,
        seed -> {
          var random = new SplittableRandom(seed);
          List<Event> scans = scans(random);
          var byParcel = new Reading(List::getFirst, false);
          return Optional.of(chain(byParcel, random, () -> caseOf(text, scans, random)));
        },
        "rows that caught up");
  }

  private static ChangeChain chain(
      Reading reading, SplittableRandom random, Supplier<Case> versions) {
    ChangeChain chain = ChangeChain.of("no fact", reading, versions.get());
    for (long at : ChangeChain.times(random, 50, 80)) {
      chain = chain.then(versions.get(), Beginning.at(at));
    }
    return chain;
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
