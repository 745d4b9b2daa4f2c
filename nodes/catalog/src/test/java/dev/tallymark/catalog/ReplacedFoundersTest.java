package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LostChanges;
import dev.tallymark.node.fleet.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog starts although the depots' nodes of the founding are gone. */
class ReplacedFoundersTest {
  private static final String DEPOT = "d000";

  @Test
  void anOnlyVoterStartsAgain() {
    Cluster cluster = withRenewedSite(1);
    cluster.tallies.forEach(Machine::crash);

    expectACatalog(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void votersOnEmptyDisksGoOnFromTheCopiesOfNodesThatTheyDoNotKnow(int tallies) {
    Cluster cluster = withRenewedSite(tallies);
    cluster.tallies.forEach(Machine::wipe);

    expectACatalog(cluster);
  }

  @Test
  void aBackupNamesTheDepotsAndNodesThatTheCatalogHasLost() {
    var cluster = new Cluster(1, 3, 1);
    cluster.commit(add("a"));
    assertThat(cluster.agreesWithin(2_000)).isTrue();
    cluster.depots.forEach(Machine::crash);
    var voter = cluster.tallies.getFirst();
    cluster.propose(voter, new Change.AddSite("d001", List.of("d001-a", "d001-b"), "hash"));
    cluster.propose(voter, new Change.AddSpare(DEPOT, "new-a"));
    cluster.propose(voter, new Change.AddTally("t3"));
    Fleet backup = cluster.newest();
    cluster.tallies.forEach(Machine::wipe);
    cluster.depots.forEach(Machine::start);
    expectACatalog(cluster);

    Fleet now = cluster.newest();
    assertThat(
            LostChanges.of(cluster.genesis.fleet(), backup, now).orElseThrow().differencesFrom(now))
        .containsExactlyInAnyOrder("the depot d001", "the node new-a", "the node t3");
  }

  @Test
  void anOldDiskWaitsForTheOpenSitesOnceEveryFoundingOneIsWrittenOff() {
    var cluster = new Cluster(1, 1, 1);
    var voter = cluster.tallies.getFirst();
    List<String> site = List.of("d001-a", "d001-b");
    cluster.commit(new Change.AddSite("d001", site, "hash"));
    cluster.commit(new Change.Admit("d001", 5));
    site.forEach(
        node -> cluster.world.start(node, host -> Catalogs.follower(host, cluster.genesis)));
    cluster.depots.forEach(Machine::crash);
    assertThat(cluster.propose(voter, new Change.WriteOffSite(DEPOT, "fire", "admin")))
        .isEqualTo(Outcome.CHANGED);
    cluster.world.run(2_000);
    var oldDisk = voter.disk().copy();
    assertThat(cluster.propose(voter, add("a"))).isEqualTo(Outcome.CHANGED);
    cluster.world.run(2_000);

    Runnable mend = cluster.world.network().isolate(site);
    voter.restore(oldDisk);
    voter.start();
    cluster.world.run(10_000);
    mend.run();

    expectACatalog(cluster);
  }

  private static Cluster withRenewedSite(int tallies) {
    var cluster = new Cluster(1, tallies, 1);
    cluster.commit(add("a"));
    List<String> founders = site(cluster).nodes();
    for (String node : List.of("new-a", "new-b")) {
      cluster.commit(new Change.AddSpare(DEPOT, node));
      cluster.world.start(node, host -> Catalogs.follower(host, cluster.genesis));
    }
    cluster.commit(new Change.CreateLog(DEPOT, 7));
    cluster.commit(
        new Change.ChangePair(DEPOT, site(cluster).epoch(), site(cluster).owner(), "new-a"));
    cluster.commit(new Change.ChangePair(DEPOT, site(cluster).epoch(), "new-a", "new-b"));
    cluster.depots.forEach(Machine::crash);
    for (String node : founders) {
      assertThat(cluster.propose(cluster.tallies.getFirst(), new Change.RemoveSpare(DEPOT, node)))
          .isEqualTo(Outcome.CHANGED);
    }
    cluster.world.run(5_000);
    return cluster;
  }

  private static Site site(Cluster cluster) {
    return cluster.newest().sites().firstEntry().getValue();
  }

  private static void expectACatalog(Cluster cluster) {
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(60_000);

    assertThat(cluster.propose(cluster.tallies.getFirst(), add("b"))).isEqualTo(Outcome.CHANGED);
    assertThat(cluster.newest().programs()).containsOnlyKeys("a", "b");
  }
}
