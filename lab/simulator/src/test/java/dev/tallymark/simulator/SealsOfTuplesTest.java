package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A tuple that holds is listed with the seal of its insertion, however old that is. */
class SealsOfTuplesTest {
  @Test
  void itsEvidenceOutlastsTheRetentionOfAnswers() {
    var fleet = new OfficeFleet(1, 2, 2, 1);
    fleet.nodes.catalog.apply(
        new Change.Retain(OptionalLong.of(1_000 * HOUR), OptionalLong.of(10 * HOUR)));
    Deployment held =
        fleet.deploy(
            "held",
            """
            .state o(parcel: symbol)
            .output o
            +o(p) @ t :- scan{parcel: p, at: t, status: "hold"}.
            -o(p) @ t :- scan{parcel: p, at: t, status: "release"}.
            """);
    fleet.send("scan", "P", "d000", HOUR, "hold");
    fleet.nodes.world.setWallMillis(100 * HOUR);
    fleet.close(100 * HOUR, "d000", "d001");
    fleet.nodes.world.run(120_000);
    List<Tally.Answer> tuples =
        fleet.current("t0", held, Optional.empty(), 10).orElseThrow().tuples();
    assertThat(tuples).hasSize(1);

    assertThat(fleet.nodes.tally("t0").node().evidence(tuples.getFirst().seal().orElseThrow()))
        .as("the evidence of a tuple that holds")
        .isInstanceOf(Tally.Marks.class);
  }

  @Test
  @KnownBug("the seal of the deletion")
  void theDeletionOfATupleThatOnlyOldRulesHeldHasOneToo() {
    var fleet = new OfficeFleet(1, 2, 2, 1);
    String held =
        """
        .state o(parcel: symbol) .output o
        +o(p) @ t :- scan{parcel: p, at: t, status: "hold"}.
        -o(p) @ t :- scan{parcel: p, at: t, status: "release"}.
        """;
    Deployment program = fleet.deploy("held", held);
    fleet.send("scan", "P", "d000", HOUR, "hold");
    fleet.send("scan", "P", "d001", 2 * HOUR, "cleared");
    fleet.close(3 * HOUR, "d000", "d001");
    fleet.nodes.settle();
    new Reviser(fleet.nodes, "t0").replace(program, held.replace("release", "cleared"));
    fleet.close(4 * HOUR, "d000", "d001");
    fleet.nodes.world.run(20_000);

    List<Tally.Answer> changes = fleet.answers("t0", program);
    assertThat(changes).hasSize(2);
    assertThat(changes.getLast().seal()).as("the seal of the deletion").isPresent();
  }
}
