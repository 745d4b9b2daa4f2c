package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Explanation.Verdict;
import dev.tallymark.tally.why.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A row of a top is explained by the last value that has a place, and the rows that reach it. */
class WhyOfATopTest {
  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, grams: number)",
          Map.of(),
          2);
  private final Deployment heaviest =
      fleet.deploy(
          "p",
          """
          .decl o(hour: time, parcel: symbol, grams: number) .output o
          o(w, p, n) :- scan{at: t}, w = bucket(t, 1h),
                        n = top(2) g : { scan{parcel: p, at: u, grams: g}, bucket(u, 1h) = w }.
          """,
          StartPoint.BEGINNING);

  @Test
  void waitsAndThenIsDerivedOrRefuted() {
    for (long grams = 1; grams <= 3; grams++) {
      String depot = "d00" + (grams - 1);
      fleet.play(new Fact("scan", depot, grams, List.of("P" + grams, depot, grams, grams)));
    }
    assertThat(why("P3").verdict()).isEqualTo(Verdict.WAITING);

    fleet.closeAll(3_600_000, "d000", "d001", "d002");
    fleet.world.run(5_000);

    assertThat(why("P3").verdict()).isEqualTo(Verdict.DERIVED);
    Explanation refuted = why("P1");
    assertThat(refuted.verdict()).isEqualTo(Verdict.REFUTED);
    assertThat(refuted.tree().getFirst().all().flatMap(reason -> reason.value().stream()))
        .map(QuestionFleet::valueOf)
        .containsExactly(2L);
    assertThat(refuted.facts().stream().map(Reason::row).map(row -> row.get("parcel")))
        .map(QuestionFleet::valueOf)
        .containsExactlyInAnyOrder("P2", "P3");
    assertThat(why("P4").verdict()).isEqualTo(Verdict.NO_CANDIDATE);
  }

  private Explanation why(String parcel) {
    return fleet.why(heaviest, "o", Map.of("parcel", parcel));
  }
}
