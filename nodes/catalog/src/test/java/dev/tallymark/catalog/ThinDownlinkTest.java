package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import org.junit.jupiter.api.Test;

/** A depot's node has missed much of the catalog, and keeps asking over 256 kbit/s. */
class ThinDownlinkTest {
  private static final FakeLine.Spec THIN = new FakeLine.Spec(256, 250, 40);
  private static final int BYTES_A_CHANGE = 20_000;

  private final Cluster cluster = new Cluster(1, 1, 1);
  private final Machine<Catalog> node = cluster.depots.getLast();

  @Test
  void itIsAnsweredInAboutTheTimeThatTheNewsTakes() {
    catchUpOn(3);
  }

  @Test
  void andSoItIsIfThatComesInPages() {
    catchUpOn(60);
  }

  private void catchUpOn(int changes) {
    node.crash();
    for (int i = 0; i < changes; i++) {
      cluster.commit(new Change.AddProgram("p" + i, i + "x".repeat(BYTES_A_CHANGE), 0, true));
    }
    var _ = cluster.world.network().addLine(node.name()::equals, THIN);
    node.start();
    var answers = new int[1];
    keepAsking(answers);

    // The news may come once as such, and once with a reply.
    long needed = 1_000L * changes * BYTES_A_CHANGE / THIN.bytesASecond();
    assertThat(cluster.world.runUntil(() -> answers[0] >= 3, 2 * needed + 3_000)).isTrue();
    assertThat(node.node().current().programs()).hasSize(changes);
  }

  private void keepAsking(int[] answers) {
    node.call(
        catalog ->
            catalog.refresh(
                fresh -> {
                  answers[0] += fresh ? 1 : 0;
                  keepAsking(answers);
                }));
  }
}
