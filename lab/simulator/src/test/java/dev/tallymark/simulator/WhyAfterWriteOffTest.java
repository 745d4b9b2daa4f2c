package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WhyAfterWriteOffTest {
  private static final String LOST =
      """
      .decl lost(parcel: symbol) .output lost
      lost(p) :- scan{parcel: p, depot: "d000", at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      """;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1, ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)", Map.of(), 1);

  @Test
  void aRowThatALostFactRefutedIsNotCalledDerived() {
    Deployment program = fleet.deploy("lost", LOST, StartPoint.BEGINNING);
    scan("found", "d000", 5);
    scan("lost", "d000", 5);
    scan("found", "d001", 6);
    fleet.closeAll(2 * HOUR, "d000", "d001", "d002");
    fleet.world.run(10_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);

    assertThat(fleet.why(program, "lost", Map.of("parcel", "lost")).verdict())
        .isEqualTo(Verdict.DERIVED);
    assertThatThrownBy(() -> fleet.why(program, "lost", Map.of("parcel", "found")))
        .isInstanceOf(QuestionFailed.class)
        .hasMessageContaining("d001")
        .hasMessageContaining("not among the answers");
  }

  private void scan(String parcel, String depot, long at) {
    fleet.play(new Fact("scan", depot, at, List.of(parcel, depot, at)));
  }
}
