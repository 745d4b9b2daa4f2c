package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What the fleet still refuses, though an operator may well ask for it (K28, K29). */
class LimitsThatStayTest {
  @Test
  void aReaderOfAllHistoryDoesNotKeepATableFromChanging() {
    var fleet = new ScriptedFleet(2, 2, 1);
    var admin = new Reviser(fleet, "t0");
    admin.deploy(
        "ever",
        """
        .decl ever(parcel: symbol, region: symbol)
        .output ever
        ever(p, r) :- scan{parcel: p, depot: d}, dispatch{parcel: p}, region(d, r).
        """);
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(HOUR, HOUR));
    fleet.settle();

    assertThat(admin.putRegion("north")).isEqualTo(done(5 * HOUR, "ever"));
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.tally("t1").crash();
    fleet.tally("t1").start();
    fleet.world.run(60_000);
    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.tally(node).node().suspended(admin.now("ever")).orElseThrow())
          .contains("facts that are gone");
      assertThat(admin.progressAt(node, admin.now("ever"))).isEqualTo(5 * HOUR);
    }
    assertThat(admin.putRegion("south")).isEqualTo(done(9 * HOUR));
  }

  /** The catalog shows nothing of that program but a removed name. */
  @Test
  void noSuccessorJoinsBelowAnAnswerOfARemovedProgram() {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment program =
        fleet.deploy(
            "last",
            ".decl last(parcel: symbol) .output last last(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.");
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.close(Time.FOR_EVER, "d000");
    fleet.settle();
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("A"));
    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));

    fleet.catalog.apply(new Change.AddSite("d001", ScriptedFleet.site("d001"), "hash"));
    fleet.startDepot("d001");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().sites().values())
        .filteredOn(Site::isOpen)
        .allMatch(site -> site.joinedAt().getAsLong() >= 25 * HOUR);
  }

  @Test
  void aQuestionAboutOneDepotIsAnsweredWhileAnotherHasLeftAndIsOff() {
    var fleet =
        new QuestionFleet(1, ".stream scan(depot: symbol owner, at: time clock)", Map.of(), 1);
    fleet.play(new Fact("scan", "d000", 5, List.of("d000", 5L)));
    fleet.play(new Fact("scan", "d002", 7, List.of("d002", 7L)));
    fleet.closeAll(HOUR, "d000", "d001");
    fleet.closeAll(Time.FOR_EVER, "d002");
    fleet.world.run(30_000);
    var _ = fleet.world.network().isolate(ScriptedFleet.site("d002"));
    String source = ".decl at(at: time) .output at at(t) :- scan{depot: \"d000\", at: t}.";

    assertThat(fleet.finish(fleet.start(source, Optional.empty(), OptionalLong.empty())))
        .containsExactly(List.of("at", 5L));
    for (String other :
        List.of(
            source.replace("d000", "d002"),
            source.replace("\"d000\"", "_"),
            source + " at(t) :- scan{at: t}, t > 6.")) {
      assertThatThrownBy(() -> fleet.start(other, Optional.empty(), OptionalLong.empty()))
          .hasMessageContaining("These depots do not reply");
    }
  }
}
