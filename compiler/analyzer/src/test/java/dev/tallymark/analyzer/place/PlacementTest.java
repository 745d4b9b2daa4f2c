package dev.tallymark.analyzer.place;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.language.core.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static Plan plan(String rules) {
    return Plans.plan(".decl r(p: symbol) .output r " + rules, Plans.SHARDED);
  }

  private static Plan example(String name) {
    return Plans.example(name, Plans.SHARDED);
  }

  @Test
  void whatOneDepotCanDecideSendsOnlyItsResults() {
    assertThat(Plans.sends(example("page_once"), 0))
        .containsExactly("page(depot, at) to 1 by [depot]");
    assertThat(Plans.steps(example("page_once"), 1)).isEmpty();
  }

  @Test
  void atomsMeetAtADepotOnlyIfTheyShareItsName() {
    String join = "r(p) :- scan{parcel: p, depot: d}, customs{parcel: p, depot: e}%s.";
    assertThat(Plans.steps(plan(join.formatted(", d = e")), 1)).isEmpty();
    assertThat(Plans.steps(plan(join.formatted("")), 1)).hasSize(1);
  }

  @Test
  void workThatIsLeftToTheShardsMeetsByParcelWhateverItsColumnIsCalled() {
    String program =
        """
        .decl seen(id: symbol, site: symbol, at: time, period: time)
        seen(p, d, t, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 12h).
        .decl often(id: symbol, period: time) .output often
        often(p, w) :- seen(p, d, _, w), count : { seen(p, d, _, w) } >= 4.""";
    assertThat(Plans.plan(program, Plans.SHARDED).stages().getFirst().stateless()).isFalse();
    assertThat(Plans.sends(Plans.plan(program, new Layout.Fleet(4, LocalWork.ON_SHARDS)), 0))
        .containsExactly("scan/arranged(parcel, depot, at) to 1 by [parcel]");
  }

  @Test
  void twoStreamsCanEachHaveStepsThatAreRecomputedInOneStage() {
    String program =
        """
        .decl seen(parcel: symbol, at: time, period: time)
        seen(p, t, w) :- scan{parcel: p, at: t}, w = bucket(t, 12h).
        .decl sent(parcel: symbol, at: time, period: time)
        sent(p, t, w) :- dispatch{parcel: p, at: t}, w = bucket(t, 12h).
        .decl often(parcel: symbol, period: time) .output often
        often(p, w) :- seen(p, _, w), count : { seen(p, _, w) } >= 4.
        .decl restless(parcel: symbol, period: time) .output restless
        restless(p, w) :- sent(p, _, w), count : { sent(p, _, w) } >= 4.""";
    assertThat(Plans.sends(Plans.plan(program, Plans.SHARDED), 0))
        .hasSize(2)
        .allMatch(send -> send.contains("/arranged"));
  }

  @Test
  void aScanThatIsBothCandidateAndWitnessIsSentOnce() {
    // A bound that batch operators cannot compute keeps these rows out of arrangements.
    Plan plan =
        Plans.plan(
            Analyzed.example("missing").text().replace("t + 24h }", "t + strlen(p) }"),
            Plans.SHARDED);
    assertThat(Plans.steps(plan, 0))
        .satisfiesExactlyInAnyOrder(
            candidate -> assertThat(candidate).endsWith("!= \"delivered\"."),
            witness -> assertThat(witness).endsWith(" = \"delivered\"."));
    assertThat(Plans.sends(plan, 0))
        .containsExactly(
            "missing/candidates(parcel, depot, at) to 1 by [parcel]",
            "scan/parcel,at(parcel, at) to 1 by [parcel]");
  }

  @Test
  void aWitnessThatGoesElsewhereTooIsSentInFull() {
    String both =
        Analyzed.example("missing").text()
            + Analyzed.example("reached").text()
            + ".decl lull(t: time) .output lull lull(t) :- missing(_, _, t), !{ scan{parcel: p, at: u}, t + strlen(p) < u, u < t + 1s }.";
    assertThat(Plans.steps(Plans.plan(both, Plans.SHARDED), 0))
        .contains("join scan/parcel,at(p, u) :- scan(p, _, u, _, _, _, _).");
  }

  @Test
  void aShardDerivesWhatFollowsFromTuplesThatItGetsAnyway() {
    assertThat(Plans.sends(example("late_per_route"), 0))
        .containsExactly("late(parcel, route, hour) to 1 by [route]");
  }

  @Test
  void recursionPivotsOnAColumnThatItKeeps() {
    assertThat(Plans.sends(example("reached"), 0))
        .containsExactly("dispatch/arranged(parcel, depot, next, at) to 1 by [parcel]");
  }

  @Test
  void recursionWithoutSuchAColumnIsGathered() {
    assertThat(Plans.sends(example("../benchmark/missing_unless_contained"), 0))
        .filteredOn(send -> send.endsWith("by []"))
        .isNotEmpty()
        .allMatch(send -> send.matches("packed/arranged.*\\(item, container, at\\).*"));
  }

  @Test
  void programsThatGatherOneStreamByOneKeyShareItsArrangement() {
    Stream<ArrangementSpec> gathered =
        Stream.of("a", "b", "c", "d", "e")
            .map(
                item ->
                    plan(
                        """
                        r(c) :- packed{item: "%s", container: c}.
                        r(o) :- r(c), packed{item: c, container: o}."""
                            .formatted(item)))
            .flatMap(plan -> plan.stages().get(1).tables().stream())
            .flatMap(table -> table.arranged().stream());
    assertThat(gathered.distinct()).singleElement().matches(spec -> spec.home().isPresent());
  }

  @Test
  void onlyTheSurvivorsOfTheFirstNegationFollowContainers() {
    Plan plan = example("../benchmark/missing_unless_contained");
    assertThat(Plans.sends(plan, 0))
        .filteredOn(send -> send.startsWith("scan/") || send.startsWith("missing/"))
        .isNotEmpty()
        .allMatch(send -> send.endsWith("by [parcel]"));
    assertThat(Plans.sends(plan, 1))
        .containsExactlyInAnyOrder(
            "missing/passed(parcel, at) to 2 by []", "missing/passed(parcel, at) to 4 by []");
    assertThat(Plans.sends(plan, 2))
        .containsExactly("inside/ends(container, linked) to 3 by [container]");
    assertThat(Plans.sends(plan, 3)).containsExactly("scan/linked(parcel, at) to 4 by []");
  }

  @Test
  void aStreamThatIsGatheredWholeIsNotSpreadAsWell() {
    Plan plan =
        plan(
            "r(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u < t + 1h }, !{ scan{at: v}, t < v, v < t + 1s }.");
    assertThat(Plans.sends(plan, 0)).allMatch(send -> send.endsWith("to 1 by []"));
  }

  @Test
  void programsThatMustGatherDoSoOnDifferentShards() {
    var homes = new HashSet<Integer>();
    for (int seconds = 1; seconds <= 40; seconds++) {
      Plan plan =
          plan(
              "r(p) :- scan{parcel: p, at: t}, !{ scan{at: u}, t < u, u < t + %ds }."
                  .formatted(seconds));
      List<Integer> own =
          plan.stages().getFirst().sends().stream()
              .map(send -> ((Send.ByKey) send).home())
              .distinct()
              .toList();
      assertThat(own).hasSize(1);
      homes.addAll(own);
    }
    assertThat(homes).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void aDepotLeavesAJoinToTheShardThatGetsItsInputs() {
    Plan plan =
        Plans.plan(
            """
            .decl leg(w: time, a: symbol, b: symbol)
            leg(w, a, b) :- dispatch{depot: a, next: b, at: t}, w = bucket(t, 1d).
            .decl peer(w: time, a: symbol, b: symbol) .output peer
            peer(w, a, b) :- leg(w, x, a), leg(w, x, b).
            peer(w, a, b) :- leg(w, x, a), peer(w, x, y), leg(w, y, b).
            """,
            Plans.SHARDED);
    assertThat(Plans.sends(plan, 0)).containsExactly("leg(w, a, b) to 1 by [w]");
  }

  @Test
  void candidatesFromTicksGoToTheirWitnesses() {
    Plan plan = example("no_deliveries");
    assertThat(Plans.sends(plan, 0)).containsExactly("scan/name,w(name, w) to 2 by [name]");
    assertThat(Plans.sends(plan, 1))
        .containsExactly("no_deliveries/candidates/routed(name, w) to 2 by [name]");
  }

  @Test
  void witnessesGoToEveryShardThatHasAStaticCandidate() {
    assertThat(Plans.sends(plan("r(d) :- region(d, _), !{ customs{depot: d, at: t}, t < 9 }."), 0))
        .containsExactly("customs/depot(depot) to all of 1");
  }

  @Test
  void aRelationUnderTwoKeysHasTwoNames() {
    Plan plan =
        plan(
            """
            .decl in(i: symbol, c: symbol) in(i, c) :- packed{item: i, container: c}.
            r(c) :- in(i, c), in(c, o), i != o.
            """);
    assertThat(Plans.sends(plan, 0))
        .containsExactly("in(i, c) to 1 by [c]", "in/routed(i, c) to 1 by [i]");
  }

  @Test
  void aSummaryIsBroadcastRatherThanAStreamGathered() {
    Plan plan =
        plan(
            """
            .decl load(w: time, n: number)
            load(w, n) :- tick(1h, w), n = count : { customs{at: t}, bucket(t, 1h) = w }.
            r(p) :- load(w, n), n > 9, dispatch{parcel: p, at: t}, w <= t, t < w + 1h.
            """);
    assertThat(Plans.sends(plan, 2)).containsExactly("load(w, n) to all of 3");
    assertThat(Plans.sends(plan, 0)).noneMatch(send -> send.endsWith("by []"));
  }

  @Test
  void saysWhereARuleRuns() {
    List<Rule> rules = Analyzed.program(Analyzed.example("missing").text()).rules();
    Plan plan = Plans.plan(Analyzed.example("missing").text(), Plans.SHARDED);
    assertThat(new Whereabouts(plan).of(rules.getFirst()))
        .containsExactly("at each depot", "on a shard, by parcel");
  }
}
