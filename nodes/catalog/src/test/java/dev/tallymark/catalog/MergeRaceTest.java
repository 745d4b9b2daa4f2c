package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Grant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A token is revoked just after the node that merges a backup has looked at the catalog (D9). */
class MergeRaceTest {
  private static final List<String> TOKENS = List.of("a", "b", "c", "d");

  private final Cluster cluster = new Cluster(1, 3, 1);
  private final Machine<Catalog> merging = cluster.tallies.getFirst();
  private final Machine<Catalog> other = cluster.tallies.getLast();

  @Test
  void theMergeDoesNotIssueItAgain() {
    merging.restore(loseTheTokensButForABackup());
    merging.start();
    assertThat(cluster.world.runUntil(() -> !other.node().current().tokens().isEmpty(), 20_000))
        .isTrue();
    String first = other.node().current().tokens().keySet().iterator().next();
    merging.powerCut();
    cluster.world.run(5_000);

    var hasLooked = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap(
            message -> {
              if (message.to().equals(merging.name())
                  && message.topic() == Topic.CATALOG
                  && Message.decode(message.body()) instanceof Message.Reply) {
                hasLooked.set(true);
              }
            });
    Runnable mend =
        cluster
            .world
            .network()
            .lose(message -> hasLooked.get() && message.from().equals(merging.name()));
    merging.start();
    assertThat(cluster.world.runUntil(hasLooked::get, 20_000)).isTrue();
    cluster.world.run(10);
    assertThat(cluster.propose(other, new Change.RevokeToken(first))).isEqualTo(Outcome.CHANGED);
    mend.run();
    cluster.world.run(20_000);

    assertThat(cluster.newest().tokens().keySet()).doesNotContain(first).hasSize(TOKENS.size() - 1);
  }

  private FakeDisk.Copy loseTheTokensButForABackup() {
    cluster.commit(Cluster.add("early"));
    cluster.world.run(2_000);
    Runnable mend = cluster.world.network().lose(message -> message.to().startsWith("d"));
    for (String hash : TOKENS) {
      cluster.propose(
          merging, new Change.IssueToken(hash, Bearer.forEver("ann", new Grant.Analyst()), 0));
    }
    var backup = new TreeMap<>(merging.disk().items());
    backup.keySet().removeIf(key -> !Space.CATALOG.has(key));
    cluster.tallies.forEach(Machine::wipe);
    cluster.world.run(2_000);
    mend.run();
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(10_000);
    return new FakeDisk.Copy(backup);
  }
}
