package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The verdict is found on tokens, and only the candidates that are shown are disclosed. */
class WhyDisclosesTest {
  private static final String NO_LATER_SCAN = "!{ scan{parcel: p, at: u}, t < u, u <= t + 24h }";

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          LesserPromisesTest.schemaText(),
          Map.of("route_stop", List.of(), "region", List.of()),
          1);

  WhyDisclosesTest() throws IOException {}

  @Test
  void candidatesThatAreNotShownStayHidden() {
    Deployment missing = fleet.deploy("missing", example("missing"), StartPoint.BEGINNING);
    scanManyParcels();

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

  @Test
  void soDoTheyIfAnotherRuleHasAConstantInThatColumn() {
    String source =
        """
        .decl o(p: symbol, t: time) .output o
        o(p, t) :- scan{parcel: p, at: t}, %1$s.
        o("some", t) :- scan{parcel: p, at: t}, %1$s.
        """
            .formatted(NO_LATER_SCAN);
    Deployment mixed = fleet.deploy("mixed", source, StartPoint.BEGINNING);
    scanManyParcels();

    assertThat(fleet.why(mixed, "o", Map.of()).verdict()).isEqualTo(Explanation.Verdict.WAITING);
    assertThat(LesserPromisesTest.disclosed(fleet.world))
        .as("only what is shown is disclosed")
        .isLessThanOrEqualTo(20);
  }

  @Test
  void soDoTheyIfAnotherRuleGivesTheSameVariableOpenValues() {
    String source =
        """
        .decl o(t: time) .output o
        o(t) :- scan{parcel: p, at: t}, %s.
        o(t) :- scan{route: p, at: t}, %s.
        """
            .formatted(NO_LATER_SCAN, NO_LATER_SCAN.replace("parcel", "route"));
    Deployment mixed = fleet.deploy("mixed", source, StartPoint.BEGINNING);
    scanManyParcels();

    assertThat(fleet.why(mixed, "o", Map.of()).verdict()).isEqualTo(Explanation.Verdict.WAITING);
    assertThat(LesserPromisesTest.disclosed(fleet.world))
        .as("only what is shown is disclosed")
        .isLessThanOrEqualTo(20);
  }

  @Test
  void nothingIsDisclosedForAProgramThatHasBeenRemoved() {
    Deployment missing = fleet.deploy("missing", example("missing"), StartPoint.BEGINNING);
    scanManyParcels();
    fleet.catalog.apply(new Change.RemoveProgram(missing.id()));
    fleet.world.run(3_000);

    assertThatThrownBy(() -> fleet.why(missing, "missing", Map.of("depot", "d000")))
        .hasMessageContaining("was removed");
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isZero();
  }

  private void scanManyParcels() {
    for (int i = 0; i < 200; i++) {
      fleet.play(
          new Fact("scan", "d000", HOUR, List.of("P" + i, "d000", HOUR, "r", "arrive", 0L, "")));
    }
    fleet.closeAll(3 * HOUR, "d000", "d001", "d002");
  }
}
