package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.explain.Analyzed;
import org.junit.jupiter.api.Test;

class WaitsOfRowTest {
  private static final String SCAN = "o(p, x) :- scan{parcel: p, at: t, due: x, route: r}, ";
  private static final String UNSEEN = "!{ scan{parcel: p, at: u}, t < u, u <= x }";
  private static final String LATE = SCAN + UNSEEN + ". ";

  @Test
  void aRowTellsAWaitThatEndsAtItsOwnColumn() {
    assertThat(tells(LATE)).isTrue();
    assertThat(tells(LATE.replace("<= x", "<= x + 1h"))).isTrue();
    assertThat(tells(LATE + SCAN + "route_stop(r, _), " + UNSEEN + ".")).isTrue();
  }

  @Test
  void itTellsNoWaitThatCanDifferBetweenTwoDerivations() {
    assertThat(tells(LATE.replace("o(p, x)", "o(p, t)"))).as("another column").isFalse();
    assertThat(tells(LATE + LATE.replace("<= x", "<= x + 1h"))).as("two windows").isFalse();
    assertThat(tells(LATE + SCAN + "route_stop(r, _).")).as("a rule with no wait").isFalse();
    assertThat(tells(SCAN + "!{ route_stop(r, e), scan{parcel: p, depot: e, at: u}, u <= x }."))
        .as("a wait that may name no depot")
        .isFalse();
    String beneath = ".decl q(p: symbol, t: time) " + LATE.replace("o(p, x)", "q(p, t)");
    assertThat(tells(beneath + SCAN + "q(p, t), " + UNSEEN + ".")).as("a wait beneath").isFalse();
  }

  private static boolean tells(String rules) {
    Analysis analysis = Analyzed.analysis(".decl o(p: symbol, x: time) .output o " + rules);
    return WaitsOfRow.areTheSame(analysis, analysis, "o");
  }
}
