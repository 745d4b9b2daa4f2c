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

  private String verdict(Deployment program, Map<String, Object> row) {
    try {
      return fleet.why(program, "out", row).verdict().name();
    } catch (QuestionFailed refused) {
      return String.valueOf(refused.getMessage());
    }
  }
}
