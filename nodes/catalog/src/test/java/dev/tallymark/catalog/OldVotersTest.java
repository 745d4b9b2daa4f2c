package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every voter goes back to a disk from before a tally node was removed. */
class OldVotersTest {
  private static final Change ADD = new Change.AddProgram("a", "source of a", 0, true);

  @Test
  void theyLearnFromADepotThatItIsGone() {
    var cluster = new Cluster(1, 4, 2);
    removeAndPutBack(cluster);

    assertThat(cluster.propose(cluster.tallies.getFirst(), ADD)).isEqualTo(Outcome.CHANGED);
    assertThat(cluster.newest().tallies()).containsExactly("t0", "t1", "t2");
  }

  @Test
  void theyStillWaitForAnotherThatIsOnlySilent() {
    var cluster = new Cluster(2, 5, 2);
    cluster.world.run(2_000);
    Runnable mend = cluster.world.network().isolate(List.of("t4"));
    removeAndPutBack(cluster);
    assertThat(cluster.propose(cluster.tallies.getFirst(), ADD)).isEqualTo(Outcome.UNKNOWN);

    mend.run();
    cluster.world.run(5_000);
    assertThat(cluster.propose(cluster.tallies.getFirst(), ADD)).isNotEqualTo(Outcome.UNKNOWN);
    assertThat(cluster.newest().tallies()).containsExactly("t0", "t1", "t2", "t4");
  }

  private static void removeAndPutBack(Cluster cluster) {
    cluster.commit(new Change.AddProgram("first", "source of first", 0, true));
    cluster.world.run(2_000);
    List<Machine<Catalog>> voters = cluster.voters();
    List<FakeDisk.Copy> backups = voters.stream().map(voter -> voter.disk().copy()).toList();
    cluster.commit(new Change.RemoveTally("t3"));
    cluster.world.run(2_000);
    cluster.tallies.get(3).powerCut();

    for (int i = 0; i < voters.size(); i++) {
      voters.get(i).restore(backups.get(i));
    }
    voters.forEach(Machine::start);
    cluster.world.run(5_000);
  }
}
