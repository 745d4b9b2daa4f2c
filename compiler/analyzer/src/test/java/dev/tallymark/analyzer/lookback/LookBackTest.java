package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LookBackTest {
  private static final long HOUR = 3_600_000;
  private static final long START = time("2027-01-04T21:20:00Z");
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";
  private static final String DAILY_COUNT =
      """
      .decl daily(day: time, scans: number) .output daily
      daily(w, n) :- tick(1d, w), n = count : { scan{at: t}, bucket(t, 1d) = w }.""";

  @ParameterizedTest
  @CsvSource({
    "missing,                  scan,     2027-01-03T21:20:00.001Z",
    "../benchmark/missing_unless_contained, scan,     2027-01-03T21:20:00.001Z",
    "../benchmark/missing_unless_contained, packed,   2027-01-03T21:20:00.001Z",
    "not_received,             dispatch, 2027-01-04T09:20:00.001Z",
    "not_received,             scan,     2027-01-04T09:20:00.001Z",
    "worst_depot,              scan,     2027-01-03T21:00:00Z",
    "late_per_route,           scan,     2027-01-04T21:00:00Z",
    "route_in_trouble,         scan,     2027-01-04T21:00:00Z",
    "no_deliveries,            scan,     2027-01-04T21:00:00Z",
    "cut_off,                  dispatch, 2027-01-04T00:00:00Z",
    "moved_while_held,         scan,     2027-01-04T21:20:00.001Z",
    "moved_while_held,         customs,  everything",
    "page_once,                scan,     everything",
    "reached,                  dispatch, everything"
  })
  void eachExampleReadsBackAsFarAsItsAnswersNeed(String example, String stream, String from) {
    assertThat(readsFrom(Analyzed.example(example).text()))
        .containsEntry(stream, from.equals("everything") ? Time.NEVER : time(from));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "w = start_of(t, 'day', z), n = count : { scan{at: u}, w <= u, u <= end_of(w, 'day', z) }",
        "w = start_of(t, 'day', z), n = count : { scan{at: u}, w <= u, u <= end_of(t, 'day', z) }",
        "w = start_of(t, 'day', z), n = count : { scan{at: u}, start_of(u, 'day', z) = w }",
        "w = end_of(t, 'day', z), n = count : { scan{at: u}, end_of(u, 'day', z) = w }",
        "w = end_of(t, 'day', z), n = count : { scan{at: u}, start_of(w, 'day', z) <= u, u <= w }"
      })
  void aDayInAZoneFromATableReadsBackAFewDays(String count) {
    String text =
        """
        .decl zone(depot: symbol, name: symbol)
        zone("d000", "Europe/London").
        .decl daily(depot: symbol, day: time, scans: number) .output daily
        daily(d, w, n) :- scan{depot: d, at: t}, zone(d, z), %s."""
            .formatted(count.replace('\'', '"'));

    assertThat(readsFrom(text).get("scan")).isBetween(START - 7 * 24 * HOUR, START - 24 * HOUR);
  }

  /** A guard has the start in it, and so would keep the plan from sharing work with its like. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "missing",
        "../benchmark/missing_unless_contained",
        "not_received",
        "worst_depot",
        "late_per_route",
        "no_deliveries",
        "cut_off",
        "page_once"
      })
  void theExamplesNeedNoGuard(String example) {
    assertThat(PlanText.of(compile(Analyzed.example(example).text()).plan()))
        .isEqualTo(PlanText.of(Plans.example(example, Plans.SHARDED)));
  }

  /** The rows of these two do not fix their stamps, so they need the start, and get no more. */
  @Test
  void aThresholdGetsOnlyTheGuardsOfItsStart() {
    assertThat(rulesOf("route_in_trouble"))
        .containsExactly(
            "late(p, r, w) :- scan(p, _#1, t, r, _#2, x, _#3), t > x, w = bucket(t, 1h).",
            "route_in_trouble(r, w) :- late/later(_#1, r, w),"
                + " count#3 = count : { late(_#2, r, w) }, count#3 >= 20.",
            "route_in_trouble(r, w) :- late(_#1, r, w), count#3 = count : { late(_#2, r, w) },"
                + " count#3 >= 20, met 0/later(r, w).",
            "late/later(p, r, w) :- scan(p, _#1, t, r, _#2, x, _#3), t > x, w = bucket(t, 1h),"
                + " t > START.",
            "met 0/later(r, w) :- late/later(_#2, r, w).");
  }

  @Test
  void aClosureGetsOnlyTheGuardsOfItsStart() {
    assertThat(rulesOf("reached"))
        .containsExactly(
            "reached/step(p, a, b) :- dispatch(p, a, b, _#1).",
            "reached/whole(p, a, c) :- reached/step(p, a, c).",
            "reached/whole(p, a, c) :- reached/whole(p, a, b), reached/step(p, b, c).",
            "reached(p, a, c) :- reached/step/later(p, a, c).",
            "reached(p, a, c) :- reached(p, a, b), reached/step(p, b, c).",
            "reached(p, a, c) :- reached/whole(p, a, b), reached/step/later(p, b, c).",
            "reached/step/later(p, a, b) :- dispatch(p, a, b, _#1), _#1 > START.");
  }

  /** The guards must not add a stage either. */
  private static List<String> rulesOf(String example) {
    Compiler.Compiled compiled = compile(Analyzed.example(example).text());
    assertThat(compiled.plan().stages())
        .hasSameSizeAs(Plans.example(example, Plans.SHARDED).stages());
    return compiled.analysis().program().rules().stream()
        .map(rule -> Printer.print(rule).replace(Long.toString(START), "START"))
        .toList();
  }

  /** A fleet allows a program with a start three times the budget of its draft. */
  @Test
  void aSmallProgramWhoseWindowMayHaveNoEndCanBeGivenAStart() {
    String first =
        """
        .decl still, first(p: symbol, t: time, n: number, x: time)
        still(p, t, n, x) :- scan{parcel: p, at: t, due: x}, n = to_number(x), !packed{item: p, at: t}.
        first(p, t, n, m) :- still(p, t, n, _),
            m = min bucket(u + 1, 3) : { still(p, u, _, _), u < t + 4 / n, t - 2 < u }.
        .decl out(p: symbol, t: time, n: number) .output out
        out(p, t, n) :- first(p, t, n, _).
        """;

    assertThat(new CompileBudget(3 * CompileBudget.STEPS, () -> {}).attempt(() -> compile(first)))
        .isPresent();
  }

  /** The bound on `u` holds only because `u - t` cannot overflow. */
  @Test
  void aGuardsCopyOfANestedCountDoesNotTakeAwayItsBound() {
    String busy =
        """
        .decl busy(route: symbol)
        .output busy
        busy(r) :- route_stop(r, d), most >= 3, most = max n : {
            scan{depot: d, at: t}, n = count : { dispatch{depot: d, at: u}, gap = u - t, gap + 1 <= 1h } }.
        """;

    assertThat(PlanText.of(compile(busy).plan())).contains(Long.toString(START));
  }

  @Test
  void aClosureWithAStartStillJoinsPathsWithSingleLegs() {
    String paths =
        """
        .decl path(from: symbol, to: symbol)
        .output path
        path(a, b) :- dispatch{depot: a, next: b}.
        path(a, c) :- path(a, b), path(b, c).
        """;

    assertThat(PlanText.of(compile(paths).plan())).contains("path/step/later");
  }

  @Test
  void aDailyCountReadsBackToMidnightAndMakesNoEarlierTick() {
    long midnight = time("2027-01-04T00:00:00Z");
    assertThat(readsFrom(DAILY_COUNT)).isEqualTo(Map.of("scan", midnight));
    assertThat(
            compile(DAILY_COUNT).plan().stages().stream()
                .flatMap(stage -> stage.tables().stream())
                .map(Table::relation)
                .map(Relation::kind)
                .filter(Relation.Tick.class::isInstance))
        .containsOnly(new Relation.Tick(24 * HOUR, OptionalLong.of(midnight)));
  }

  @Test
  void aRuleOnOneFactReadsNothingEarlier() {
    assertThat(readsFrom(OUT + "out(p, t) :- scan{parcel: p, due: t}."))
        .isEqualTo(Map.of("scan", START + 1));
    assertThat(readsFrom(OUT + "out(p, t) :- scan_late{parcel: p, at: t}."))
        .isEqualTo(Map.of("scan_late", START + 1));
    assertThat(readsFrom(".output dispatch")).isEqualTo(Map.of("dispatch", START + 1));
  }

  @Test
  void aJoinReadsBackAsFarAsItsFactsCanBeApart() {
    String join = OUT + "out(p, t) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u";
    assertThat(readsFrom(join + ", u <= t + 5h.")).containsEntry("scan", START + 1 - 5 * HOUR);
    assertThat(readsFrom(join + ".")).containsEntry("scan", Time.NEVER);
  }

  @Test
  void aWindowIntoThePastIsGuarded() {
    String first =
        OUT
            + "out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t - 2h <= u, u < t }.";
    assertThat(readsFrom(first)).containsEntry("scan", START + 1 - 2 * HOUR);
    assertThat(compile(first).analysis().program().rules().getFirst().body())
        .last()
        .extracting(guard -> ((Literal.Comparison) guard).right())
        .isEqualTo(new Term.Numeric(START + 1, Type.TIME));
  }

  @Test
  void aProgramThatReadsEverythingStillJudgesOnlyTheCandidatesAfterItsStart() {
    String firstEver =
        OUT + "out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, u < t }.";
    assertThat(readsFrom(firstEver)).containsEntry("scan", Time.NEVER);
    assertThat(compile(firstEver).analysis().program().rules().getFirst().body())
        .last()
        .extracting(guard -> ((Literal.Comparison) guard).right())
        .isEqualTo(new Term.Numeric(START + 1, Type.TIME));
  }

  @Test
  void aJoinOfFactsJudgesOnlyThePairsThatEndAfterItsStart() {
    String consecutive =
        OUT
            + """
            out(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 2h,
                         !{ scan{parcel: p, at: v}, t < v, v < u }.""";
    assertThat(readsFrom(consecutive)).containsEntry("scan", START + 1 - 2 * HOUR);
    assertThat(compile(consecutive).analysis().program().rules().getFirst().body())
        .last()
        .isInstanceOfSatisfying(
            Literal.Comparison.class,
            guard -> assertThat(guard.right()).isEqualTo(new Term.Numeric(START + 1, Type.TIME)));
  }

  @Test
  void windowsMadeByDivisionAreBoundedToo() {
    String hourly =
        """
        .decl seen(p: symbol, h: number) .decl out(h: number, n: number) .output out
        seen(p, t / 1h) :- scan{parcel: p, at: t}.
        out(h, n) :- seen(_, h), n = count : seen(_, h).""";
    assertThat(readsFrom(hourly)).containsEntry("scan", time("2027-01-04T21:00:00Z"));
  }

  @Test
  void aBoundThatTheAuthorWroteEndsARecursionsLookBack() {
    String bounded =
        Analyzed.example("reached").text().replace("next: b}", "next: b, at: t}, t >= 1000");
    assertThat(readsFrom(bounded)).isEqualTo(Map.of("dispatch", 1000L));
  }

  @Test
  void sinceLimitsTheLookBack() {
    var both = new StartPoint(START, OptionalLong.of(START - HOUR));
    assertThat(explained(Analyzed.example("missing").text(), both).lookBack().earliest())
        .isEqualTo(START - HOUR);
  }

  @Test
  void sinceWarnsOfTheWindowsThatItCuts() {
    assertThat(warnings(DAILY_COUNT, START))
        .singleElement()
        .asString()
        .contains("line 2", "`scan` from 2027-01-04T00:00:00Z", "`start`");
    assertThat(warnings(Analyzed.example("moved_while_held").text(), START))
        .isNotEmpty()
        .allMatch(warning -> warning.contains("all facts of `customs`"));
    assertThat(warnings(DAILY_COUNT, time("2027-01-04T00:00:00Z"))).isEmpty();
    assertThat(warnings(DAILY_COUNT, 0)).isEmpty();
    assertThat(warnings(OUT + "out(p, t) :- scan{parcel: p, at: t}.", START)).isEmpty();
  }

  private static List<String> warnings(String text, long since) {
    return explained(text, StartPoint.hidingBefore(since)).explanation().warnings().stream()
        .filter(warning -> warning.contains("`since`"))
        .toList();
  }

  private static Compiler.Explained explained(String text, StartPoint startPoint) {
    return Compiler.compileAndExplain(
            Language.check(Analyzed.SCHEMA, new Source("test.dl", text)), Plans.SHARDED, startPoint)
        .orElseThrow();
  }

  private static Compiler.Compiled compile(String text) {
    return Compiler.compile(
            Analyzed.SCHEMA, new Source("test.dl", text), Plans.SHARDED, StartPoint.at(START))
        .orElseThrow();
  }

  private static Map<String, Long> readsFrom(String text) {
    return compile(text).lookBack().readsFrom();
  }

  private static long time(String iso) {
    return Instant.parse(iso).toEpochMilli();
  }
}
