package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both machines of a site go back to images that were taken just after they first met. */
class FreshImageTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void machinesThatGoBackToBeforeTheirLogWasRegisteredAcknowledgeNothing() {
    goBackTo(imagesBeforeRegistration(), 100);

    assertThatNothingIsAcknowledged();
  }

  @Test
  void norIfTheOwnerRestartsBeforeItLearnsThatTheLogIsRegistered() {
    goBackTo(imagesBeforeRegistration(), 600);
    fleet.world.run(450);
    fleet.member("d001-a").crash();
    fleet.member("d001-a").start();

    assertThatNothingIsAcknowledged();
  }

  @Test
  void machinesThatGoBackToBeforeTheirDepotWasAdmittedAcknowledgeNothing() {
    startWithoutAdmission();
    List<FakeDisk.Copy> images = images();
    setCutOffFromCatalog("d000", false);
    fleet.settle();
    goBackTo(images, 2_000);

    assertThatNothingIsAcknowledged();
  }

  @Test
  void aSiteThatRestartsBeforeItsAdmissionSaysWhatItWaitsForAndThenServes() {
    startWithoutAdmission();
    site("d001").forEach(node -> fleet.member(node).powerCut());
    site("d001").forEach(node -> fleet.member(node).start());
    fleet.settle();
    for (String node : site("d001")) {
      assertThat(fleet.member(node).node().health()).asString().contains("to be admitted");
    }

    setCutOffFromCatalog("d000", false);
    fleet.settle();
    for (String node : site("d001")) {
      assertThat(fleet.member(node).node().health()).isInstanceOf(Health.Serving.class);
    }
  }

  private void startWithoutAdmission() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    setCutOffFromCatalog("d000", true);
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "hash"));
    fleet.startDepot("d001");
    fleet.settle();
    assertThat(requireNonNull(fleet.catalog.fleet().sites().get("d001")).joinedAt()).isEmpty();
  }

  private List<FakeDisk.Copy> imagesBeforeRegistration() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "hash"));
    fleet.settle();
    fleet.startDepot("d001");
    assertThat(
            fleet.world.runUntil(
                () -> requireNonNull(fleet.catalog.fleet().sites().get("d001")).log().isPresent(),
                10_000))
        .isTrue();
    return images();
  }

  private List<FakeDisk.Copy> images() {
    return site("d001").stream().map(node -> fleet.member(node).disk().copy()).toList();
  }

  /** The site works for a while first. Afterwards the catalog is heard sooner than any twin. */
  private void goBackTo(List<FakeDisk.Copy> images, long catalogAfterMillis) {
    fleet.scan("kept", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();

    Runnable connect = fleet.world.network().cut(site("d001"), List.of("t0", "t1"));
    fleet.world.after(catalogAfterMillis + 900, connect);
    setCutOffFromCatalog("d001", true);
    fleet.world.after(catalogAfterMillis, () -> setCutOffFromCatalog("d001", false));
    for (int i = 0; i < images.size(); i++) {
      fleet.member(site("d001").get(i)).restore(images.get(i));
    }
    site("d001").forEach(node -> fleet.member(node).start());
  }

  private void assertThatNothingIsAcknowledged() {
    var replies = new ArrayList<Depot.Reply>();
    for (int tries = 0; tries < 200; tries++) {
      fleet.member("d001-a").call(node -> node.close(HOUR, Depot.ALL_STREAMS, replies::add));
      fleet.world.run(50);
    }

    assertThat(replies).isNotEmpty().noneMatch(Depot.Closed.class::isInstance);
    assertThat(fleet.member("d001-a").node().health()).asString().contains("old copy");
  }

  private void setCutOffFromCatalog(String depot, boolean cutOff) {
    site(depot).forEach(node -> fleet.catalog.setCutOff(node, cutOff));
  }
}
