package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.VersionGap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that have all lost their disks go on only at the operator's word. */
class EmptyVotersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void eachLossTakesOnePermitAtAnyVoter(int tallies) {
    Cluster cluster = found(tallies);
    for (Machine<Catalog> voter : cluster.voters()) {
      lose(cluster.voters());
      assertThatTheyWait(cluster);

      voter.disk().grant(Permit.LOSS_ACCEPTED);
      assertThatTheyGoOn(cluster, "after_" + voter.name());
    }
  }

  @Test
  void aFleetThatHasLostEveryDiskIsNotNew() {
    Cluster cluster = found(3);
    lose(cluster.all());

    assertThatTheyWait(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void norAreItsSitesOnceThatLossIsAccepted(int tallies) {
    Cluster cluster = found(tallies);
    assertThat(cluster.newest().membership().gaps()).isEmpty();
    lose(cluster.all());
    cluster.voters().getLast().disk().grant(Permit.LOSS_ACCEPTED);
    cluster.world.run(10_000);
    cluster.commit(Cluster.add("later"));

    assertThat(cluster.newest().membership().gaps()).anyMatch(VersionGap::followsALostLog);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void disksThatComeBackBeforeTheFirstChangeStillWin(int tallies) {
    Cluster cluster = found(tallies);
    List<Machine<Catalog>> voters = cluster.voters();
    List<FakeDisk.Copy> disks = voters.stream().map(voter -> voter.disk().copy()).toList();
    lose(cluster.all());
    voters.getLast().disk().grant(Permit.LOSS_ACCEPTED);
    cluster.world.run(10_000);
    assertThat(cluster.propose(voters.getFirst(), new Change.RemoveProgram(7)))
        .isEqualTo(Outcome.ALREADY_SO);
    cluster.world.run(3_000);

    voters.forEach(voter -> voter.restore(disks.get(voters.indexOf(voter))));
    voters.forEach(Machine::start);
    assertThatTheyGoOn(cluster, "later");
  }

  @Test
  @KnownBug("the programs of the disks that came back")
  void andThoseThatComeBackLaterLoseNothing() {
    Cluster cluster = found(3);
    List<String> before = List.copyOf(cluster.newest().programs().keySet());
    List<Machine<Catalog>> voters = cluster.voters();
    List<FakeDisk.Copy> disks = voters.stream().map(voter -> voter.disk().copy()).toList();
    lose(cluster.all());
    voters.getLast().disk().grant(Permit.LOSS_ACCEPTED);
    cluster.world.run(10_000);
    cluster.commit(Cluster.add("later"));
    cluster.world.run(3_000);

    voters.forEach(voter -> voter.restore(disks.get(voters.indexOf(voter))));
    voters.forEach(Machine::start);
    cluster.world.run(30_000);

    assertThat(cluster.newest().programs().keySet())
        .as("the programs of the disks that came back")
        .containsAll(before);
  }

  @Test
  void aSnapshotKeepsALossThatHasLeftNoGapYet() {
    Fleet genesis = new Cluster(1, 1, 2).genesis.fleet();
    var ledger = new Ledger(genesis);
    ledger.noteLossOfEveryCopy();
    Ledger restored = Ledger.restore(genesis, ledger.save(genesis));

    assertThat(restored.apply(new Proposal(1, 0, Cluster.add("first")))).isEqualTo(Outcome.CHANGED);
    assertThat(restored.fleet().membership().gaps()).anyMatch(VersionGap::followsALostLog);
  }

  @Test
  void newMachinesFoundNoFleetThatADepotRemembers() {
    Cluster cluster = found(3);
    lose(cluster.voters());
    cluster.voters().forEach(voter -> voter.disk().grant(Permit.FOUNDING));

    assertThatTheyWait(cluster);
  }

  @Test
  void aDiskThatComesBackEndsTheWaitWithAChangeThatNoDepotHas() {
    Cluster cluster = found(3);
    Machine<Catalog> voter = cluster.voters().getFirst();
    cluster.depots.forEach(Machine::crash);
    assertThat(cluster.propose(voter, Cluster.add("unheard"))).isEqualTo(Outcome.CHANGED);
    cluster.world.run(1_000);
    FakeDisk.Copy disk = voter.disk().copy();
    lose(cluster.voters());
    cluster.depots.forEach(Machine::start);
    assertThatTheyWait(cluster);

    voter.restore(disk);
    voter.start();
    assertThatTheyGoOn(cluster, "later");
    assertThat(cluster.propose(voter, Cluster.add("unheard"))).isEqualTo(Outcome.ALREADY_SO);
    assertThat(cluster.newest().version()).isLessThan(Catalogs.VERSION_LEAP);
  }

  private static Cluster found(int tallies) {
    var cluster = new Cluster(1, tallies, 2);
    cluster.voters().forEach(voter -> voter.disk().grant(Permit.FOUNDING));
    cluster.world.run(3_000);
    cluster.commit(Cluster.add("first"));
    cluster.world.run(3_000);
    return cluster;
  }

  private static void lose(List<Machine<Catalog>> machines) {
    machines.forEach(Machine::wipe);
    machines.forEach(Machine::start);
  }

  private static void assertThatTheyWait(Cluster cluster) {
    cluster.world.run(30_000);
    assertThat(cluster.propose(cluster.depots.getFirst(), Cluster.add("too soon")))
        .isEqualTo(Outcome.UNKNOWN);
    for (Machine<Catalog> voter : cluster.voters()) {
      assertThat(voter.node().trouble()).asString().contains("accept-loss " + voter.name());
    }
  }

  private static void assertThatTheyGoOn(Cluster cluster, String program) {
    cluster.world.run(5_000);
    cluster.commit(Cluster.add(program));
    assertThat(cluster.agreesWithin(5_000)).isTrue();
    for (Machine<Catalog> voter : cluster.voters()) {
      assertThat(voter.node().trouble()).isEmpty();
      assertThat(cluster.propose(voter, Cluster.add("first"))).isEqualTo(Outcome.ALREADY_SO);
    }
  }
}
