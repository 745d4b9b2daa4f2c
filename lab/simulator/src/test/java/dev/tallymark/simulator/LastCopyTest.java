package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** While a shard's last copy is away, nobody drops what that copy will need (I8). */
class LastCopyTest {
  /** Its two joins have different keys, so shards feed each other. */
  private static final String RELAY =
      """
      .decl hop(parcel: symbol, from: time, to: time)
      .decl relay(first: symbol, second: symbol)
      .output relay
      hop(p, t, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1h.
      relay(p, q) :- hop(p, _, u), hop(q, u, _).
      """;

  @Test
  void noFactExpiresOnTheWordOfTwinsThatAnotherDepotRefuses() {
    checkThatADepotKeepsItsFacts(true);
  }

  @Test
  void noFactExpiresOnTheWordOfTwinsThatAnotherDepotMayYetRefuse() {
    checkThatADepotKeepsItsFacts(false);
  }

  @Test
  void noOutboxIsTrimmedOnTheWordOfTwinsThatADepotRefuses() {
    checkThatAShardKeepsItsOutbox(true);
  }

  @Test
  void noOutboxIsTrimmedOnTheWordOfTwinsThatADepotMayYetRefuse() {
    checkThatAShardKeepsItsOutbox(false);
  }

  private static void checkThatADepotKeepsItsFacts(boolean refusalIsHeard) {
    var fleet = new ScriptedFleet(2, 4, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    expireAScan(fleet);
    Runnable mend = silenceTheDepotThatRefuses(fleet, !refusalIsHeard);
    leaveTheLastCopyOnANodeThatIsDown(fleet, "t2");
    fleet.scan("later", "d001", 2 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d001");
    fleet.world.run(60_000);
    assertThat(fleet.member("d001-a").node().log().start()).isZero();

    mend.run();
    fleet.tally("t0").start();
    fleet.world.run(60_000);
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t3", missing))
        .containsExactlyInAnyOrder(
            List.of("lost", "d000", HOUR), List.of("later", "d001", 2 * HOUR));
    assertThat(fleet.member("d001-a").node().log().start()).isPositive();
  }

  private static void checkThatAShardKeepsItsOutbox(boolean refusalIsHeard) {
    var fleet = new ScriptedFleet(2, 5, 2);
    Deployment relay = fleet.deploy("relay", RELAY);
    expireAScan(fleet);
    Runnable mend = silenceTheDepotThatRefuses(fleet, !refusalIsHeard);
    leaveTheLastCopyOnANodeThatIsDown(fleet, "t4");
    for (int i = 0; i < 12; i++) {
      fleet.scan("p" + i, "d001", 6 * HOUR + i, "arrive");
      fleet.scan("p" + i, "d001", 6 * HOUR + i + 1, "depart");
    }
    fleet.world.run(60_000);

    mend.run();
    fleet.tally("t0").start();
    fleet.world.run(60_000);
    fleet.close(30 * HOUR, "d000", "d001");

    assertThat(fleet.tally("t3").node().suspended(relay)).isEmpty();
    assertThat(fleet.answers("t3", relay))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 11).mapToObj(i -> List.<Object>of("p" + i, "p" + (i + 1))).toList());
  }

  private static void expireAScan(ScriptedFleet fleet) {
    fleet.world.setWallMillis(1_000 * ScriptedFleet.HOUR);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.scan("bears the close out", "d000", 5 * HOUR, "delivered");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
  }

  private static Runnable silenceTheDepotThatRefuses(ScriptedFleet fleet, boolean silent) {
    List<String> site = ScriptedFleet.site("d000");
    return fleet
        .world
        .network()
        .lose(message -> silent && site.contains(message.from()) && !site.contains(message.to()));
  }

  private static void leaveTheLastCopyOnANodeThatIsDown(ScriptedFleet fleet, String standIn) {
    fleet.tally("t0").crash();
    fleet.catalog.apply(new Change.ReplaceTwin(0, "t0", standIn));
    fleet.wipeAndStart("t1");
  }
}
