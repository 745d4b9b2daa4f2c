package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A fetch that is slow still ends, and is waited for (N20). */
class PagesUnderFaultsTest {
  private static final int PROGRAMS = 30;

  private final Cluster cluster = new Cluster(1, 3, 1);

  @Test
  void votersOnOldDisksWaitForANewerCopyWhileItsPagesCome() {
    cluster.commit(add("first"));
    cluster.world.run(2_000);
    List<FakeDisk.Copy> old = cluster.tallies.stream().map(node -> node.disk().copy()).toList();
    fillTheCatalog();
    delayPagesBy(900);

    cluster.tallies.forEach(Machine::crash);
    for (int i = 0; i < old.size(); i++) {
      cluster.tallies.get(i).restore(old.get(i));
    }
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(40_000);

    cluster.commit(add("last"));
    assertThat(cluster.newest().programs().keySet()).hasSize(PROGRAMS + 2);
  }

  @Test
  void aDepotOnASlowLineCatchesUpWhileTheCatalogKeepsChanging() {
    fillTheCatalog();
    delayPagesBy(13_700);
    List<Machine<Catalog>> depots = cluster.depots;
    depots.forEach(Machine::crash);
    depots.getLast().wipe();
    depots.getLast().start();

    for (int i = 0; i < 150 && depots.getLast().node().current().version() == 0; i++) {
      cluster.propose(cluster.tallies.getFirst(), add("small" + i));
      cluster.world.run(5_300);
    }
    assertThat(depots.getLast().node().current().version()).isPositive();
  }

  private void fillTheCatalog() {
    for (int i = 0; i < PROGRAMS; i++) {
      cluster.commit(new Change.AddProgram("large" + i, "x".repeat(250_000), 0, true));
    }
    cluster.world.run(2_000);
  }

  private void delayPagesBy(long millis) {
    Set<Envelope> delayed = Collections.newSetFromMap(new IdentityHashMap<>());
    cluster
        .world
        .network()
        .lose(
            message -> {
              boolean isPage =
                  message.topic() == Topic.CATALOG
                      && Message.decode(message.body()) instanceof Message.Page;
              if (isPage && delayed.add(message)) {
                cluster.world.after(millis, () -> cluster.world.network().replay(message));
                return true;
              }
              return false;
            });
  }
}
