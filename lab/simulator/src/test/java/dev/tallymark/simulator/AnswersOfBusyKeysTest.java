package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The searches that leave out most rows of a busy key, against a search of all pairs. */
class AnswersOfBusyKeysTest {
  private static final int HOURS = 12;
  private static final int SCANS_AN_HOUR = 300;
  private static final String SCHEMA =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, kind: number, about: time)";

  /** One in a hundred is of kind 0, and is about a time up to two hours before it. */
  private record Scan(String parcel, long at, long kind, long about) {}

  private final List<Scan> scans = new ArrayList<>();

  @Test
  void aJoinThatAsksForOneMatch() {
    check(
        "scan{parcel: p, at: u, kind: 0}, t < u, u <= t + 1h",
        one -> any(one, (t, u) -> u.kind == 0 && t < u.at && u.at <= t + HOUR));
    check(
        "scan{parcel: p, at: u, kind: 0}, t - u < 1h, u + 5m <= t",
        one -> any(one, (t, u) -> u.kind == 0 && t - u.at < HOUR && u.at + HOUR / 12 <= t));
    check(
        "named(p, u), t < u, u - t <= 1h",
        one -> any(one, (t, u) -> u.kind == 0 && t < u.about && u.about <= t + HOUR));
  }

  @Test
  void aNegationWhoseWitnessesAreRare() {
    check(
        "!{ scan{parcel: p, at: u, kind: 0}, t < u, u <= t + 1h }",
        one -> !any(one, (t, u) -> u.kind == 0 && t < u.at && u.at <= t + HOUR));
    check(
        "!{ scan{parcel: p, at: u}, t - 1h <= u, u < t, !{ scan{parcel: p, at: u, kind: k}, k > 0 } }",
        one -> !any(one, (t, u) -> u.kind == 0 && t - HOUR <= u.at && u.at < t));
  }

  @Test
  void theBestValuesOfAWindowAndTheirWitnesses() {
    String window = "{ scan{parcel: p, depot: d, at: u, kind: k, about: a}, t - 2h < u, u <= t }";
    checkRows(
        "scan{parcel: p, depot: d, at: t}, n = top(3) k : " + window,
        one -> best(one, 3, u -> u.kind).stream());
    checkRows(
        "scan{parcel: p, depot: d, at: t}, _ = bottom(20) a - u : %s, n = k".formatted(window),
        one -> witnesses(one, 20, u -> u.at - u.about));
    checkRows(
        "scan{parcel: p, depot: d, at: t}, _ = min a : %s, n = k".formatted(window),
        one -> witnesses(one, 1, u -> -u.about));
  }

  /** The join meets the hour's later calls when it has summed up the blocks of the first. */
  @Test
  void aJoinOnAValueFindsRowsThatComeInAnyOrder() {
    checkRows(
        "scan{parcel: p, depot: d, at: t, kind: k}, n = u - t, j = k + 90,"
            + " scan{parcel: p, depot: d, at: u, kind: m}, t - 2h < u, u <= t + 1h, m >= j",
        one ->
            scans.stream()
                .filter(u -> u.parcel.equals(one.parcel) && u.kind >= one.kind + 90)
                .filter(u -> one.at - 2 * HOUR < u.at && u.at <= one.at + HOUR)
                .map(u -> u.at - one.at));
  }

  @Test
  void aStateThatSomeScansReplace() {
    checkRows(
        """
        scan{parcel: p, at: t}, on(p, n) @ t.
        .state on(parcel: symbol, at: number)
        +on(p, t) @ t :- scan{parcel: p, at: t}.
        -on(p, n) @ t :- scan{parcel: p, at: t, kind: k}, k < 30, on(p, n) @ t
        """,
        one -> {
          List<Scan> before =
              scans.stream().filter(u -> u.parcel.equals(one.parcel) && u.at < one.at).toList();
          long cleared =
              before.stream().filter(u -> u.kind < 30).mapToLong(Scan::at).max().orElse(0);
          return before.stream().map(Scan::at).filter(at -> at >= cleared);
        });
  }

  private Stream<Scan> windowOf(Scan last) {
    return scans.stream()
        .filter(u -> u.parcel.equals(last.parcel) && last.at - 2 * HOUR < u.at && u.at <= last.at);
  }

  private List<Long> best(Scan last, int places, Function<Scan, Long> value) {
    return windowOf(last)
        .map(value)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .limit(places)
        .toList();
  }

  private Stream<Long> witnesses(Scan last, int places, Function<Scan, Long> value) {
    List<Long> best = best(last, places, value);
    return windowOf(last).filter(u -> best.contains(value.apply(u))).map(Scan::kind);
  }

  private void checkRows(String body, Function<Scan, Stream<Long>> model) {
    checkRows(body, LocalWork.ALL_ON_SHARDS, model);
    checkRows(body, LocalWork.AT_DEPOTS, model);
  }

  private void checkRows(String body, LocalWork where, Function<Scan, Stream<Long>> model) {
    var fleet =
        new OfficeFleet(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 1, 1, 1);
    String rules = ".decl o(parcel: symbol, at: time, n: number) .output o o(p, t, n) :- %s.";
    Deployment program = fleet.deploy("o", rules.formatted(body), StartPoint.BEGINNING, where);
    play(fleet, new SplittableRandom(body.hashCode()));

    Set<List<Object>> expected =
        scans.stream()
            .flatMap(one -> model.apply(one).map(n -> List.<Object>of(one.parcel, one.at, n)))
            .collect(Collectors.toSet());
    assertThat(expected).hasSizeGreaterThan(scans.size() / 2);
    assertThat(Set.copyOf(fleet.rows(program)).equals(expected)).as(body).isTrue();
  }

  private boolean any(Scan scan, BiPredicate<Long, Scan> matches) {
    return scans.stream().anyMatch(u -> u.parcel.equals(scan.parcel) && matches.test(scan.at, u));
  }

  private void check(String condition, Predicate<Scan> model) {
    var fleet =
        new OfficeFleet(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 1, 1, 1);
    String rules =
        """
        .decl named, o(parcel: symbol, at: time) .output o
        named(p, u) :- scan{parcel: p, at: v, kind: 0, about: u}, u <= v, v <= u + 2h.
        o(p, t) :- scan{parcel: p, at: t}, %s.
        """;
    Deployment program =
        fleet.deploy(
            "o", rules.formatted(condition), StartPoint.BEGINNING, LocalWork.ALL_ON_SHARDS);
    play(fleet, new SplittableRandom(condition.hashCode()));
    List<List<Object>> expected =
        scans.stream().filter(model).map(one -> List.<Object>of(one.parcel, one.at)).toList();
    assertThat(expected.size()).isBetween(scans.size() / 20, scans.size() * 19 / 20);
    assertThat(fleet.rows(program)).as(condition).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** An hour's scans come in three calls, in any order. No two have one time. */
  private void play(OfficeFleet fleet, SplittableRandom random) {
    scans.clear();
    for (long hour = 3; hour < 3 + HOURS; hour++) {
      for (int call = 0; call < 3; call++) {
        var rows = new ArrayList<byte[]>();
        for (int i = 0; i < SCANS_AN_HOUR / 3; i++) {
          long at = hour * HOUR + random.nextInt(900) * 4_000L + scans.size();
          String parcel = random.nextBoolean() ? "a" : "b";
          var scan = new Scan(parcel, at, random.nextInt(100), at - random.nextLong(2 * HOUR));
          scans.add(scan);
          rows.add(Values.encode(List.of(parcel, "d000", at, scan.kind, scan.about)));
        }
        assertThat(fleet.append("d000", "scan", rows)).isInstanceOf(Depot.Acked.class);
        fleet.nodes.settle();
      }
      fleet.close((hour + 1) * HOUR - 1, "d000");
    }
    fleet.close(99 * HOUR, "d000");
    fleet.nodes.world.run(60_000);
  }
}
