package dev.tallymark.analyzer.place;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionsTest {
  private static final String HELD =
      """
      .state held(parcel: symbol)
      +held(p) @ t :- customs{parcel: p, at: t, action: "hold"}.
      -held(p) @ t :- customs{parcel: p, at: t, action: "release"}.
      """;

  private static List<String> compactions(String rules) {
    Plan plan = Plans.plan(".decl r(p: symbol, t: time) .output r\n" + rules, Plans.SHARDED);
    return plan.stages().stream()
        .flatMap(stage -> stage.compactions().stream())
        .map(PlanText::of)
        .toList();
  }

  @Test
  void anInsertGoesOnceEveryReadBeforeItsSuccessorIsDone() {
    assertThat(compactions(HELD + "r(p, t) :- scan{parcel: p, at: t}, held(p) @ t - 1h."))
        .satisfiesExactly(
            first -> assertThat(first).startsWith("supersede +held by +held"),
            second -> assertThat(second).startsWith("supersede +held by -held"))
        .allMatch(text -> text.contains("scan at all through @ + 1h"));
  }

  @Test
  void aStateThatMayBeReadAtAnyPastTimeKeepsItsHistory() {
    assertThat(compactions(HELD + "r(p, t) :- scan{parcel: p, at: t, due: x}, held(p) @ x."))
        .noneMatch(text -> text.startsWith("supersede"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(p, u) :- scan{parcel: p, at: t}, customs{parcel: p, at: u}, u < t.",
        "r(p, m) :- scan{parcel: p, at: t}, m = min u : { customs{parcel: p, at: u}, u < t }.",
        "r(p, t) :- scan{parcel: p, at: t}, 2 = count : { customs{parcel: p, at: u}, u < t }.",
        "r(p, t) :- scan{parcel: p, at: t, due: x}, customs{parcel: p, at: u}, u < t, u != x."
      })
  void aRowThatALaterOneCannotStandInForStays(String rule) {
    assertThat(compactions(rule)).noneMatch(text -> text.startsWith("supersede"));
  }

  @Test
  void answersThatNoTimeBoundsAreLeftToTheAnswerLog() {
    assertThat(compactions("r(p, x) :- scan{parcel: p, at: t, due: x}, t > x."))
        .containsExactly("keep the latest 65536 of r");
  }

  @Test
  void whatARecursionDerivesIsNeverForgotten() {
    assertThat(Plans.example("reached", Plans.SHARDED).stages())
        .allMatch(
            stage ->
                stage.compactions().stream().noneMatch(one -> one.relation().equals("reached")));
  }
}
