package dev.tallymark.analyzer.place;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.language.core.Source;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Programs read shared arrangements, and keep no copy of a stream. The oracle checks their answers.
 */
class StoreReadsTest {
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";
  private static final long NOW = 1_000_000_000_000L;

  @Test
  void aClosureIsRecomputedUnderAStartAndAnEnd() {

    var version = new RunScope(3 * NOW, new TreeMap<>(), List.of());
    for (RunScope scope : List.of(RunScope.WHOLE, version)) {
      Plan plan =
          plan(
              Analyzed.example("reached").text(),
              LocalWork.AT_DEPOTS,
              new StartPoint(NOW, OptionalLong.empty(), scope));
      assertThat(reads(plan)).singleElement().matches(read -> read.keyed().isPresent());
      assertThat(FindExtracts.in(plan).extracts()).isEmpty();
    }
  }

  @Test
  void aRecursionThroughTimeAtEveryDepotExchangesNoCandidates() {
    String text =
        "out(d, t) :- scan{depot: d, at: t, due: x}, t > x, %s !{ out(d, s), t - 1h <= s, s < t }.";
    Plan broad = plan(OUT + text.formatted(""), LocalWork.ALL_ON_SHARDS, StartPoint.at(NOW));
    Plan narrow =
        plan(OUT + text.formatted("d = \"d017\","), LocalWork.ALL_ON_SHARDS, StartPoint.at(NOW));

    assertThat(reads(broad)).isEmpty();
    assertThat(reads(narrow)).isNotEmpty();
  }

  @Test
  void aCountForEachParcelIsRecomputedWholeUnderAStart() {
    String text =
        """
        .decl seen(p: symbol, t: time, w: time)
        seen(p, t, w) :- scan{parcel: p, at: t}, w = bucket(t, 8h).
        out(p, w) :- seen(p, _, w), count : { seen(p, _, w) } >= 9.""";
    Plan plan = plan(OUT + text, LocalWork.ALL_ON_SHARDS, StartPoint.at(NOW));

    assertThat(reads(plan)).singleElement().matches(read -> read.keyed().isPresent());
  }

  @Test
  void aStartAddsNoArrangementOfTheLinksOfARecursion() {
    Plan plan =
        plan(
            """
        .decl aboard(item: symbol) .output aboard
        aboard(p) :- packed{item: p, container: "TR1"}.
        aboard(p) :- aboard(c), packed{item: p, container: c}.""",
            LocalWork.AT_DEPOTS,
            StartPoint.at(NOW));
    // An empty stage, the recursion, and the search for its links.
    assertThat(plan.fetchingStages()).containsExactly(2);
    assertThat(plan.linkStage()).hasValue(3);
    assertThat(reads(plan).stream().map(ArrangedRead::spec).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(p, u) :- scan{parcel: p, depot: \"d1\", at: t}, scan{parcel: p, at: u, due: x}, u > x, t < u, u <= t + 1d.",
        "out(p, u) :- scan{parcel: p, route: \"r1\", at: t}, scan{parcel: p, depot: e, at: u}, !region(e, \"north\"), t < u, u <= t + 1d.",
        "out(p, v) :- scan{parcel: p, depot: \"d1\", at: t}, dispatch{parcel: p, at: u}, scan{parcel: p, at: v}, t < u, u < v, v <= t + 1d.",
        "out(p, v) :- scan{parcel: c, at: v}, packed{item: p, container: c, at: u}, scan{parcel: p, route: \"r1\", at: t}, t < u, u < v, v <= t + 1d.",
        """
      .decl leg(p: symbol, d: symbol, t: time)
      leg(p, d, u) :- dispatch{parcel: p, depot: d, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1d.
      out(p, t) :- leg(p, d, t), region(d, "north").""",
        """
      .decl seen(p: symbol, t: time)
      seen(p, t) :- scan{parcel: p, at: t}.
      seen(p, t) :- dispatch{parcel: p, at: t}.
      out(p, u) :- customs{parcel: p, depot: "d1", at: t}, seen(p, u), t < u, u <= t + 1d.""",
        """
      .state here(parcel: symbol)
      +here(p) @ t :- scan{parcel: p, depot: "d1", at: t}.
      -here(p) @ t :- dispatch{parcel: p, depot: "d1", at: t}.
      out(p, t) :- scan{parcel: p, at: t}, here(p) @ t."""
      })
  void aConstantOnOneSideOfAJoinNarrowsTheOthers(String rules) {
    Plan plan = plan(OUT + rules, LocalWork.ON_SHARDS, StartPoint.at(NOW));
    assertThat(SentFacts.of(plan).values())
        .hasSameSizeAs(plan.stages().getFirst().sends())
        .allMatch(sent -> sent.isArranged() != sent.isNarrow());
    assertThat(reads(plan))
        .allMatch(
            read -> read.spec().home().isEmpty() && read.windowMillis() != RetentionLag.UNBOUNDED)
        .flatExtracting(ArrangedRead::triggers)
        .isNotEmpty()
        .allMatch(trigger -> trigger.keySource().isPresent());
  }

  @Test
  void aConstantOfOneUseDoesNotNarrowTheOthers() {
    String rules =
        """
        .decl leg(p: symbol, d: symbol, t: time)
        leg(p, d, u) :- dispatch{parcel: p, depot: d, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1d.
        out(p, t) :- leg(p, "d1", t).
        out(p, t) :- leg(p, "d2", t).""";
    Plan plan = plan(OUT + rules, LocalWork.ON_SHARDS, StartPoint.BEGINNING);
    assertThat(SentFacts.of(plan).values()).hasSize(2).noneMatch(SentFacts::isNarrow);
  }

  @Test
  void oneEarlyRowRefutesAMinimumThatMustBeLate() {
    String next =
        OUT
            + "out(p, l) :- dispatch{parcel: p, at: t}, l = min u : { scan{parcel: p, at: u}, t < u, u <= t + 1d }, ";
    Layout awaitingBounds = new Layout.Fleet(4).awaitingBounds();
    assertThat(lookups(next + "l - t > 9h.", awaitingBounds))
        .singleElement()
        .matches(ArrangedRead.Lookup::negated);
    assertThat(lookups(next + "l - t < 9h.", awaitingBounds)).isEmpty();

    // Found sooner, it has that search besides the one for an earlier member.
    assertThat(lookups(next + "l - t > 9h."))
        .filteredOn(ArrangedRead.Lookup::negated)
        .hasSize(
            2
                * (int)
                    lookups(next + "l - t < 9h.").stream()
                        .filter(ArrangedRead.Lookup::negated)
                        .count())
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(p, t) :- scan{parcel: p, depot: \"d1\", at: t, due: x}, t > x.",
        "out(d, bucket(t, 1h)) :- scan{depot: d, at: t}, region(d, \"north\").",
        """
      .decl seen(p: symbol, w: time)
      seen(p, w) :- scan{parcel: p, depot: "d1", at: t}, w = bucket(t, 1h).
      out("busy", w) :- seen(_, w), count : { seen(_, w) } >= 20."""
      })
  void aSelectionCanAskNothingOfTheDepots(String rules) {
    var outline = FindExtracts.in(plan(OUT + rules, LocalWork.ALL_ON_SHARDS, StartPoint.at(NOW)));
    assertThat(outline.extracts()).isEmpty();
    assertThat(outline.remainder()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(r, m) :- tick(1h, w), route_stop(r, _), m = min x - t : { scan{route: r, at: t, due: x}, w <= t, t < w + 1h }.",
        "out(d, m) :- tick(1h, w), region(d, _), m = max t : { scan{depot: d, at: t}, w <= t, t < w + 1h }.",
        "out(g, w) :- tick(1h, w), region(_, g), !{ region(d, g), scan{depot: d, at: t}, w <= t, t < w + 1h }.",
        """
        .decl sent(p: symbol, d: symbol, w: time)
        sent(p, d, w) :- dispatch{parcel: p, depot: d, at: t}, w = bucket(t, 1h).
        out(d, w) :- sent(_, d, w), count : { sent(_, d, w) } >= 20."""
      })
  void aBroadExtremeOrThresholdTakesAFewRowsOfEachGroup(String rules) {
    aSelectionCanAskNothingOfTheDepots(rules);
    assertThat(reads(plan(OUT + rules, LocalWork.ALL_ON_SHARDS, StartPoint.at(NOW))))
        .allMatch(read -> read.summary().isPresent());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(d, w + n) :- tick(1h, w), region(d, _), n = count : { scan{depot: d, at: t}, w <= t, t < w + 1h }.",
        "out(d, w + n) :- tick(1h, w), region(d, _), n = count : { scan{depot: d, at: t}, w - 2h <= t, t < w + 1h }.",
        "out(r, w + n) :- tick(1h, w), route_stop(r, _), n = sum x - t : { scan{route: r, at: t, due: x}, w <= t, t < w + 1h }.",
        """
        .decl seen(p: symbol, g: symbol, w: time)
        seen(p, g, start_of(t, "day", "Europe/London")) :-
          scan{parcel: p, depot: d, at: t, status: s}, region(d, g), (s = "out"; s = "depart").
        out(g, w + n) :- seen(_, g, w), n = count : seen(_, g, w)."""
      })
  void eachShardTotalsItsOwnRows(String rules) {
    aSelectionCanAskNothingOfTheDepots(rules);
    assertThat(reads(plan(OUT + rules, LocalWork.ALL_ON_SHARDS, StartPoint.at(NOW))))
        .anyMatch(read -> read.count().isPresent())
        .allMatch(read -> read.count().isPresent() || read.summary().isPresent());
  }

  @Test
  void aUnionIsTotalledInPartsOnlyIfTheyHaveNoTupleInCommon() {
    String rules =
        """
        .decl flow(p: symbol, w: time, sign: number)
        flow(p, bucket(t, 1h), 1) :- scan{parcel: p, at: t}.
        flow(p, bucket(t, 1h), -1) :- dispatch{parcel: p, at: t}.
        out("net", w + n) :- flow(_, w, _), n = sum c : flow(_, w, c).""";
    assertThat(reads(plan(OUT + rules, LocalWork.ALL_ON_SHARDS, StartPoint.BEGINNING)))
        .filteredOn(read -> read.count().isPresent())
        .hasSize(2);
    assertThat(
            reads(
                plan(
                    OUT + rules.replace("-1", "1"), LocalWork.ALL_ON_SHARDS, StartPoint.BEGINNING)))
        .noneMatch(read -> read.count().isPresent());
  }

  @ParameterizedTest
  @ValueSource(strings = {"scan", "dispatch"})
  void onlyAParcelWithEnoughFactsHasThemCounted(String stream) {
    String rules =
        "out(p, t + n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t < u, u <= t + 1h }, n > 8."
            .replace("scan", stream);
    for (String form : List.of(rules, rules.replace("t + n", "t"))) {
      aSelectionCanAskNothingOfTheDepots(form);
      assertThat(reads(plan(OUT + form, LocalWork.ON_SHARDS, StartPoint.at(NOW))))
          .filteredOn(read -> !read.triggers().isEmpty())
          .singleElement()
          .matches(read -> read.keyed().orElseThrow().leastRows() == 9);
    }
  }

  @Test
  void aStateWithTwoKindsOfInsertKeepsNoStreamForEver() {
    String rules =
        """
        .state at(parcel: symbol, depot: symbol)
        +at(p, d) @ t :- scan{parcel: p, depot: d, at: t}.
        +at(p, d) @ t :- dispatch{parcel: p, next: d, at: t}.
        -at(p, d) @ t :- scan{parcel: p, depot: e, at: t}, at(p, d) @ t, d != e.
        out(p, t) :- customs{parcel: p, at: t}, at(p, "d1") @ t.""";
    assertThat(reads(plan(OUT + rules, LocalWork.ON_SHARDS, StartPoint.at(NOW))))
        .noneMatch(read -> read.windowMillis() == RetentionLag.UNBOUNDED);
  }

  @Test
  void aTestOfAPrivateColumnStaysAtTheDepots() {
    assertThat(
            reads(
                plan(
                    OUT + "out(p, t) :- scan{parcel: p, at: t, signer: \"kim\"}.",
                    LocalWork.ALL_ON_SHARDS,
                    StartPoint.at(NOW))))
        .isEmpty();
  }

  private static List<ArrangedRead.Lookup> lookups(String text) {
    return lookups(text, Plans.SHARDED);
  }

  private static List<ArrangedRead.Lookup> lookups(String text, Layout layout) {
    return reads(Plans.plan(text, layout)).stream()
        .flatMap(read -> read.triggers().stream())
        .flatMap(trigger -> trigger.lookups().stream())
        .toList();
  }

  private static Plan plan(String text, LocalWork where, StartPoint start) {
    return Compiler.compile(
            Analyzed.SCHEMA, new Source("test.dl", text), new Layout.Fleet(4, where), start)
        .orElseThrow()
        .plan();
  }

  private static List<ArrangedRead> reads(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> ArrangedReads.of(plan.schema(), stage).stream())
        .toList();
  }
}
