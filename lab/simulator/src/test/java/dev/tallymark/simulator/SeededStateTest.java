package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A state of blinded values that holds a constant from the start. */
class SeededStateTest {
  private static final String SCHEMA =
      ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)";
  private static final String RULES =
      """
      .state held(p: symbol)
      +held("P") @ 0.
      +held(p) @ t :- scan{parcel: p, at: t, status: "hold"}.
      -held(p) @ t :- scan{parcel: p, at: t, status: "release"}.
      .decl o(p: symbol, t: time) .output o
      o(p, t) :- scan{parcel: p, at: t, status: "depart"}, %s.
      """;

  private final QuestionFleet fleet = new QuestionFleet(1, SCHEMA, Map.of(), 2);

  @Test
  void itCanBeRead() {
    assertThat(fleet.compile(RULES.formatted("held(p) @ t"), StartPoint.BEGINNING)).isPresent();
  }

  @Test
  void itCanBeReadUnderANegation() {
    assertThat(fleet.compile(RULES.formatted("!held(p) @ t"), StartPoint.BEGINNING))
        .as("the plan of a negated read")
        .isPresent();
  }
}
