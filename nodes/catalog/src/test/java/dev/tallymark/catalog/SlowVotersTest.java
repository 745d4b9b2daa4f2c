package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Weather;
import dev.tallymark.node.fleet.Catalog.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;

/** Voters that stay slow still elect a leader and take changes. */
class SlowVotersTest {
  @Test
  void withSlowDisks() {
    sweep(
        (cluster, millis) -> cluster.voters().forEach(v -> v.disk().setSyncMillis(millis, millis)));
  }

  @Test
  void withSlowLines() {
    sweep(
        (cluster, millis) ->
            cluster.world.network().setWeather(new Weather(millis, millis, 0, 0, 0, 0)));
  }

  @Test
  void aNodeThatHasNeverWaitedGetsItsFirstChangeMade() {
    for (long millis : List.of(700, 1200, 2400)) {
      var cluster = new Cluster(1, 3, 1);
      cluster.commit(Cluster.add("first"));
      cluster.voters().forEach(v -> v.disk().setSyncMillis(millis, 2 * millis));
      assertThat(takes(cluster, "second", 200_000)).isTrue();
      var outcomes = new ArrayList<Outcome>();
      cluster.depots.getLast().call(node -> node.propose(Cluster.add("third"), outcomes::add));
      cluster.world.run(60_000);
      assertThat(outcomes).as("%d ms", millis).containsExactly(Outcome.CHANGED);
    }
  }

  @Test
  void idleVotersDoNotForgetThatTheirDisksAreSlow() {
    var cluster = new Cluster(1, 3, 1);
    cluster.commit(Cluster.add("first"));
    for (var voter : cluster.voters()) {
      voter.disk().skipIdleSyncs();
      voter.disk().setSyncMillis(1200, 1200);
    }
    assertThat(takes(cluster, "second", 200_000)).isTrue();
    cluster.world.run(30_000);
    var outcomes = new ArrayList<Outcome>();
    cluster.depots.getLast().call(node -> node.propose(Cluster.add("third"), outcomes::add));
    cluster.world.run(60_000);
    assertThat(outcomes).containsExactly(Outcome.CHANGED);
  }

  /** The median is 24 s. It is 35 if rivals leave it to chance who stands next. */
  @Test
  void votersThatTurnSlowTogetherSeldomSplitTheVoteTwice() {
    int quick = 0;
    for (int seed = 0; seed < 60; seed++) {
      var cluster = new Cluster(seed, 3, 1);
      cluster.commit(Cluster.add("first"));
      cluster.voters().forEach(v -> v.disk().setSyncMillis(1200, 2400));
      quick += takes(cluster, "second", 32_000) ? 1 : 0;
    }
    assertThat(quick).isGreaterThan(40);
  }

  private static void sweep(ObjLongConsumer<Cluster> delay) {
    for (long millis : List.of(1, 40, 100, 200, 350, 400, 1000, 3000, 10_000)) {
      for (int seed = 1; seed <= 3; seed++) {
        String what = millis + " ms, seed " + seed;
        var cluster = new Cluster(seed, 3, 1);
        cluster.world.run(5000);
        cluster.commit(Cluster.add("first"));
        delay.accept(cluster, millis);
        for (var voter : cluster.voters()) {
          voter.pause();
          cluster.world.run(2000);
          voter.resume();
          cluster.world.run(2000);
        }
        assertThat(takes(cluster, "second", 20_000 + 50 * millis)).as(what).isTrue();

        delay.accept(cluster, 1);
        cluster.world.run(40_000);
        assertThat(cluster.voters()).as(what).allMatch(voter -> voter.node().trouble().isEmpty());
        cluster.leader().crash();
        assertThat(takes(cluster, "third", 3000)).as(what).isTrue();
      }
    }
  }

  private static boolean takes(Cluster cluster, String program, long withinMillis) {
    long end = cluster.world.now() + withinMillis;
    while (cluster.world.now() < end) {
      var outcomes = new ArrayList<Outcome>();
      cluster.depots.getFirst().call(node -> node.propose(Cluster.add(program), outcomes::add));
      if (!cluster.world.runUntil(() -> !outcomes.isEmpty(), end - cluster.world.now())) {
        return false;
      }
      if (outcomes.getFirst() != Outcome.UNKNOWN) {
        return cluster.newest().programs().containsKey(program);
      }
    }
    return false;
  }
}
