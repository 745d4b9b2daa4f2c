package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A probe has the count without the negation, and then nothing waits for the count's ticks. */
class WhyOfInnerTicksTest {
  private static final String SCHEMA =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)\n";

  private static final String RESTING =
      """
      .decl resting(parcel: symbol, hours: number) .output resting
      resting(p, n) :- scan{parcel: p, at: t}, n = count : { tick(1h, w), t < w, w <= t + 2h },
                       !{ scan{parcel: p, at: u}, t < u, u <= t + 2h }.
      """;

  private final QuestionFleet fleet = new QuestionFleet(1, SCHEMA, Map.of(), 2);
  private final Deployment resting = fleet.deploy("resting", RESTING, StartPoint.BEGINNING);

  @Test
  void aRowThatWaitsIsExplained() {
    scan("P", 1);
    closeAll(HOUR);

    assertThat(verdictOn("P")).isEqualTo(Verdict.WAITING);
  }

  @Test
  void soIsOneWithNoCandidate() {
    scan("P", 1);
    closeAll(5 * HOUR);

    assertThatCode(() -> assertThat(verdictOn("Q")).isEqualTo(Verdict.NO_CANDIDATE))
        .doesNotThrowAnyException();
  }

  @Test
  void andOneThatIsRefuted() {
    Deployment early =
        fleet.deploy("early", RESTING.replace("at: t},", "at: t}, t < 2,"), StartPoint.BEGINNING);
    scan("P", 1);
    scan("P", 2);
    closeAll(HOUR);

    assertThat(fleet.why(early, "resting", Map.of("parcel", "P")).verdict())
        .isEqualTo(Verdict.REFUTED);
  }

  @Test
  void andOneWhoseCountIsAnother() {
    scan("P", 1);
    closeAll(5 * HOUR);

    assertThat(fleet.why(resting, "resting", Map.of("parcel", "P", "hours", 3L)).verdict())
        .isEqualTo(Verdict.REFUTED);
  }

  private Verdict verdictOn(String parcel) {
    return fleet.why(resting, "resting", Map.of("parcel", parcel)).verdict();
  }

  private void scan(String parcel, long at) {
    fleet.play(new Fact("scan", "d000", at, List.of(parcel, "d000", at)));
  }

  private void closeAll(long through) {
    fleet.closeAll(through, "d000", "d001", "d002");
  }
}
