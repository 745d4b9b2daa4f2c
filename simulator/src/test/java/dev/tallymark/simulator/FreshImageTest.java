package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both machines of a site go back to images that were taken just after they first met. */
class FreshImageTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void machinesThatGoBackToBeforeTheirLogWasRegisteredAcknowledgeNothing() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "hash"));
    fleet.settle();
    fleet.startDepot("d001");
    assertThat(
            fleet.world.runUntil(
                () -> requireNonNull(fleet.catalog.fleet().sites().get("d001")).log().isPresent(),
                10_000))
        .isTrue();
    List<FakeDisk.Copy> images =
        site("d001").stream().map(node -> fleet.member(node).disk().copy()).toList();
    fleet.scan("kept", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();

    Runnable connect = fleet.world.network().cut(site("d001"), List.of("t0", "t1"));
    fleet.world.after(1_000, connect);
    site("d001").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.world.after(
        100, () -> site("d001").forEach(node -> fleet.catalog.setCutOff(node, false)));
    for (int i = 0; i < images.size(); i++) {
      fleet.member(site("d001").get(i)).restore(images.get(i));
    }
    site("d001").forEach(node -> fleet.member(node).start());
    var replies = new ArrayList<Depot.Reply>();
    for (int tries = 0; tries < 200; tries++) {
      fleet.member("d001-a").call(node -> node.close(HOUR, Depot.ALL_STREAMS, replies::add));
      fleet.world.run(50);
    }

    assertThat(replies).isNotEmpty().noneMatch(Depot.Closed.class::isInstance);
    assertThat(fleet.member("d001-a").node().health()).asString().contains("old copy");
  }
}
