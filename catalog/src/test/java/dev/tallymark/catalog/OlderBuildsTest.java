package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.Machine;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.SitePause;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A depot's node still runs a build of version 2, while the tally nodes are upgraded. */
class OlderBuildsTest {
  private static final String OLD = "d000-a";
  private static final Schema SCHEMA =
      Language.schema(
              new Source("schema", ".stream scan(depot: symbol owner, at: time clock, n: number)"))
          .orElseThrow();
  private static final Change USUAL = add("usual", "t + 1h");
  private static final Change QUOTIENT = add("quotient", "t + 1000 / n");

  private final Cluster cluster = new Cluster(1, 3, 2);
  private final Machine<Catalog> old = cluster.depots.getFirst();
  private final Machine<Catalog> tally = cluster.tallies.getFirst();
  private final Runnable upgrade =
      cluster
          .world
          .network()
          .lose(
              message ->
                  message.from().equals(OLD)
                      && message.topic() == Topic.CATALOG
                      && Message.decode(message.body()) instanceof Message.Have have
                      && have.showsBuild());

  @Test
  void aPlanThatWouldHaltItWaitsForTheUpgrade() {
    speakAsOlderBuild();

    assertThat(tally.node().olderNodes()).containsExactly(OLD);
    assertThat(cluster.propose(tally, QUOTIENT)).isEqualTo(Outcome.UNKNOWN);
    assertThat(cluster.propose(tally, USUAL)).isEqualTo(Outcome.CHANGED);
    assertThat(cluster.newest().programs()).containsOnlyKeys("usual");

    upgrade.run();
    old.crash();
    old.start();
    cluster.world.run(5_000);
    assertThat(cluster.propose(tally, QUOTIENT)).isEqualTo(Outcome.CHANGED);
  }

  @Test
  void oneThatWasSilentGetsNoNewsOfSuchAPlanUntilItIsUpgraded() {
    cluster.commit(USUAL);
    speakAsOlderBuild();
    old.pause();
    cluster.world.run(601_000);
    assertThat(cluster.propose(tally, QUOTIENT)).isEqualTo(Outcome.CHANGED);

    old.resume();
    old.call(catalog -> catalog.refresh(_ -> {}));
    speakAsOlderBuild();
    assertThat(old.node().current().programs()).containsOnlyKeys("usual");

    upgrade.run();
    assertThat(cluster.agreesWithin(15_000)).isTrue();
  }

  @Test
  void itsSiteMakesNoPromiseThatItWouldNotKeep() {
    speakAsOlderBuild();
    Machine<Catalog> upgraded = cluster.depots.get(1);
    var log = new ClosedAhead(new LogPoint(1, 1), List.of(new Mark(9, 0)), 9, List.of(), 0);
    var announced = new SitePause(1, SitePause.Stage.ANNOUNCED);
    for (String depot : List.of("d000", "d001")) {
      cluster.propose(upgraded, new Change.CloseAhead(depot, log));
    }

    assertThat(cluster.propose(upgraded, new Change.ReportPause("d000", announced)))
        .isEqualTo(Outcome.UNKNOWN);
    assertThat(cluster.propose(upgraded, new Change.ReportPause("d001", announced)))
        .isEqualTo(Outcome.CHANGED);
  }

  @Test
  void anOlderVoterIsNotSentSuchAPlanEither() {
    assertThat(new Proposal(1, 0, QUOTIENT).byOldRules()).isEmpty();
    assertThat(new Proposal(1, 0, USUAL).byOldRules()).isPresent();
  }

  /** Nobody tells the leader its own build, and it once dropped its replies to itself. */
  @Test
  void theLeaderDoesNotTakeItselfForAnOlderNode() {
    upgrade.run();
    cluster.commit(USUAL);
    Machine<Catalog> leader = cluster.leader();
    var proposals = new AtomicInteger();
    cluster
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.CATALOG
                  && Message.decode(message.body()) instanceof Message.Request request
                  && request.proposal().isPresent()) {
                proposals.incrementAndGet();
              }
            });
    cluster.propose(leader, add("first", "t + 2h"));
    int usual = proposals.getAndSet(0);

    assertThat(cluster.propose(leader, QUOTIENT)).isEqualTo(Outcome.CHANGED);
    assertThat(proposals).hasValue(usual);
  }

  /** It says its version and nothing else. */
  private void speakAsOlderBuild() {
    cluster.world.run(2_000);
    byte[] have = new Out().octet(1).natural(old.node().current().version()).toBytes();
    for (String node : cluster.genesis.fleet().tallies()) {
      cluster.world.network().replay(new Envelope(OLD, node, Topic.CATALOG, have));
    }
    cluster.world.run(3_000);
  }

  private static Change add(String name, String end) {
    String source =
        """
        .decl quiet(at: time) .output quiet
        quiet(t) :- scan{depot: d, at: t, n: n}, !{ scan{depot: d, at: u}, t < u, u <= %s }.
        """
            .formatted(end);
    return new Change.AddProgram(name, source, 0, true)
        .with(
            CompiledProgram.compile(SCHEMA, 1, new Source(name, source), StartPoint.at(5_000))
                .orElseThrow());
  }
}
