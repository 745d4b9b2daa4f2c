package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.oracle.random.RandomCases;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A program that is accepted for all its answers should be accepted for those after a start. */
class BlindedStartTest {
  @Test
  void aThresholdMayMatchParcelsWithAConstantThatAnotherRuleDerives() {
    var fleet =
        new QuestionFleet(
            1, RandomCases.BLINDED_SCHEMA, Map.of("region", List.of(), "quota", List.of()), 2);
    String source =
        """
        .decl named(p: symbol, t: time)
        named("a", t) :- scan{at: t}.
        .decl out(p: symbol) .output out
        out(p) :- quota(p, _), count : { move{parcel: p, at: t}, !{ named(p, u), u < t } } >= 2.
        """;

    assertThat(fleet.compile(source, StartPoint.BEGINNING)).isPresent();
    assertThat(fleet.compile(source, StartPoint.at(5))).as("with a start").isPresent();
  }
}
