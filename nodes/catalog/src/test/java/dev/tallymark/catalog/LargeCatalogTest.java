package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import org.junit.jupiter.api.Test;

class LargeCatalogTest {
  @Test
  @KnownBug("a change after the restart")
  void votersStartAgainOverLinesThatQueueLittleAndLoseSome() {
    var cluster = new Cluster(1, 3, 1);
    for (int i = 0; i < 30; i++) {
      cluster.commit(new Change.AddProgram("p" + i, i + "x".repeat(200_000), 0, true));
    }
    var parts = new int[1];
    var _ =
        cluster
            .world
            .network()
            .lose(
                message ->
                    message.body().length > 8 << 20
                        || (message.body().length > 1 << 20 && ++parts[0] % 17 == 0));
    cluster.voters().forEach(voter -> voter.powerCut());
    cluster.voters().forEach(voter -> voter.start());
    cluster.world.run(15_000);

    assertThat(cluster.propose(cluster.depots.getFirst(), Cluster.add("later")))
        .as("a change after the restart")
        .hasToString("CHANGED");
    assertThat(cluster.newest().programs()).hasSize(31);
  }
}
