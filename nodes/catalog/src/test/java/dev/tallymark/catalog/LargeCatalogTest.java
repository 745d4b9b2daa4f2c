package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class LargeCatalogTest {
  private final Cluster cluster = new Cluster(1, 4, 1);

  @Test
  void votersStartAgainOverLinesThatQueueLittleAndLoseSome() {
    fill();
    var parts = new int[1];
    var _ =
        cluster
            .world
            .network()
            .lose(
                message ->
                    message.body().length > 8 << 20
                        || (message.body().length > 1 << 17 && ++parts[0] % 17 == 0));
    cluster.voters().forEach(Machine::powerCut);
    cluster.voters().forEach(Machine::start);
    cluster.world.run(15_000);
    assertTakesAChange();
  }

  @Test
  void votersThatHaveTheCatalogDoNotSendItToEachOther() {
    fill();
    cluster.world.run(2000);
    cluster.world.network().throttle(10);
    long before = cluster.world.network().bytes();
    cluster.voters().forEach(Machine::powerCut);
    cluster.voters().forEach(Machine::start);
    cluster.world.run(5000);
    assertThat(cluster.world.network().bytes() - before).isLessThan(100_000);
    assertTakesAChange();
  }

  @Test
  void emptyNodesGetItOverThinLinesWithFewRepeats() {
    fill();
    cluster.world.run(2000);
    cluster.world.network().throttle(10);
    var parts = new int[1];
    var _ =
        cluster
            .world
            .network()
            .lose(message -> message.body().length > 1 << 17 && ++parts[0] % 17 == 0);
    long before = cluster.world.network().bytes();
    cluster.tallies.forEach(Machine::powerCut);
    cluster.tallies.subList(1, 4).forEach(Machine::wipe);
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(60_000);
    assertTakesAChange();
    assertThat(cluster.world.network().bytes() - before).isLessThan(150_000_000);
  }

  @Test
  void aChangeThatTakesLongerToSendThanAnElectionIsCommitted() {
    cluster.commit(Cluster.add("first"));
    cluster.world.network().throttle(5);
    long before = cluster.world.network().bytes();
    var _ = cluster.propose(cluster.tallies.getLast(), program(0, 4_000_000));
    cluster.world.run(40_000);
    assertThat(cluster.newest().programs()).containsKey("p0");
    cluster.commit(Cluster.add("later"));
    assertThat(cluster.agreesWithin(2000)).isTrue();
    assertThat(cluster.world.network().bytes() - before).isLessThan(100_000_000);
  }

  @Test
  void longChangesThatComeTogetherAreAllTaken() {
    cluster.commit(Cluster.add("first"));
    var outcomes = new ArrayList<Object>();
    for (int i = 0; i < 20; i++) {
      Change change = program(i, 300_000);
      cluster.tallies.getLast().call(catalog -> catalog.propose(change, outcomes::add));
    }
    cluster.world.run(4000);
    assertThat(outcomes).map(Object::toString).hasSize(20).containsOnly("CHANGED");
  }

  private void fill() {
    for (int i = 0; i < 30; i++) {
      cluster.commit(program(i, 200_000));
    }
  }

  private static Change program(int number, int length) {
    return new Change.AddProgram("p" + number, number + "x".repeat(length), 0, true);
  }

  private void assertTakesAChange() {
    cluster.commit(Cluster.add("later"));
    assertThat(cluster.newest().programs()).hasSize(31);
    assertThat(cluster.agreesWithin(2000)).isTrue();
  }
}
