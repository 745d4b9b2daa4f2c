package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Both twins of a shard go back to old disks once facts have expired. Of the twins that feed them,
 * one has trimmed what they lack, and the other was down and has not (K27).
 */
class OldReceiversTest {
  private static final long START = 480 * HOUR;

  /** The senders must have trimmed by the time that the old disks are back, or they never will. */
  private static final long TRIMMED = 22_000;

  /** An hour's count crosses the shards after 25 hours, and waits there until 36 have passed. */
  private static final String LOSSES =
      """
      .decl lost(parcel: symbol, depot: symbol, at: time)
      lost(p, d, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
      .decl losses(depot: symbol, hour: time, n: number)
      .output losses
      losses(d, w, n) :- lost(_, d, t), w = bucket(t, 1h), n = count : { lost(_, d, u), w <= u, u < w + 1h },
          !{ scan{depot: d, status: "audit", at: v}, w < v, v <= w + 36h }.
      """;

  @Test
  void theTwinThatRefusesThemCopiesTheOther() {
    // Which shard counts depends on a hash, so each takes both parts.
    putBackWhileAway("t0", "t1", "t3", 120_000);
    putBackWhileAway("t2", "t3", "t1", 120_000);
  }

  /** After 75 seconds the receivers would pass over the trimmed part, with no copy. */
  @Test
  void itDoesSoBeforeTheReceiversMendThemselves() {
    putBackWhileAway("t0", "t1", "t3", 74_000);
    putBackWhileAway("t2", "t3", "t1", 74_000);
  }

  @Test
  void twinsThatAreEachRefusedByADifferentSenderKeepTheirState() {
    putBackCrosswise("t0", "t1", "t2", "t3");
    putBackCrosswise("t2", "t3", "t0", "t1");
  }

  /** Each old disk has all from one of the two senders, and lacks what the other has trimmed. */
  private static void putBackCrosswise(String first, String second, String one, String other) {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = deployAndExpire(fleet);
    fleet.world.network().cut(List.of(first), List.of(one));
    fleet.world.network().cut(List.of(second), List.of(other));
    fleet.scans(LongStream.range(0, 64).mapToObj(i -> "p" + i).toList(), "d000", START, "arrive");
    fleet.close(START + 26 * HOUR, "d000", "d001");
    fleet.world.run(12_000);
    FakeDisk.Copy oldFirst = fleet.tally(first).disk().copy();
    FakeDisk.Copy oldSecond = fleet.tally(second).disk().copy();
    fleet.world.network().heal();
    fleet.world.run(2 * TRIMMED);
    putBack(fleet, first, oldFirst);
    putBack(fleet, second, oldSecond);
    fleet.world.run(100_000);

    fleet.close(START + 40 * HOUR, "d000", "d001");
    fleet.settle();
    assertThat(fleet.progressOf(first, losses))
        .as("the progress")
        .isGreaterThanOrEqualTo(START + 40 * HOUR);
    assertThat(fleet.answers(first, losses))
        .containsExactly(List.of("d000", 0L, 1L), List.of("d000", START, 64L));
    assertAllAreWhole(fleet);
  }

  @Test
  void sendersThatEachRefuseADifferentShardAreMended() {
    var fleet = new ScriptedFleet(8, 8, 4);
    Deployment losses = deployAndExpire(fleet);
    putBackTwoShards(fleet);
    fleet.world.run(100_000);

    closeAll(fleet, START + 220 * HOUR);
    fleet.settle();
    assertThat(fleet.progressOf("t0", losses))
        .as("the progress")
        .isGreaterThanOrEqualTo(START + 220 * HOUR);
    assertThat(fleet.answers("t0", losses)).hasSize(1 + 8 * 8);
    assertAllAreWhole(fleet);
  }

  /** Until the sender that was away is heard, they have had those tuples from nobody. */
  @Test
  void noReceiverPassesOverWhatTheOtherSenderHasYetToGiveIt() {
    putBackAndCutOff("t0", "t1", "t3");
    putBackAndCutOff("t2", "t3", "t1");
  }

  private static void putBackAndCutOff(String first, String second, String away) {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = deployAndExpire(fleet);
    FakeDisk.Copy oldFirst = fleet.tally(first).disk().copy();
    FakeDisk.Copy oldSecond = fleet.tally(second).disk().copy();
    fleet.tally(away).crash();
    fleet.scans(LongStream.range(0, 64).mapToObj(i -> "p" + i).toList(), "d000", START, "arrive");
    fleet.close(START + 26 * HOUR, "d000", "d001");
    fleet.world.run(TRIMMED);
    putBack(fleet, first, oldFirst);
    putBack(fleet, second, oldSecond);
    var _ =
        fleet
            .world
            .network()
            .lose(
                message ->
                    message.topic() == Topic.FLOW
                        && message.from().equals(away)
                        && List.of(first, second).contains(message.to())
                        && Route.read(new In(message.body())).to() != Route.ANSWERS);
    var _ =
        fleet
            .world
            .network()
            .lose(message -> message.topic() == Topic.COPY && message.from().equals(away));
    fleet.tally(away).start();
    fleet.world.run(150_000);
    fleet.close(START + 40 * HOUR, "d000", "d001");
    fleet.world.run(5_000);
    fleet.world.network().heal();
    fleet.world.run(150_000);

    assertThat(fleet.answers(first, losses))
        .containsExactly(List.of("d000", 0L, 1L), List.of("d000", START, 64L));
    assertAllAreWhole(fleet);
  }

  private static void putBackTwoShards(ScriptedFleet fleet) {
    fleet.world.network().cut(List.of("t6", "t7"), List.of("t0"));
    fleet.world.network().cut(List.of("t4", "t5"), List.of("t1"));
    for (int day = 0; day < 8; day++) {
      for (int parcel = 0; parcel < 8; parcel++) {
        fleet.scan(day + "-" + parcel, "d00" + parcel, START + day * 24 * HOUR, "arrive");
      }
    }
    closeAll(fleet, START + 195 * HOUR);
    fleet.world.run(12_000);
    List<String> receivers = List.of("t4", "t5", "t6", "t7");
    List<FakeDisk.Copy> old =
        receivers.stream().map(node -> fleet.tally(node).disk().copy()).toList();
    fleet.world.network().heal();
    fleet.world.run(20_000);
    for (int i = 0; i < old.size(); i++) {
      putBack(fleet, receivers.get(i), old.get(i));
    }
  }

  private static Deployment deployAndExpire(ScriptedFleet fleet) {
    Deployment losses = fleet.deploy("losses", LOSSES);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(240 * HOUR), OptionalLong.empty()));
    fleet.scan("expired", "d000", 1, "arrive");
    closeAll(fleet, START - 1);
    fleet.world.run(40_000);
    assertThat(fleet.catalog.fleet().isReplayable()).isFalse();
    return losses;
  }

  private static void closeAll(ScriptedFleet fleet, long through) {
    fleet.close(through, fleet.catalog.fleet().sites().keySet().toArray(String[]::new));
  }

  private static void assertAllAreWhole(ScriptedFleet fleet) {
    assertThat(fleet.catalog.fleet().tallies())
        .as("the nodes that are whole")
        .allMatch(node -> fleet.tally(node).node().isWhole());
  }

  private static void putBackWhileAway(String first, String second, String away, long millis) {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = fleet.deploy("losses", LOSSES);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(240 * HOUR), OptionalLong.empty()));
    fleet.scan("expired", "d000", 1, "arrive");
    fleet.close(START - 1, "d000", "d001");
    fleet.world.run(40_000);
    assertThat(fleet.catalog.fleet().isReplayable()).isFalse();

    FakeDisk.Copy oldFirst = fleet.tally(first).disk().copy();
    FakeDisk.Copy oldSecond = fleet.tally(second).disk().copy();
    fleet.tally(away).crash();
    fleet.scans(LongStream.range(0, 64).mapToObj(i -> "p" + i).toList(), "d000", START, "arrive");
    fleet.close(START + 26 * HOUR, "d000", "d001");
    fleet.world.run(TRIMMED);
    putBack(fleet, first, oldFirst);
    putBack(fleet, second, oldSecond);
    fleet.tally(away).start();
    fleet.world.run(millis);

    assertThat(fleet.catalog.fleet().tallies())
        .as("the nodes that are whole")
        .allMatch(node -> fleet.tally(node).node().isWhole());
    fleet.tally(away).crash();
    fleet.close(START + 40 * HOUR, "d000", "d001");
    fleet.settle();
    assertThat(fleet.answers(first, losses))
        .containsExactly(List.of("d000", 0L, 1L), List.of("d000", START, 64L));
  }

  private static void putBack(ScriptedFleet fleet, String node, FakeDisk.Copy old) {
    fleet.tally(node).crash();
    fleet.tally(node).restore(old);
    fleet.tally(node).start();
  }
}
