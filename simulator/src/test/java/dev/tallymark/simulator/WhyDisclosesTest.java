package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The verdict is found on tokens, and only the candidates that are shown are disclosed. */
class WhyDisclosesTest {
  @Test
  void candidatesThatAreNotShownStayHidden() throws IOException {
    var fleet =
        new QuestionFleet(
            1,
            LesserPromisesTest.schemaText(),
            Map.of("route_stop", List.of(), "region", List.of()),
            1);
    Deployment missing = fleet.deploy("missing", example("missing"), StartPoint.BEGINNING);
    for (int i = 0; i < 200; i++) {
      fleet.play(
          new Fact("scan", "d000", HOUR, List.of("P" + i, "d000", HOUR, "r", "arrive", 0L, "")));
    }
    fleet.closeAll(3 * HOUR, "d000", "d001", "d002");

    Explanation why = fleet.why(missing, "missing", Map.of("depot", "d000"));
    assertThat(why.verdict()).isEqualTo(Explanation.Verdict.WAITING);
    assertThat(why.facts())
        .hasSize(10)
        .allMatch(
            fact ->
                fact.row().get("parcel") instanceof Term.Symbol(String parcel)
                    && parcel.matches("P\\d+"));
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isBetween(10L, 20L);
  }
}
