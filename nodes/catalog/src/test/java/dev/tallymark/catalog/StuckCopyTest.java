package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Network;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A change is confirmed only by a node at which it has taken effect. */
class StuckCopyTest {
  @Test
  void replacingAnEmptyProgramStopsNoCopy() {
    var cluster = new Cluster(1, 3, 1);
    cluster.commit(new Change.IssueToken("hash", Bearer.forEver("ann", new Grant.Analyst()), 0));
    cluster.commit(new Change.AddProgram("e", "", 0, true));
    Deployment old = requireNonNull(cluster.newest().programs().get("e"));
    ProgramVersion first = old.history().getFirst();
    var second =
        new ProgramVersion(
            2,
            100,
            ProgramVersion.Cause.REPLACED,
            "// nothing",
            0,
            first.localWork(),
            first.tables(),
            "ann",
            0);
    var run =
        new Deployment(
            Deployment.NO_ID,
            "e",
            second.source(),
            0,
            old.origin(),
            1,
            old.author(),
            0,
            old.options());
    Deployment draft =
        Deployment.of(
            List.of(
                old.withTenure(new Tenure(1, Time.NEVER, 100)),
                run.withTenure(new Tenure(2, 100, Time.FOR_EVER))),
            List.of(first, second),
            0);
    cluster.commit(
        new Change.ScheduleRuns(
            Optional.empty(),
            Optional.empty(),
            List.of(new Change.Schedule(old.id(), draft)),
            List.of()));
    cluster.commit(new Change.RevokeToken("hash"));
    cluster.world.run(1_000);

    for (Machine<Catalog> node : cluster.all()) {
      Fleet fleet = node.node().current();
      assertThat(fleet.tokens()).isEmpty();
      assertThat(requireNonNull(fleet.programs().get("e")).versionRuns())
          .extracting(Deployment::source)
          .containsExactly("", "// nothing");
    }
  }

  @Test
  void aNodeThatRefusesTheNewsConfirmsNothingAndSaysWhy() {
    var world = new World(2);
    Genesis genesis = SmallFleet.genesis(Schema.EMPTY, 1, 0, 1, 1);
    var forked = new AtomicBoolean();
    Machine<Catalog> voter =
        world.start(
            "t0",
            host -> {
              if (forked.get()) {
                // Its copy has another program under the id that its log gave to the first.
                host.disk().write(new Batch().deletePrefix(Space.CATALOG.key().toBytes()));
                new Copy(host.disk(), genesis.fleet(), 0)
                    .learn(Transition.of(genesis.fleet(), add("other")).fleet());
              }
              return Catalogs.member(host, genesis);
            });
    for (String name : SmallFleet.nodes("d000", 0)) {
      world.start(name, host -> Catalogs.follower(host, genesis));
    }
    world.run(3_000);
    assertThat(propose(world, voter, add("a"))).isEqualTo(Outcome.CHANGED);
    long id = requireNonNull(voter.node().current().programs().get("a")).origin();
    world.run(2_000);
    voter.crash();
    forked.set(true);
    voter.start();
    world.run(3_000);

    assertThat(propose(world, voter, add("b"))).isEqualTo(Outcome.UNKNOWN);
    assertThat(voter.node().trouble())
        .hasValueSatisfying(it -> assertThat(it).contains("remove the program a"));
    assertThat(propose(world, voter, new Change.RemoveProgram(id))).isEqualTo(Outcome.CHANGED);
    assertThat(voter.node().trouble()).isEmpty();
    assertThat(voter.node().current().programs()).containsOnlyKeys("b");
  }

  @Test
  void aNewIdCuresADepotButNotANodeThatHasAnotherProgramsAnswersUnderThatOrigin() {
    Fleet genesis = SmallFleet.genesis(Schema.EMPTY, 1, 0, 1, 1).fleet();
    Fleet lost = Transition.of(genesis, add("lost"), 1).fleet();
    Fleet reused = Transition.of(genesis, add("new"), 2).fleet();
    Fleet later = Transition.of(reused, add("later"), 2).fleet();
    Fleet resumed = Transition.of(later, new Change.ResumeProgram(1, 1), 2).fleet();
    var world = new World(5);
    Copy depot = world.start("d", host -> new Copy(host.disk(), genesis, 0)).node();
    Copy tally =
        world.start("t", host -> new Copy(host.disk(), genesis, 0, Optional.of("t"))).node();

    for (Copy copy : List.of(depot, tally)) {
      copy.learn(lost);
      copy.learn(Delta.whole(genesis, later));
      assertThat(copy.fleet().programs()).containsOnlyKeys("lost");
    }
    assertThat(depot.have().refusedIds()).containsExactly(1L);
    assertThat(tally.have().refusedIds()).isEmpty();

    List.of(depot, tally).forEach(copy -> copy.learn(Delta.whole(genesis, resumed)));
    assertThat(depot.fleet().programs()).containsOnlyKeys("new", "later");
    assertThat(tally.fleet().programs()).containsOnlyKeys("lost");
  }

  @Test
  void aChangeThatFitsNoMessageIsRefused() {
    var cluster = new Cluster(3, 3, 1);
    cluster
        .world
        .network()
        .tap(
            message ->
                assertThat(message.body().length).isLessThanOrEqualTo(Network.MAX_BODY_BYTES));
    var huge = new Change.AddProgram("huge", "x".repeat(Network.MAX_BODY_BYTES), 0, true);

    assertThat(cluster.propose(cluster.tallies.getFirst(), huge)).isEqualTo(Outcome.REFUSED);
    cluster.commit(add("a"));
  }

  @Test
  void aVoterOnAnOldDiskWaitsForATallyNodeThatJoinedLater() {
    var cluster = new Cluster(4, 1, 1);
    cluster.commit(new Change.AddTally("t1"));
    Machine<Catalog> joined =
        cluster.world.start("t1", host -> Catalogs.member(host, cluster.genesis));
    cluster.world.run(3_000);
    Machine<Catalog> voter = cluster.tallies.getFirst();
    FakeDisk.Copy backup = voter.disk().copy();
    Runnable mendSite = cluster.world.network().isolate(SmallFleet.nodes("d000", 1));
    assertThat(cluster.propose(voter, add("a"))).isEqualTo(Outcome.CHANGED);
    cluster.world.run(1_000);

    Runnable mendJoined = cluster.world.network().isolate(List.of("t1"));
    voter.restore(backup);
    mendSite.run();
    voter.start();
    cluster.world.run(20_000);
    assertThat(cluster.propose(voter, add("b"))).isEqualTo(Outcome.UNKNOWN);
    mendJoined.run();
    cluster.world.run(10_000);
    assertThat(cluster.propose(voter, add("b"))).isEqualTo(Outcome.CHANGED);
    cluster.world.run(1_000);
    assertThat(joined.node().current().programs()).containsOnlyKeys("a", "b");
  }

  private static Outcome propose(World world, Machine<Catalog> at, Change change) {
    var outcomes = new ArrayList<Outcome>();
    at.call(catalog -> catalog.propose(change, outcomes::add));
    world.runUntil(() -> !outcomes.isEmpty(), 10_000);
    return outcomes.getFirst();
  }
}
