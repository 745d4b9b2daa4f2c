package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.node.fleet.Versions;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that have lost every disk hear of a copy, and cannot fetch it. */
class SurveyTest {
  private static final StoredPlan PLAN = StoredPlan.of(new byte[] {1, 2, 3});

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theyWaitForItHoweverLongItTakes(int tallies) {
    var cluster = new Cluster(1, tallies, 3);
    cluster.commit(add("a"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    Runnable mend = wipeAndLoseNews(cluster);
    assertThat(cluster.propose(cluster.tallies.getFirst(), add("b"))).isEqualTo(Outcome.UNKNOWN);
    mend.run();
    cluster.world.run(3_000);
    cluster.commit(add("b"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    assertThat(cluster.newest().programs()).containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void ifItsOnlyHolderIsGoneARestartGoesOnFromTheNextBest(int tallies) {
    var cluster = new Cluster(2, tallies, 3);
    cluster.commit(add("a"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    Machine<Catalog> holder = cluster.depots.getLast();
    List<String> others =
        cluster.depots.stream().filter(node -> node != holder).map(Machine::name).toList();
    Runnable mendOthers = cluster.world.network().isolate(others);
    assertThat(cluster.propose(holder, add("lost"))).isEqualTo(Outcome.CHANGED);
    Runnable mendNews = wipeAndLoseNews(cluster);
    holder.crash();
    mendOthers.run();
    mendNews.run();
    cluster.world.run(60_000);
    assertThat(cluster.propose(cluster.tallies.getFirst(), add("b"))).isEqualTo(Outcome.UNKNOWN);
    cluster.tallies.forEach(Machine::crash);
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(3_000);
    cluster.commit(add("b"));
    assertThat(cluster.newest().programs()).containsOnlyKeys("a", "b");
    assertThat(cluster.newest().version()).isGreaterThan(Ledger.LEAP);
  }

  @Test
  void twoOldDisksWaitForATallyNodeThatDoesNotVote() {
    var cluster = new Cluster(3, 4, 1);
    cluster.commit(add("a"));
    cluster.world.run(2_000);
    List<Machine<Catalog>> restored = cluster.tallies.subList(0, 2);
    List<FakeDisk.Copy> backups = restored.stream().map(voter -> voter.disk().copy()).toList();
    Machine<Catalog> holder = cluster.tallies.getLast();
    cluster.depots.forEach(Machine::crash);
    Runnable mendThird = cluster.world.network().isolate(List.of("t2"));
    cluster.world.run(3_000);
    assertThat(cluster.propose(holder, add("b"))).isEqualTo(Outcome.CHANGED);
    cluster.world.run(1_000);

    Runnable mendHolder = cluster.world.network().isolate(List.of(holder.name()));
    restored.get(0).restore(backups.get(0));
    restored.get(1).restore(backups.get(1));
    mendThird.run();
    restored.forEach(Machine::start);
    cluster.world.run(60_000);
    assertThat(cluster.propose(restored.getFirst(), add("c"))).isEqualTo(Outcome.UNKNOWN);
    mendHolder.run();
    cluster.world.run(10_000);
    assertThat(cluster.propose(holder, add("c"))).isEqualTo(Outcome.CHANGED);
    assertThat(cluster.newest().programs()).containsOnlyKeys("a", "b", "c");
  }

  @Test
  void aVoterThatIsBehindTakesNoDigestFromADepotWhileATallyNodeHasThePlan() {
    var cluster = new Cluster(4, 4, 3);
    List<Machine<Catalog>> voters = cluster.voters();
    cluster.world.run(2_000);
    List<FakeDisk.Copy> backups = voters.stream().map(voter -> voter.disk().copy()).toList();
    cluster.commit(addWithPlan("a"));
    cluster.world.run(2_000);

    Runnable mend = cluster.world.network().isolate(List.of("t3"));
    for (int i = 0; i < voters.size(); i++) {
      voters.get(i).restore(backups.get(i));
    }
    voters.forEach(Machine::start);
    cluster.world.run(3_000);
    mend.run();
    cluster.world.run(10_000);
    cluster.tallies.forEach(tally -> assertHasPlan(cluster, tally, "a"));
  }

  @Test
  void norWhileThatNodeIsHeardButItsNewsIsLost() {
    var cluster = new Cluster(4, 4, 3);
    List<Machine<Catalog>> voters = cluster.voters();
    cluster.world.run(2_000);
    List<FakeDisk.Copy> backups = voters.stream().map(voter -> voter.disk().copy()).toList();
    cluster.commit(addWithPlan("a"));
    cluster.world.run(2_000);
    Runnable mend =
        cluster
            .world
            .network()
            .lose(
                message ->
                    message.from().equals("t3")
                        && Message.decode(message.body()) instanceof Message.News);

    for (int i = 0; i < voters.size(); i++) {
      voters.get(i).restore(backups.get(i));
    }
    voters.forEach(Machine::start);
    cluster.world.run(3_000);
    mend.run();
    cluster.world.run(10_000);

    cluster.tallies.forEach(tally -> assertHasPlan(cluster, tally, "a"));
  }

  @Test
  void aDepotsNewerCopyDoesNotReplaceAPlanWithItsDigest() {
    var cluster = new Cluster(5, 1, 3);
    Machine<Catalog> voter = cluster.tallies.getFirst();
    cluster.commit(addWithPlan("a"));
    cluster.world.run(2_000);
    FakeDisk.Copy backup = voter.disk().copy();
    cluster.commit(add("b"));
    cluster.world.run(2_000);

    voter.restore(backup);
    voter.start();
    cluster.world.run(10_000);
    assertThat(voter.node().current().programs()).containsOnlyKeys("a", "b");
    assertHasPlan(cluster, voter, "a");
  }

  @Test
  void aCatalogSalvagedFromTheDepotsLeavesAnotherNodeItsPlans() {
    var cluster = new Cluster(7, 4, 3);
    cluster.commit(addWithPlan("a"));
    cluster.world.run(2_000);
    Runnable mend = cluster.world.network().isolate(List.of("t3"));
    cluster.voters().forEach(Machine::wipe);
    cluster.voters().forEach(Machine::start);
    cluster.world.run(3_000);
    mend.run();
    cluster.world.run(15_000);

    Machine<Catalog> survivor = cluster.tallies.getLast();
    assertThat(survivor.node().current().version()).isGreaterThan(Ledger.LEAP);
    assertHasPlan(cluster, survivor, "a");
  }

  @Test
  void aPlanThatOnlyTheRaftLogStillHasIsTakenFromThere() {
    loseEveryCopyOfAPlan(1);
    loseEveryCopyOfAPlan(3);
  }

  private static void loseEveryCopyOfAPlan(int tallies) {
    var cluster = new Cluster(6, tallies, 3);
    cluster.commit(add("first"));
    cluster.world.run(2_000);
    List<FakeDisk.Copy> before = cluster.tallies.stream().map(one -> one.disk().copy()).toList();
    cluster.commit(addWithPlan("a"));
    cluster.world.run(2_000);
    // Each loses what a power cut may take: its copy of the catalog, whose sync nobody awaits.
    for (int i = 0; i < tallies; i++) {
      var items = new TreeMap<>(cluster.tallies.get(i).disk().items());
      items.keySet().removeIf(Space.CATALOG::has);
      before.get(i).items().entrySet().stream()
          .filter(item -> Space.CATALOG.has(item.getKey()))
          .forEach(item -> items.put(item.getKey(), item.getValue()));
      cluster.tallies.get(i).restore(new FakeDisk.Copy(items));
    }
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(10_000);

    cluster.tallies.forEach(tally -> assertHasPlan(cluster, tally, "a"));
  }

  private static Change addWithPlan(String name) {
    var options =
        new ProgramOptions(
            Optional.empty(),
            Optional.empty(),
            Optional.of(PLAN),
            Lane.founding(Priority.NORMAL),
            Optional.empty(),
            LocalWork.AT_DEPOTS,
            Optional.empty(),
            Versions.NONE,
            Optional.empty());
    return new Change.AddProgram(name, "source of " + name, 0, true).with(options);
  }

  private static void assertHasPlan(Cluster cluster, Machine<Catalog> tally, String program) {
    assertThat(Catalogs.savedOn(tally.disk().durableView(), cluster.genesis).programs())
        .extractingByKey(program)
        .extracting(Deployment::planBytes)
        .isEqualTo(PLAN.bytes());
  }

  /** Lets a minute pass, and gives back what ends the loss. */
  private static Runnable wipeAndLoseNews(Cluster cluster) {
    Runnable mend =
        cluster
            .world
            .network()
            .lose(
                message ->
                    message.topic() == Topic.CATALOG
                        && Message.decode(message.body()) instanceof Message.News);
    cluster.tallies.forEach(Machine::wipe);
    cluster.tallies.forEach(Machine::start);
    cluster.world.run(60_000);
    return mend;
  }
}
