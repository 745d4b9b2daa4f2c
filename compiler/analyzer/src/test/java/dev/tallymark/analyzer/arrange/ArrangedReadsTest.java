package dev.tallymark.analyzer.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.arrange.ArrangedRead.Lookup;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.share.FindExtracts;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What the planner arranges, and how it is sifted. The twin's tests show that no answer changes.
 */
class ArrangedReadsTest {
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";
  private static final Layout FOUR_SHARDS = new Layout.Fleet(4);
  private static final long DAY = 86_400_000;

  @Test
  void missingReadsTwoViewsOfOneArrangementAndAsksTheDepotsForNothingElse() {
    Plan plan = Plans.example("missing", FOUR_SHARDS);
    List<ArrangedRead> reads = reads(plan);

    assertThat(FindExtracts.in(plan).extracts()).isEmpty();
    assertThat(reads).hasSize(2).allMatch(read -> read.spec().guards().isEmpty());
    ArrangedRead candidates = reads.getFirst();
    assertThat(candidates.delay().orElseThrow().millis()).isEqualTo(DAY);
    assertThat(lookups(candidates)).extracting(Lookup::negated).containsExactly(true);
    assertThat(reads.getLast().triggers()).as("a witness starts no derivation").isEmpty();
    assertThat(reads.getLast().windowMillis()).isEqualTo(DAY - 1);
  }

  @Test
  void aWaitThatMayHaveNoValueHoldsNoCandidateBack() {
    String rule =
        "out(p, t) :- scan{parcel: p, at: t, route: z}, !{ scan{parcel: p, at: u}, t < u, u <= %s }.";

    assertThat(reads(rule.formatted("end_of(t + 1d, \"day\", \"Asia/Tokyo\")")))
        .anyMatch(read -> read.delay().isPresent());
    assertThat(reads(rule.formatted("end_of(t + 1d, \"day\", z)")))
        .isNotEmpty()
        .allMatch(read -> read.delay().isEmpty());
  }

  @Test
  void aWitnessThatIsJoinedWithATableIsTestedAsAPairAndNotAsAMember() {
    List<ArrangedRead> reads =
        reads(
            Plans.plan(
                OUT
                    + "out(p, t) :- scan{parcel: p, route: r, at: t}, !{ scan{parcel: p, depot: e, at: u}, route_stop(r, e), t < u, u <= t + 1h }.",
                new Layout.Fleet(4, LocalWork.ON_SHARDS)));

    assertThat(lookups(reads.getFirst()))
        .singleElement()
        .matches(one -> one.negated() && one.listed().isEmpty() && one.pairs().size() == 1);
  }

  @Test
  void historyIsSkippedOnlyForAnswersThatStream() {
    String join = "out(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1h";
    assertThat(reads(join + ".")).isNotEmpty().allMatch(ArrangedRead::onlyAnswers);
    assertThat(reads(join + ", !{ dispatch{parcel: p, at: v}, t < v, v < u }."))
        .filteredOn(read -> !read.triggers().isEmpty())
        .isNotEmpty()
        .noneMatch(ArrangedRead::onlyAnswers);
  }

  @Test
  void aBoundOnOneClockOfAJoinBoundsTheOther() {
    String join = "out(p, u) :- scan{parcel: p, at: u}, dispatch{parcel: p, at: t}, u >= 500, ";
    assertThat(reads(join + "t < u, u <= t + 100."))
        .extracting(ArrangedRead::leastClock)
        .containsExactlyInAnyOrder(500L, 400L);
    assertThat(reads(join + "u <= t - 100, t <= u + 200."))
        .extracting(ArrangedRead::leastClock)
        .containsExactlyInAnyOrder(500L, 600L);
  }

  @Test
  void aJoinOnTwoColumnsIsArrangedByTheParcelAlone() {
    List<ArrangedRead> reads = reads(Plans.example("not_received", FOUR_SHARDS));

    assertThat(reads).hasSize(2).allMatch(read -> read.spec().key() == 0);
    assertThat(reads.getFirst().delay().orElseThrow().depotColumn()).isPresent();
  }

  @Test
  void eachSideOfAJoinLooksForAPartnerAndKeepsItsGuard() {
    List<ArrangedRead> reads =
        reads(
            """
            out(p, u) :- scan{parcel: p, at: t, status: "depart"}, scan{parcel: p, at: u, status: "arrive"},
                         t < u, u <= t + 24h.""");

    assertThat(reads).hasSize(2).allMatch(read -> read.spec().guards().size() == 1);
    assertThat(reads)
        .allSatisfy(
            read -> assertThat(lookups(read)).extracting(Lookup::negated).containsExactly(false));
  }

  @Test
  void candidatesThatAnotherRuleReadsAreNeitherDelayedNorRefuted() {
    List<ArrangedRead> reads =
        reads(
            """
            .decl lost(p: symbol, t: time) .output lost
            lost(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
            out(p, t) :- lost(p, t), !{ customs{parcel: p, at: u}, t < u, u <= t + 24h }.""");

    assertThat(reads.stream().flatMap(read -> lookups(read).stream())).hasSize(1);
  }

  @Test
  void rowsThatEveryEngineWouldKeepForEverAreKeptOnce() {
    assertThat(
            reads(
                "out(q, 0) :- packed{item: \"P1\", container: c}, packed{item: q, container: c}."))
        .anyMatch(
            read ->
                read.spec().guards().isEmpty() && read.windowMillis() == RetentionLag.UNBOUNDED);
  }

  @Test
  void witnessesThatOnlyAnEngineCouldForgetStayWithIt() {
    assertThat(
            reads(
                "out(p, t) :- scan{parcel: p, at: t, due: x}, !{ dispatch{parcel: p, at: u}, t < u, u <= x }."))
        .isEmpty();
  }

  @Test
  void aDeadlineInAColumnKeepsRowsForADayAtMost() {
    List<ArrangedRead> reads =
        reads(
            "out(p, t) :- scan{parcel: p, at: t, due: x}, !{ scan{parcel: p, at: u}, t < u, u <= x }.");

    assertThat(reads).hasSize(2).allMatch(read -> read.windowMillis() == DAY);
    assertThat(reads.getFirst().variableWait()).isPresent();
    assertThat(reads.getLast().cancels()).isTrue();
  }

  @Test
  void aTestOfAPrivateColumnStaysAtTheDepot() {
    List<ArrangedRead> reads =
        reads(
            """
            out(p, t) :- scan{parcel: p, at: t, signer: "Kim"},
                         !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.""");

    assertThat(reads).singleElement().matches(read -> read.triggers().isEmpty());
  }

  @Test
  void aProgramAboutOneParcelMakesNoOtherFactLeave() {
    assertThat(
            reads(
                """
            out("P1", t) :- scan{parcel: "P1", at: t}, !{ scan{parcel: "P1", at: u}, t < u, u <= t + 6h }."""))
        .isEmpty();
  }

  @Test
  void aTableThatManyJoinsReadIsHandedOverWhole() {
    List<ArrangedRead> reads =
        reads(rules(40, "scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + %ds"));

    assertThat(reads).singleElement().satisfies(read -> assertThat(lookups(read)).isEmpty());
    assertThat(reads.getFirst().triggers()).singleElement().matches(one -> one.filters().isEmpty());
  }

  @Test
  void onlySoManyOfAProgramsSelectionsAreArranged() {
    String join =
        "scan{parcel: p, at: t}, dispatch{parcel: p, next: \"%d\", at: u}, t < u, u < t + 1d";

    assertThat(reads(rules(40, join))).hasSize(32);
  }

  private static String rules(int count, String body) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> "out(p, u) :- " + body.formatted(number) + ".\n")
        .collect(Collectors.joining());
  }

  private static List<Lookup> lookups(ArrangedRead read) {
    return read.triggers().stream().flatMap(trigger -> trigger.lookups().stream()).toList();
  }

  private static List<ArrangedRead> reads(String rules) {
    return reads(Plans.plan(OUT + rules, FOUR_SHARDS));
  }

  private static List<ArrangedRead> reads(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> ArrangedReads.of(plan.schema(), stage).stream())
        .toList();
  }
}
