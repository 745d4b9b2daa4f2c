package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A tally node goes back to a disk from before a replacement, and reaches no quorum (W10). */
class OldDiskRulesTest {
  private final ScriptedFleet fleet = new ScriptedFleet(3, 3, 1);
  private final Reviser admin = new Reviser(fleet, "t1");
  private final Deployment program = admin.deploy("hit", hits("arrive"));

  @Test
  void itGivesNoAnswerOfTheReplacedRules() {
    replaceAndGoBack(() -> {});

    assertThat(admin.rowsAt("t0", program)).isEmpty();
    assertThat(admin.progressAt("t0", program)).isLessThanOrEqualTo(2_000);
    assertThat(fleet.tally("t0").node().health()).isInstanceOf(Health.NotServing.class);
    expectHealing();
  }

  @Test
  void oneDepotThatIsAsStaleDoesNotMisleadIt() {
    List<String> stale = ScriptedFleet.site("d000");
    stale.forEach(node -> fleet.catalog.setCutOff(node, true));

    replaceAndGoBack(
        () ->
            List.of("d001", "d002")
                .forEach(
                    depot -> fleet.world.network().cut(List.of("t0"), ScriptedFleet.site(depot))));

    assertThat(admin.rowsAt("t0", program)).isEmpty();
    stale.forEach(node -> fleet.catalog.setCutOff(node, false));
    expectHealing();
  }

  @Test
  void aReplacementWaitsUntilHalfOfTheSitesKnowOfIt() {
    Stream.of("d000", "d001")
        .flatMap(depot -> ScriptedFleet.site(depot).stream())
        .forEach(node -> fleet.catalog.setCutOff(node, true));

    assertThat(admin.replace(program, hits("depart"), 2_000))
        .isEqualTo(new ReplaceOutcome.TooFewDepots());
    assertThat(admin.now("hit")).isEqualTo(program);
  }

  @Test
  void aNodeThatHasMissedNothingGoesOnWithoutAQuorum() {
    admin.replace(program, hits("depart"), 2_000);
    fleet.catalog.setDown(true);
    List.of("t0", "t1", "t2").forEach(node -> fleet.tally(node).crash());
    fleet.tally("t0").start();
    fleet.scan("new", "d000", 3_000, "depart");
    fleet.close(4_000, "d000", "d001", "d002");
    fleet.world.run(20_000);

    assertThat(admin.rowsAt("t0", program)).containsExactly("new v2");
  }

  @Test
  void itLearnsFromTheDepotsThatAProgramHasBeenRemoved() {
    Deployment other = admin.deploy("other", hits("arrive"));
    var old = fleet.tally("t0").disk().copy();
    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));
    admin.deploy("hit", hits("depart"));
    fleet.catalog.setCutOff("t0", true);
    fleet.world.network().cut(List.of("t0"), List.of("t1", "t2"));
    fleet.tally("t0").restore(old);
    fleet.tally("t0").start();
    fleet.scan("A", "d000", 100, "arrive");
    fleet.world.run(20_000);

    assertThat(fleet.tally("t0").node().isKnownToBeRemoved(program)).isTrue();
    assertThat(fleet.tally("t0").node().isKnownToBeRemoved(other)).isFalse();
  }

  /** Two of its three sites are stale, and the other two of the present four saved the fence. */
  @Test
  void mostOfTheSitesThatItKnowsDoNotMisleadItOnceADepotHasJoined() {
    fleet.close(1_000, "d000", "d001", "d002");
    fleet.world.run(20_000);
    var old = fleet.tally("t0").disk().copy();
    fleet.catalog.apply(new Change.AddSite("d003", ScriptedFleet.site("d003"), "hash"));
    fleet.startDepot("d003");
    fleet.world.run(20_000);
    Stream.of("d000", "d001")
        .flatMap(depot -> ScriptedFleet.site(depot).stream())
        .forEach(node -> fleet.catalog.setCutOff(node, true));
    assertThat(admin.replace(program, hits("depart"), 2_000)).isEqualTo(done(2_000, "hit"));

    fleet.catalog.setCutOff("t0", true);
    fleet.world.network().cut(List.of("t0"), List.of("t1", "t2"));
    fleet.world.network().cut(List.of("t0"), ScriptedFleet.site("d002"));
    fleet.tally("t0").restore(old);
    fleet.tally("t0").start();
    fleet.scan("old", "d000", 3_000, "arrive");
    fleet.world.run(20_000);

    assertThat(admin.rowsAt("t0", program)).isEmpty();
  }

  /** The other two nodes of d000 have saved the fence, and d001 is stale and streams. */
  @Test
  void norDoesAMemberThatASpareHasReplaced() {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    fleet.close(1_000, "d000", "d001", "d002");
    fleet.world.run(20_000);
    var old = fleet.tally("t0").disk().copy();
    List.of("d000-a", "d001-a", "d001-b").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.world.network().cut(List.of("d000-a"), List.of("d000-b", "d000-c"));
    fleet.world.run(20_000);
    assertThat(admin.replace(program, hits("depart"), 2_000)).isEqualTo(done(2_000, "hit"));

    fleet.catalog.setCutOff("t0", true);
    fleet
        .world
        .network()
        .cut(List.of("t0"), List.of("t1", "t2", "d000-b", "d000-c", "d002-a", "d002-b"));
    fleet.tally("t0").restore(old);
    fleet.tally("t0").start();
    fleet.scan("old", "d001", 3_000, "arrive");
    fleet.world.run(20_000);

    assertThat(admin.rowsAt("t0", program)).isEmpty();
  }

  private void replaceAndGoBack(Runnable beforeTheStart) {
    fleet.close(1_000, "d000", "d001", "d002");
    fleet.world.run(20_000);
    var old = fleet.tally("t0").disk().copy();
    assertThat(admin.replace(program, hits("depart"), 2_000)).isEqualTo(done(2_000, "hit"));
    fleet.catalog.setCutOff("t0", true);
    fleet.world.network().cut(List.of("t0"), List.of("t1", "t2"));
    fleet.tally("t0").restore(old);
    beforeTheStart.run();
    fleet.tally("t0").start();
    fleet.scan("old", "d000", 3_000, "arrive");
    fleet.scan("new", "d000", 3_000, "depart");
    fleet.world.run(15_000);
  }

  private void expectHealing() {
    fleet.catalog.setCutOff("t0", false);
    fleet.world.network().heal();
    fleet.close(4_000, "d000", "d001", "d002");
    fleet.world.run(30_000);
    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(admin.rowsAt(node, program)).containsExactly("new v2");
    }
  }
}
