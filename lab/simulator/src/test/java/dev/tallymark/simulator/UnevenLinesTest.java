package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A line that is slow for one node, or uneven, should hold up nothing else. Times are virtual. */
class UnevenLinesTest {
  private static final long LAG_MILLIS = 3_000;
  private static final String MISSING =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, at: t, status: "arrive"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      """;

  private ScriptedFleet fleet = ScriptedFleet.blinded(2, 2, 1);
  private long closed;
  private long parcels;

  @Test
  void theNormalLaneKeepsUpWithASteadyDelay() {
    assertThat(lagWithDelays(200, 200)).isLessThan(LAG_MILLIS);
  }

  @Test
  void andWithOneThatVaries() {
    assertThat(lagWithDelays(0, 200)).as("the lag under jitter").isLessThan(LAG_MILLIS);
  }

  @Test
  void aTwinOnAThinLineHoldsNoLaneAtTheOther() {
    play(40, 8_000);
    Deployment normal = deploy("normal", MISSING, Priority.NORMAL, closed + 1);
    var _ = fleet.world.network().addLine("t1"::equals, new FakeLine.Spec(1_000, 250, 1));
    play(5, 5);
    assertThat(lagOf(normal)).isLessThan(LAG_MILLIS);
    var _ = deploy("old", MISSING, Priority.CRITICAL, 0);
    play(30, 5);

    assertThat(lagOf(normal)).as("the lag at the healthy twin").isLessThan(LAG_MILLIS);
  }

  @Test
  void theValuesThatADepotDisclosesForABackgroundReportHoldNoHigherLane() {
    Deployment normal = deploy("normal", MISSING, Priority.NORMAL, 0);
    var _ = fleet.world.network().addLine(ScriptedFleet.site("d001")::contains, LineFleet.THIN);
    play(15, 3_000);
    assertThat(lagOf(normal)).isLessThan(LAG_MILLIS);
    var _ = deploy("report", Reviser.hits("delivered"), Priority.BACKGROUND, closed + 1);
    var asked = new TreeMap<String, Long>();
    fleet
        .world
        .network()
        .tap(
            sent -> {
              if (sent.topic() == Topic.DISCLOSURE) {
                asked.merge(sent.to(), (long) sent.body().length, Long::sum);
              }
            });
    long worst = 0;
    for (int second = 0; second < 20; second++) {
      play(1, 3_000);
      worst = Math.max(worst, lagOf(normal));
    }

    assertThat(worst).as("the lag beside a background report").isLessThan(LAG_MILLIS);
    assertThat(asked.get("d001-a")).as("requests on the thin line").isLessThan(50_000);
    assertThat(asked.get("d000-a")).isGreaterThan(1_000_000);
  }

  private long lagWithDelays(long leastMillis, long mostMillis) {
    fleet = ScriptedFleet.blinded(2, 2, 4);
    var _ = deploy("alert", MISSING, Priority.CRITICAL, 0);
    Deployment normal = deploy("normal", MISSING, Priority.NORMAL, 0);
    play(5, 1_100);
    var dice = new Random(1);
    List<String> hub = ScriptedFleet.site("d000");
    fleet
        .world
        .network()
        .delay(
            message ->
                hub.contains(message.from()) == hub.contains(message.to())
                    ? 0
                    : dice.nextLong(leastMillis, mostMillis + 1));
    play(30, 2_000);
    return lagOf(normal);
  }

  private Deployment deploy(String name, String source, Priority lane, long since) {
    var add = new Change.AddProgram(name, source, since, true);
    fleet.catalog.apply(add.with(add.options().withPriority(lane)));
    return new Reviser(fleet, "t0").now(name);
  }

  /** Each second d000 takes so many scans, in 50 calls at most, and both depots close. */
  private void play(int seconds, int scansASecond) {
    for (int second = 0; second < seconds; second++) {
      long end = fleet.world.now() + 1_000;
      closed += 1_000;
      int aCall = Math.ceilDiv(scansASecond, 50);
      for (int sent = 0; sent < scansASecond; sent += aCall) {
        List<String> names =
            IntStream.range(0, aCall).mapToObj(_ -> "NG00000" + parcels++).toList();
        fleet.scans(names, "d000", closed, "delivered");
      }
      fleet.close(closed, "d000", "d001");
      fleet.world.run(end - fleet.world.now());
    }
  }

  private long lagOf(Deployment program) {
    return closed - Math.max(0, fleet.progressOf("t0", program));
  }
}
