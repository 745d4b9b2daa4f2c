package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One depot is shut for long, and the only open one has ended a stream. */
class TwoSponsorsTest {
  @Test
  void aNewcomerJoinsThoughTheDepotThatIsShutHasEndedAStreamToo() {
    var fleet = new ScriptedFleet(2, 2, 1);
    fleet.world.setWallMillis(2 * HOUR);
    fleet.close(HOUR, "d000", "d001");
    fleet.closeOneStream("dispatch", Time.FOR_EVER, "d000");
    fleet.closeOneStream("dispatch", Time.FOR_EVER, "d001");
    fleet.closeOneStream("packed", Time.FOR_EVER, "d001");
    fleet.closeAhead(2000 * HOUR, "d000");
    fleet.settle();

    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.world.run(30_000);

    assertThat(requireNonNull(fleet.catalog.fleet().sites().get("d002")).joinedAt())
        .as("the newcomer's admission")
        .hasValue(HOUR);
    var log = fleet.member("d002-a").node().log();
    var marks = log.prefix(log.length()).marks();
    assertThat(List.of("scan", "packed", "dispatch"))
        .map(stream -> marks.get(ScriptedFleet.SCHEMA.streamNumber(stream)).through())
        .containsExactly(HOUR, 2000 * HOUR, Time.FOR_EVER);
  }

  @Test
  void aNewcomerTakesOnNeitherTheShutdownNorTheEnd() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.world.setWallMillis(2 * HOUR);
    fleet.close(HOUR, "d000", "d001");
    fleet.closeAhead(2000 * HOUR, "d000");
    fleet.closeOneStream("packed", Time.FOR_EVER, "d001");
    fleet.settle();

    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.world.run(30_000);

    assertThat(requireNonNull(fleet.catalog.fleet().sites().get("d002")).joinedAt()).hasValue(HOUR);
    var log = fleet.member("d002-a").node().log();
    int packed = ScriptedFleet.SCHEMA.streamNumber("packed");
    assertThat(log.prefix(log.length()).marks().get(packed).through())
        .as("answers may have relied on that stream so far")
        .isEqualTo(2000 * HOUR);
    fleet.scan("lost", "d002", 3 * HOUR, "arrive");
    fleet.pack("item", "box", "d002", 2001 * HOUR);
    fleet.close(30 * HOUR, "d001", "d002");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d002", 3 * HOUR));
  }
}
