package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No depot sends or is sent a large catalog in one message, or from several nodes (N20). */
class PagesTest {
  private static final int PROGRAMS = 12;
  private static final int SOURCE_CHARS = 250_000;

  private final Cluster cluster = new Cluster(1, 3, 1);
  private final Machine<Catalog> depot = cluster.depots.getLast();
  private final List<Integer> sizes = new ArrayList<>();

  @BeforeEach
  void fillTheCatalog() {
    for (int i = 0; i < PROGRAMS; i++) {
      cluster.commit(new Change.AddProgram("large" + i, "x".repeat(SOURCE_CHARS), 0, true));
    }
    assertThat(cluster.agreesWithin(1_000)).isTrue();
    cluster.world.run(2_000);
    cluster
        .world
        .network()
        .tap(
            message -> {
              if (!message.from().startsWith("t") || !message.to().startsWith("t")) {
                sizes.add(message.body().length);
              }
            });
  }

  @Test
  void anEmptyDepotThatProposesAtOnceGetsTheCatalogOnlyOnce() {
    wipe(depot);
    assertThat(cluster.propose(depot, add("small"))).isEqualTo(Outcome.CHANGED);
    assertThat(depot.node().current().programs()).hasSize(PROGRAMS + 1);
    cluster.world.run(5_000);
    assertThat(sizes.stream().mapToInt(size -> size).sum())
        .isLessThan((PROGRAMS + 1) * SOURCE_CHARS);
    assertAllCameInPages();
  }

  @Test
  void itBorrowsItsPartnersInPages() {
    cluster.tallies.forEach(Machine::crash);
    wipe(depot);
    assertAllCameInPages();
  }

  @Test
  void votersThatHaveLostTheirDisksFetchADepotsInPages() {
    Deployment before = depot.node().current().programs().values().iterator().next();
    cluster.tallies.forEach(PagesTest::wipe);
    assertAllCameInPages();
    cluster.world.run(5_000);
    cluster.commit(add("small"));
    assertThat(cluster.agreesWithin(5_000)).isTrue();
    assertThat(depot.node().current().programs().get(before.name())).isSameAs(before);
    assertThat(cluster.newest().programs()).hasSize(PROGRAMS + 1);
  }

  @Test
  void anotherNodeTakesOverWhenTheSenderGoesHalfway() {
    var senders = new ArrayList<String>();
    cluster
        .world
        .network()
        .tap(
            message -> {
              if (decode(message) instanceof Message.PullPage pull && pull.number() > 0) {
                senders.add(message.to());
              }
            });
    wipe(depot);
    assertThat(cluster.world.runUntil(() -> senders.size() > 2, 5_000)).isTrue();
    cluster.tallies.stream().filter(one -> senders.contains(one.name())).forEach(Machine::crash);
    assertAllCameInPages();
  }

  @Test
  void itCatchesUpInAStormWhileTheCatalogChanges() {
    cluster.world.network().setWeather(Weather.STORM);
    wipe(depot);
    for (int i = 0; i < 100 && depot.node().current().version() == 0; i++) {
      String name = "small" + i;
      cluster.tallies.getFirst().call(catalog -> catalog.propose(add(name), _ -> {}));
      cluster.world.run(300);
    }
    assertThat(depot.node().current().version()).isPositive();
    assertAllCameInPages();
  }

  @Test
  void andOverALineThatTakesLongerForAPageThanItFirstWaits() {
    cluster.world.network().setWeather(new Weather(3_000, 3_000, 0, 0, 0, 0));
    wipe(depot);
    assertThat(cluster.agreesWithin(90_000)).isTrue();
  }

  @Test
  void aDepotThatDoesNotAskForPagesIsSentNoOffer() {
    depot.crash();
    var sent = new ArrayList<Message>();
    var topics = new ArrayList<Topic>();
    cluster
        .world
        .network()
        .tap(
            message -> {
              if (message.to().equals(depot.name())) {
                sent.add(decode(message));
                topics.add(message.topic());
              }
            });
    byte[] have = new Message.Have(0).encode();
    cluster.world.network().replay(new Envelope(depot.name(), "t0", Topic.CATALOG, have));
    cluster.world.run(3_000);
    cluster.world.network().replay(new Envelope(depot.name(), "t0", Topic.CATALOG, have));
    cluster.world.run(1_000);
    assertThat(topics).as("the news itself").contains(Topic.PARTS);
    assertThat(sent).doesNotHaveAnyElementsOfTypes(Message.Offer.class);
  }

  private static Message decode(Envelope message) {
    return message.topic() == Topic.CATALOG
        ? Message.decode(message.body())
        : new Message.Notice(0);
  }

  private static void wipe(Machine<Catalog> node) {
    node.crash();
    node.wipe();
    node.start();
  }

  private void assertAllCameInPages() {
    assertThat(cluster.agreesWithin(30_000)).isTrue();
    assertThat(sizes).allMatch(size -> size < 1 << 20);
  }
}
