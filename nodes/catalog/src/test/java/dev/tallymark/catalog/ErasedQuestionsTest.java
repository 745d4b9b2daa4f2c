package dev.tallymark.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.QuestionName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The text of a question may name a customer, so it leaves every node with a purge. */
class ErasedQuestionsTest {
  private final Cluster cluster = new Cluster(1, 3, 1);
  private final Machine<Catalog> office;
  private long purged;

  ErasedQuestionsTest() {
    byTally(new Change.AddSite("office", List.of("office-a", "office-b"), "a hash", true));
    office = cluster.world.start("office-a", host -> Catalogs.follower(host, cluster.genesis));
    purge();
  }

  @Test
  void aDepotErasesItsCopyAtTheFirstStepAfterAQuestion() {
    Machine<Catalog> depot = cluster.depots.getFirst();
    int before = depot.disk().erasures();
    purge();
    assertThat(depot.disk().erasures()).isEqualTo(before);

    ask("a question");
    purge();
    purge();

    assertThat(depot.disk().erasures()).isEqualTo(before + 1);
  }

  @Test
  void andTheVotersDropItFromTheirLogs() {
    for (int round = 0; round < 12; round++) {
      String text = "about customer " + round + ".";
      ask(text);
      for (int other = 0; other < round; other++) {
        byTally(Cluster.add("p" + round + "_" + other));
      }

      purge();

      assertThat(cluster.all()).noneMatch(node -> has(node, text));
      cluster.voters().get(round % 3).crash();
      cluster.voters().get(round % 3).start();
      cluster.world.run(15_000);
    }
  }

  private void ask(String text) {
    String name = new QuestionName("t0", purged, "ann").toString();
    byTally(new Change.AddProgram(name, text, 0, true));
    assertThat(cluster.agreesWithin(5_000)).isTrue();
    assertThat(cluster.all()).allMatch(node -> has(node, text));
    byTally(
        new Change.RemoveProgram(requireNonNull(cluster.newest().programs().get(name)).origin()));
  }

  private void purge() {
    assertThat(cluster.propose(office, new Change.LoseReferences(++purged)))
        .isEqualTo(Catalog.Outcome.CHANGED);
    cluster.world.run(5_000);
  }

  private void byTally(Change change) {
    assertThat(cluster.propose(cluster.tallies.getFirst(), change))
        .isEqualTo(Catalog.Outcome.CHANGED);
  }

  private static boolean has(Machine<Catalog> node, String text) {
    return node.disk().items().values().stream()
        .anyMatch(value -> new String(value, ISO_8859_1).contains(text));
  }
}
