package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.EntityTags;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Precondition;
import dev.tallymark.node.fleet.Resource;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One story each. All times are virtual. */
class CatalogTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void aFreshClusterTakesChangesAndRecoversFromARestartOfEverything(int tallies) {
    var cluster = new Cluster(1, tallies, 2);
    cluster.commit(add("a"));
    assertThat(cluster.world.now()).isLessThan(1_000);
    cluster.all().forEach(Machine::powerCut);
    cluster.all().forEach(Machine::start);
    assertThat(cluster.propose(cluster.tallies.getLast(), add("a"))).isEqualTo(Outcome.ALREADY_SO);
    cluster.commit(add("b"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    assertThat(cluster.newest().version()).isEqualTo(2);
  }

  @Test
  void votersThatStartTogetherDoNotWaitForANodeThatWasRemoved() {
    var cluster = new Cluster(1, 4, 1);
    assertThat(cluster.propose(cluster.tallies.getFirst(), new Change.RemoveTally("t2")))
        .isEqualTo(Outcome.REFUSED);
    cluster.commit(new Change.RemoveTally("t3"));
    cluster.world.run(2_000);

    cluster.tallies.forEach(Machine::powerCut);
    cluster.tallies.subList(0, 3).forEach(Machine::start);
    cluster.world.run(5_000);

    assertThat(cluster.propose(cluster.tallies.getFirst(), add("a"))).isEqualTo(Outcome.CHANGED);
    assertThat(cluster.propose(cluster.tallies.getFirst(), new Change.AddTally("t3")))
        .isEqualTo(Outcome.REFUSED);
  }

  @Test
  void aNodeThatWasAwayDuringItsRemovalHearsOfItLater() {
    var cluster = new Cluster(1, 4, 1);
    cluster.commit(add("a"));
    Runnable mend = cluster.world.network().isolate(List.of("t3"));
    assertThat(cluster.propose(cluster.tallies.getFirst(), new Change.RemoveTally("t3")))
        .isEqualTo(Outcome.CHANGED);
    cluster.world.run(120_000);
    mend.run();
    cluster.world.run(30_000);

    assertThat(cluster.tallies.getLast().node().current().membership().removed()).contains("t3");
  }

  @Test
  void aNewLeaderTakesOverInAboutASecond() {
    var waits = new ArrayList<Long>();
    for (int seed = 0; seed < 200; seed++) {
      var cluster = new Cluster(seed, 3, 1);
      cluster.commit(add("a"));
      Machine<Catalog> leader = cluster.leader();
      cluster.world.run(cluster.world.random().nextInt(500));
      leader.crash();
      long start = cluster.world.now();
      cluster.commit(new Change.ChangePair("d000", 0, "d000-a", "d000-c"));
      waits.add(cluster.world.now() - start);
    }
    Collections.sort(waits);
    System.out.println(
        "change after the leader's crash, ms: p50 " + waits.get(100) + ", max " + waits.getLast());
    assertThat(waits.get(100)).isLessThan(1_300);
    assertThat(waits.getLast()).isLessThan(2_500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eitherOfTwoVotersComesStraightBackWithoutItsDisk(boolean empty) {
    for (int which = 0; which < 2; which++) {
      var cluster = new Cluster(2, 2, 1);
      cluster.commit(add("first"));
      Machine<Catalog> victim = cluster.tallies.get(which);
      FakeDisk.Copy old = victim.disk().copy();
      IntStream.range(0, 200).forEach(i -> cluster.commit(add("p" + i)));
      if (empty) {
        victim.wipe();
      } else {
        victim.restore(old);
      }
      victim.start();
      cluster.commit(add("last"));
      assertThat(cluster.newest().programs()).hasSize(202);
    }
  }

  @Test
  void aVoterWithAnOldDiskMakesNoQuorumWithOneThatIsBehind() {
    var cluster = new Cluster(3, 3, 1);
    cluster.commit(add("a"));
    Machine<Catalog> leader = cluster.leader();
    List<Machine<Catalog>> others = cluster.tallies.stream().filter(m -> m != leader).toList();
    FakeDisk.Copy old = others.get(0).disk().copy();
    // Only the leader and one other ever hear of b.
    Runnable mend = cluster.world.network().isolate(List.of(leader.name(), others.get(0).name()));
    assertThat(cluster.propose(leader, add("b"))).isEqualTo(Outcome.CHANGED);
    leader.crash();
    others.get(0).restore(old);
    cluster.world.run(10);
    mend.run();
    others.get(0).start();
    assertThat(cluster.propose(others.get(1), add("c"))).isEqualTo(Outcome.UNKNOWN);
    leader.start();
    cluster.commit(add("c"));
    assertThat(cluster.newest().programs()).containsOnlyKeys("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theDepotsCopiesOutliveEveryVotersDisk(int tallies) {
    var cluster = new Cluster(4, tallies, 3);
    cluster.commit(add("a"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    Runnable mend = cluster.world.network().isolate(cluster.genesis.fleet().tallies());
    cluster.tallies.forEach(Machine::wipe);
    cluster.tallies.forEach(Machine::start);
    assertThat(cluster.propose(cluster.tallies.getFirst(), add("b"))).isEqualTo(Outcome.UNKNOWN);
    mend.run();
    cluster.world.run(3_000);
    cluster.commit(add("b"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    assertThat(cluster.newest().programs()).containsOnlyKeys("a", "b");
  }

  @Test
  void aBackupFromBeforeTheLossOfAllDisksDoesNotOutrankTheNewLog() {
    var cluster = new Cluster(11, 3, 1);
    for (int i = 0; i < 4; i++) {
      cluster.tallies.forEach(Machine::crash);
      cluster.tallies.forEach(Machine::start);
      cluster.commit(add("before " + i));
    }
    cluster.world.run(1_000);
    Machine<Catalog> victim = cluster.tallies.getFirst();
    FakeDisk.Copy backup = victim.disk().copy();
    cluster.tallies.forEach(Machine::wipe);
    cluster.tallies.forEach(Machine::start);
    cluster.commit(add("after"));
    victim.restore(backup);
    cluster.tallies.forEach(Machine::crash);
    cluster.tallies.forEach(Machine::start);
    cluster.commit(add("last"));
    assertThat(cluster.newest().version())
        .as("one leap, and none since")
        .isEqualTo(Ledger.LEAP + 6);
  }

  @Test
  void aNodeLearnsFromOneTallyNodeWithNoQuorum() {
    var cluster = new Cluster(5, 4, 1);
    cluster.commit(add("a"));
    assertThat(cluster.agreesWithin(200)).isTrue();
    cluster.voters().forEach(Machine::crash);
    Machine<Catalog> depot = cluster.depots.getFirst();
    depot.wipe();
    depot.start();
    assertThat(cluster.agreesWithin(1_500)).isTrue();
    var fresh = new ArrayList<Boolean>();
    depot.call(catalog -> catalog.refresh(fresh::add));
    cluster.world.run(2_500);
    assertThat(fresh).containsExactly(false);
  }

  @Test
  void newsReachesTwelveHundredNodesAtOnceAndThenAllIsQuiet() {
    var cluster = new Cluster(6, 3, 400);
    cluster.commit(add("a"));
    cluster.world.run(30_000);
    long[] traffic = new long[2];
    cluster
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.CATALOG) {
                traffic[0]++;
                traffic[1] += message.body().length;
              }
            });
    long start = cluster.world.now();
    cluster.commit(add("b"));
    assertThat(cluster.agreesWithin(100)).isTrue();
    long took = cluster.world.now() - start;
    cluster.world.run(2_000);
    System.out.println(
        "one change: " + took + " ms, messages and bytes " + Arrays.toString(traffic));
    assertThat(traffic[1]).isLessThan(1_200 * 100);
    traffic[0] = 0;
    cluster.world.run(60_000);
    assertThat(traffic[0]).isLessThanOrEqualTo(1_203 * 6);
  }

  @Test
  void aReplicaHearsOfABurstOfDeploysSeldomButOfARemovalAtOnce() {
    var cluster = new Cluster(6, 1, 1);
    cluster.commit(add("first"));
    cluster.world.run(30_000);
    String replica = cluster.depots.get(1).name();
    int[] sent = {0};
    cluster.world.network().tap(message -> sent[0] += message.to().equals(replica) ? 1 : 0);
    for (int i = 0; i < 500; i++) {
      cluster.commit(add("p" + i));
      cluster.world.run(20);
    }
    assertThat(sent[0]).isLessThan(25);
    cluster.commit(new Change.RemoveProgram(1));
    assertThat(cluster.agreesWithin(100)).isTrue();
  }

  @Test
  void inALargeFleetOnlyADepotThatNeedsThemHearsOfEachOfManyDeploys() {
    var cluster = new Cluster(6, 3, 300);
    cluster.commit(add("first"));
    cluster.world.run(30_000);
    Machine<Catalog> idle = cluster.depots.get(2);
    Machine<Catalog> needing = cluster.depots.get(4);
    int[] sent = {0};
    cluster.world.network().tap(message -> sent[0] += message.to().equals(idle.name()) ? 1 : 0);

    for (int i = 0; i < 50; i++) {
      cluster.commit(
          i % 2 == 0 ? add("p" + i) : new Change.RemoveProgram(cluster.newest().version()));
      long version = cluster.newest().version();
      needing.call(catalog -> catalog.expect(version));
      cluster.world.run(400);
      assertThat(needing.node().current().version()).isEqualTo(version);
    }

    assertThat(sent[0]).isLessThan(12);
    assertThat(cluster.agreesWithin(10_100))
        .as("a second for each 100 nodes, and one more")
        .isTrue();
    cluster.commit(add("last"));
    cluster.commit(new Change.Retain(OptionalLong.of(86_400_000), OptionalLong.empty()));
    assertThat(cluster.agreesWithin(150)).as("other changes are not put off").isTrue();
  }

  @Test
  void everyDepotOfALargeFleetHearsAtOnceOfTheFirstProgramOfALane() {
    var cluster = new Cluster(6, 1, 100);
    cluster.commit(add("first"));
    cluster.world.run(30_000);

    cluster.commit(new Change.RemoveProgram(1));
    assertThat(cluster.agreesWithin(150)).isTrue();
    cluster.commit(add("next"));
    assertThat(cluster.agreesWithin(150)).isTrue();
  }

  @Test
  void snapshotsBoundTheLogAndReachAVoterThatWasCutOff() {
    var cluster = new Cluster(7, 3, 1);
    cluster.commit(add("first"));
    Machine<Catalog> leader = cluster.leader();
    List<Machine<Catalog>> others = cluster.tallies.stream().filter(m -> m != leader).toList();
    Runnable mend = cluster.world.network().isolate(List.of(others.get(0).name()));
    IntStream.range(0, 600).forEach(i -> cluster.commit(add("p" + i)));
    mend.run();
    others.get(1).crash();
    cluster.commit(add("last"));
    for (Machine<Catalog> voter : cluster.tallies) {
      assertThat(
              voter.disk().items().keySet().stream().filter(key -> key[0] == Space.RAFT.ordinal()))
          .hasSizeLessThan(SnapshotSchedule.FEWEST_ENTRIES + 10);
    }
  }

  @Test
  void aFullCatalogRefusesProgramsAndStillRejoins() {
    var cluster = new Cluster(9, 2, 1);
    String source = "x".repeat(2 << 20);
    var outcomes = new ArrayList<Outcome>();
    // Refused ones are in the log too, which makes it longer than a message can be.
    for (int i = 0; i < SnapshotSchedule.FEWEST_ENTRIES - 8; i++) {
      outcomes.add(
          cluster.propose(
              cluster.tallies.getFirst(), new Change.AddProgram("p" + i, source, 0, true)));
    }
    assertThat(Collections.frequency(outcomes, Outcome.CHANGED)).isEqualTo(4);
    cluster.tallies.getLast().wipe();
    cluster.tallies.getLast().start();
    cluster.commit(new Change.RemoveProgram(1));
  }

  @Test
  void aFollowerRunsWithoutMicroRaft() throws ReflectiveOperationException {
    var withoutRaft =
        new ClassLoader(getClass().getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            assertThat(name).doesNotStartWith("io.microraft");
            if (!name.startsWith("dev.tallymark.catalog.")) {
              return super.loadClass(name, resolve);
            }
            try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
              byte[] bytes = in.readAllBytes();
              return findLoadedClass(name) instanceof Class<?> loaded
                  ? loaded
                  : defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
              throw new ClassNotFoundException(name, e);
            }
          }
        };
    var cluster = new Cluster(10, 1, 1);
    cluster.commit(new Change.AddSite("new", List.of("x", "y"), "hash"));
    Host host = cluster.world.start("x", same -> same).node();
    var follower =
        (Catalog)
            withoutRaft
                .loadClass(Catalogs.class.getName())
                .getMethod("follower", Host.class, Genesis.class)
                .invoke(null, host, cluster.genesis);
    follower.propose(add("a"), _ -> {});
    assertThat(cluster.world.runUntil(() -> follower.current().version() == 2, 1_000)).isTrue();
  }

  @Test
  void everyMessageHasAText() {
    var cluster = new Cluster(8, 2, 1);
    var texts = new StringBuilder();
    cluster
        .world
        .network()
        .tap(message -> texts.append(CatalogText.describe(message.topic(), message.body())));
    cluster.commit(add("a"));
    assertThat(texts)
        .contains("source of a", "AppendEntriesRequest", "TELL")
        .doesNotContain("malformed");
    assertThat(CatalogText.describe(Topic.CATALOG, new byte[] {9})).startsWith("malformed");
  }

  @Test
  void aCallThatWasPausedDuringItsReadDoesNotBringBackWhatWasRemoved() {
    pauseDuringTheRead(true);
  }

  @Test
  void aCallThatWasPausedDuringItsReadStillActsIfNothingWasUndone() {
    pauseDuringTheRead(false);
  }

  @Test
  void anAdditionIsRefusedIfItsNameWasUsedAfterItsTagWasRead() {
    var cluster = new Cluster(12, 3, 1);
    var read = new EntityTags(cluster.newest());
    cluster.commit(add("a"));
    cluster.commit(new Change.RemoveProgram(cluster.newest().version()));
    var caller = new Change.Caller("ann", true, Optional.empty());
    var outcomes = new ArrayList<Outcome>();
    for (String name : List.of("a", "b")) {
      Resource program = Resource.program(name);
      var free = new Precondition(program, List.of(read.of(program)));
      var change = new Change.ByCaller(caller, Optional.of(free), add(name));
      cluster.depots.getLast().call(catalog -> catalog.propose(change, outcomes::add));
      cluster.world.run(7_000);
    }
    assertThat(outcomes).containsExactly(Outcome.REFUSED, Outcome.CHANGED);
    assertThat(cluster.newest().programs()).containsOnlyKeys("b");
  }

  private static void pauseDuringTheRead(boolean removed) {
    var cluster = new Cluster(12, 3, 1);
    cluster.commit(add("first"));
    Machine<Catalog> slow = cluster.depots.getLast();
    Runnable mend = cluster.world.network().isolate(List.of(slow.name()));
    var outcomes = new ArrayList<Outcome>();
    slow.call(catalog -> catalog.propose(add("a"), outcomes::add));
    slow.pause();
    cluster.world.run(7_000);
    mend.run();
    if (removed) {
      cluster.commit(add("a"));
      cluster.commit(new Change.RemoveProgram(cluster.newest().version()));
    }
    slow.resume();
    cluster.world.run(7_000);
    assertThat(cluster.newest().programs().containsKey("a")).isEqualTo(!removed);
    assertThat(outcomes).containsExactly(removed ? Outcome.UNKNOWN : Outcome.CHANGED);
  }
}
