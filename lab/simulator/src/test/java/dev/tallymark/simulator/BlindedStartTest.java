package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A program that is accepted for all its answers should be accepted for those after a start. */
class BlindedStartTest {
  /** With later stamps than its guards assume, the next run would take open rows for given. */
  @Test
  void aThresholdThatStreamsStillDoesAfterAStart() {
    var fleet =
        new QuestionFleet(
            1, RandomCases.BLINDED_SCHEMA, Map.of("region", List.of(), "quota", List.of()), 1);
    String source =
        """
        .decl out(p: symbol, t: time) .output out
        out("c", t) :- tick(4, t), n = count : { scan{parcel: p, at: t}, !{ move{parcel: p, at: u}, t <= u, u <= t + 2 } }.
        out(p, t) :- scan{parcel: p, at: t}, !{ out(c, s), t - 3 <= s, s < t, pack{item: p, container: c, at: s} }.
        """;
    Deployment program = fleet.deploy("p", source, StartPoint.at(5));
    fleet.closeAll(8, "d000", "d001", "d002");
    fleet.world.run(10_000);

    List<Tally.Event> events =
        fleet.tally("t0").node().subscribe(program, Optional.empty(), () -> {}).poll(100);
    assertThat(ScriptedFleet.rowsOf(events)).contains(List.of("c", 8L));
  }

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
