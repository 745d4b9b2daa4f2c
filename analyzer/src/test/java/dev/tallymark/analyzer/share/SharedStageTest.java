package dev.tallymark.analyzer.share;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the analysis finds. That it changes no answer is tested with the twin. */
class SharedStageTest {
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";
  private static final Layout ONE_SHARD = new Layout.Fleet(1);

  @Test
  void witnessesAreWantedByTheParcelsOfTheCandidates() {
    SharedStage stage = example("not_received");
    assertThat(stage.filterable()).containsOnlyKeys("scan/parcel,depot,at");
    assertThat(filter(stage, "scan/parcel,depot,at").orElseThrow().ways())
        .singleElement()
        .satisfies(way -> assertThat(way.key().column()).isZero())
        .extracting(Filter.Way::places)
        .isEqualTo(List.of(new Filter.Place("not_received/candidates", 0)));
  }

  @Test
  void eitherSideOfAJoinCanBeFilteredButNotBoth() {
    SharedStage stage =
        of("out(p, t) :- scan{parcel: p, at: t}, customs{parcel: p, at: u}, u < t.");
    assertThat(stage.filterable()).hasSize(2);
    assertThat(filter(stage, stage.filterable().keySet().toArray(String[]::new))).isEmpty();
  }

  @Test
  void aCandidateOfAMaximumNeedsAMemberAndOneOfACountDoesNot() {
    String rule =
        "out(p, t + n) :- scan{parcel: p, at: t}, n = %s : { customs{parcel: p, at: u}, u < t }.";
    assertThat(of(rule.formatted("max u - 1")).filterable()).containsKey("out/candidates");
    assertThat(of(rule.formatted("count")).filterable()).doesNotContainKey("out/candidates");
  }

  @Test
  void missingIsASilenceWhateverItsLength() {
    String rule =
        """
        out(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                     !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.""";
    Silence day = of(rule.formatted("24h")).silence().orElseThrow();
    Silence hour = of(rule.formatted("1h")).silence().orElseThrow();
    assertThat(hour.pattern()).isEqualTo(day.pattern());
    assertThat(hour.millis()).isEqualTo(3_600_000);
    assertThat(of(rule.formatted("1h, u != t + 5")).silence()).isEmpty();
  }

  @Test
  void survivorsThatArePutInBucketsOfAnyWidthShareTheirCandidates() {
    String rule =
        """
        out(p, w) :- scan{parcel: p, at: t, status: s}, s != "delivered", w = bucket(t, %s),
                     !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.""";
    SharedStage days = of(rule.formatted("1d"));
    SharedStage hours = of(rule.formatted("1h"));
    assertThat(hours.silence().orElseThrow()).isEqualTo(days.silence().orElseThrow());
    assertThat(hours.extracted()).isEqualTo(days.extracted());
    assertThat(hours.stage().tables()).allMatch(table -> !table.complete().isEmpty());
  }

  @Test
  void aSilenceThatOneDepotDecidesMustNotWaitForAll() {
    assertThat(example("not_received").silence()).isEmpty();
  }

  @Test
  void containersAreFollowedOnlyForTheParcelsThatAreWanted() {
    SharedStage stage =
        of(
            """
            .decl inside(item: symbol, container: symbol, from: time, linked: time)
            inside(p, c, t, t) :- packed{item: p, container: c, at: t}.
            inside(p, o, t, u) :- inside(p, c, t, l), packed{item: c, container: o, at: u}, l <= u, u <= t + 8h.
            out(p, t) :- scan{parcel: p, at: t, route: "r001"},
                         !{ inside(p, c, f, l), t <= f, scan{parcel: c, at: u}, l < u, u <= t + 24h }.""");
    assertThat(filter(stage, "inside", "packed/item,container,at", "scan/parcel,at")).isPresent();
  }

  @Test
  void aTestThatRulesOutOneValueDoesNotKeepProgramsFromSharing() {
    String rule =
        "out(q, 0) :- packed{item: \"%1$s\", container: c}, packed{item: q, container: c}, q != \"%1$s\".";
    assertThat(of(rule.formatted("a")).extracted().get("packed/item,container"))
        .isNotNull()
        .isEqualTo(of(rule.formatted("b")).extracted().get("packed/item,container"));
  }

  private static Optional<Filter> filter(SharedStage stage, String... tables) {
    return FindFilter.of(stage.stage(), stage.lineages(), List.of(tables), _ -> 1);
  }

  private static SharedStage of(String rules) {
    return of(Plans.plan(OUT + rules, ONE_SHARD));
  }

  private static SharedStage example(String name) {
    return of(Plans.example(name, ONE_SHARD));
  }

  private static SharedStage of(Plan plan) {
    return SharedStage.of(plan, FindExtracts.in(plan).extracts(), 1);
  }
}
