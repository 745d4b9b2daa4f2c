package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** K35: {@code why} on programs that the compiler accepts, but whose probes it may not. */
class MixedColumnQuestionsTest {
  private final QuestionFleet fleet =
      new QuestionFleet(
          1, RandomCases.BLINDED_SCHEMA, Map.of("region", List.of(), "quota", List.of()), 2);

  @Test
  void anOutputMayHoldParcelsAndOpenValuesInOneColumn() {
    Deployment program =
        fleet.deploy(
            "mixed",
            """
            .decl out(name: symbol, at: time)
            .output out
            out(to_string(n), w) :- scan{at: t}, w = bucket(t, 4), n = count : { scan{at: u}, bucket(u, 4) = w }.
            out(p, t) :- scan{parcel: p, at: t}, !{ move{parcel: p, at: u}, t < u, u <= t + 3 }.
            """,
            StartPoint.BEGINNING);
    fleet.play(new Fact("scan", "d000", 1, List.of("a", "d000", 1L, 1L, 1L, "x")));

    assertThat(verdict(program, Map.of("name", "a"))).isEqualTo(Verdict.WAITING.name());
    assertThat(verdict(program, Map.of("name", "1", "at", 0L))).isEqualTo(Verdict.WAITING.name());
    fleet.closeAll(9, "d000", "d001", "d002");
    assertThat(verdict(program, Map.of("name", "a"))).isEqualTo(Verdict.DERIVED.name());
    assertThat(verdict(program, Map.of("name", "1", "at", 0L))).isEqualTo(Verdict.DERIVED.name());
  }

  @Test
  void aRuleMayCountTheRowsThatATableHasForAParcel() {
    Deployment program =
        fleet.deploy(
            "listed",
            """
            .decl inside(item: symbol, container: symbol, at: time)
            inside(p, c, t) :- pack{at: t, item: p, container: c}.
            .decl out(quotas: number, at: time)
            .output out
            out(n, t) :- inside("a", c, t), n = count : { quota(c, _) }.
            """,
            StartPoint.BEGINNING);

    assertThat(verdict(program, Map.of("quotas", 2L, "at", 5L)))
        .isEqualTo(Verdict.NO_CANDIDATE.name());
  }

  /** The probe asks whether both aggregates hold, in one negation that the depots cannot decide. */
  @Test
  void orDoSoBesideAnAggregateOverOtherDepots() {
    Deployment program =
        fleet.deploy(
            "listed",
            """
            .decl out(at: time) .output out
            out(t) :- pack{at: t, item: p}, m = max u : { move{parcel: p, at: u}, u < t },
                      count : { quota(p, n) } >= 1.
            """,
            StartPoint.BEGINNING);
    assertThat(verdict(program, Map.of("at", 5L))).isEqualTo(Verdict.NO_CANDIDATE.name());

    fleet.play(new Fact("pack", "d000", 5, List.of(5L, "a", "b", "d000")));
    fleet.closeAll(9, "d000", "d001", "d002");
    assertThat(verdict(program, Map.of("at", 5L))).isEqualTo(Verdict.REFUTED.name());
  }

  @Test
  void aCountMayPutTheParcelsOfOneDepotInOrder() {
    Deployment program =
        fleet.deploy(
            "ordered",
            """
            .decl out(at: time) .output out
            out(t) :- pack{at: t, container: c, depot: d}, scan{parcel: c, depot: d},
                      n = count : { pack{at: u, item: i, depot: d}, u <= t - 2, t - 6 <= u, i <= c,
                                    !pack{at: u + 4, item: i, container: i} }.
            """,
            StartPoint.BEGINNING);

    assertThat(verdict(program, Map.of("at", 5L))).isEqualTo(Verdict.NO_CANDIDATE.name());
  }

  @Test
  void aRecursionMayMixAConstantWithParcels() {
    Deployment program =
        fleet.deploy(
            "chain",
            """
            .decl out(parcel: symbol, at: time) .output out
            out("a", t) :- move{at: t}, !{ pack{at: u}, u = t + 1 }.
            out(c, t) :- pack{at: t, item: i, container: c}, out(i, u), u < t.
            """,
            StartPoint.BEGINNING);

    assertThat(verdict(program, Map.of("at", 5L))).isEqualTo(Verdict.NO_CANDIDATE.name());

    fleet.play(new Fact("move", "d000", 1, List.of("a", "d000", "d001", 1L)));
    fleet.play(new Fact("pack", "d000", 5, List.of(5L, "a", "b", "d000")));
    fleet.play(new Fact("pack", "d000", 6, List.of(6L, "z", "y", "d000")));
    assertThat(verdict(program, Map.of("parcel", "b", "at", 5L))).isEqualTo(Verdict.WAITING.name());
    fleet.closeAll(9, "d000", "d001", "d002");
    assertThat(verdict(program, Map.of("parcel", "b", "at", 5L))).isEqualTo(Verdict.DERIVED.name());
    assertThat(verdict(program, Map.of("parcel", "y", "at", 6L))).isEqualTo(Verdict.REFUTED.name());
  }

  /** The probe joins the lookup to the fact of `pack`, and so also waits for that fact's close. */
  @Test
  void aRowIsNotRuledOutWhileOnlyTheProbeWaits() {
    var listed =
        new QuestionFleet(
            1,
            RandomCases.BLINDED_SCHEMA,
            Map.of("region", List.of(), "quota", List.of(List.of("a", 1L))),
            2);
    Deployment program =
        listed.deploy(
            "early",
            """
            .decl out(parcel: symbol, at: time) .output out
            out(p, t) :- pack{at: t, item: i, container: p, depot: "d001"},
                         n = count : { quota(i, j), scan{parcel: p, at: x, weight: j, depot: "d001"}, t - 15 < x, x <= t - 8 },
                         !{ scan{parcel: p, at: v, weight: 9}, t < v, v <= t + 100 + n }.
            """,
            StartPoint.BEGINNING);
    listed.play(new Fact("pack", "d001", 20, List.of(20L, "a", "b", "d001")));
    listed.play(new Fact("pack", "d001", 20, List.of(20L, "a", "c", "d001")));
    listed.play(new Fact("scan", "d001", 22, List.of("c", "d001", 22L, 22L, 9L, "x")));
    Map<String, Object> waits = Map.of("parcel", "b", "at", 20L);
    Map<String, Object> fails = Map.of("parcel", "c", "at", 20L);

    listed.closeAll(15, "d000", "d001", "d002");
    assertThat(verdict(listed, program, waits)).contains("cannot be ruled out");
    assertThat(verdict(listed, program, fails)).contains("cannot be ruled out");

    listed.closeAll(50, "d000", "d001", "d002");
    assertThat(verdict(listed, program, waits)).isEqualTo(Verdict.WAITING.name());
    assertThat(verdict(listed, program, fails)).isEqualTo(Verdict.REFUTED.name());

    listed.closeAll(500, "d000", "d001", "d002");
    assertThat(verdict(listed, program, waits)).isEqualTo(Verdict.DERIVED.name());
  }

  /** The program's plan never works the count out, since any count passes. A probe does. */
  @Test
  @KnownBug("blinded")
  void aCountThatDecidesNothingMayCompareAConstantWithParcels() {
    Deployment program =
        fleet.deploy(
            "idle",
            """
            .decl seen(parcel: symbol, at: time)
            seen("b", t) :- tick(5ms, t), !{ move{at: u}, u <= t }.
            seen(p, t) :- pack{item: p, at: t}, !{ seen(_, u), u < t }.
            .decl out(at: time) .output out
            out(t) :- scan{at: t}, n = count : { move{parcel: p, at: t}, !{ seen(q, t), q != p } }, n >= 0.
            """,
            StartPoint.BEGINNING);

    assertThat(verdict(program, Map.of("at", 4L))).isEqualTo(Verdict.NO_CANDIDATE.name());
  }

  /** The probe asks whether the count fails, which puts its lookup beneath a negation. */
  @Test
  @KnownBug("blinded")
  void aTestedCountMayLookUpABlindedValueOfADerivedRelation() {
    Deployment program =
        fleet.deploy(
            "bagged",
            """
            .decl bag(item: symbol, container: symbol, at: time)
            bag(i, p, t) :- pack{at: t, item: i, container: p, depot: "d001"}.
            .decl out(parcel: symbol, at: time) .output out
            out(p, t) :- bag(i, p, t),
                         count : { quota(i, k), scan{parcel: p, at: u, weight: k}, t < u, u <= t + 8 } >= 3.
            """,
            StartPoint.BEGINNING);

    assertThat(verdict(program, Map.of("at", 4L))).isEqualTo(Verdict.NO_CANDIDATE.name());
  }

  private String verdict(Deployment program, Map<String, Object> row) {
    return verdict(fleet, program, row);
  }

  private static String verdict(QuestionFleet fleet, Deployment program, Map<String, Object> row) {
    try {
      return fleet.why(program, "out", row).verdict().name();
    } catch (QuestionFailed refused) {
      return String.valueOf(refused.getMessage());
    }
  }
}
