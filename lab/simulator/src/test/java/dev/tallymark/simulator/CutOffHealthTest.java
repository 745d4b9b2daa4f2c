package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A tally node's health says whether new answers can reach it. The twins are on t0 and t1. */
class CutOffHealthTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);

  @Test
  void anIdleFleetIsWellWithOrWithoutProgramsAndDepots() {
    assertWellThroughout(TALLIES);
    fleet.deploy("hit", hits("arrive"));
    assertWellThroughout(TALLIES);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    assertWellThroughout(TALLIES);
  }

  @Test
  void theLastTwinIsWellWithoutAQuorum() {
    fleet.deploy("hit", hits("arrive"));
    fleet.catalog.setDown(true);
    fleet.tally("t1").crash();
    fleet.tally("t2").crash();
    assertWellThroughout(List.of("t0"));
  }

  @Test
  void aTwinThatIsCutOffSaysSoAndStillTakesCalls() {
    fleet.deploy("hit", hits("arrive"));
    fleet.catalog.setDown(true);
    fleet.world.network().isolate(List.of("t0"));
    fleet.world.run(20_000);
    assertThat(fleet.tally("t0").node().health()).isInstanceOf(Health.NotServing.class);
    assertThat(fleet.tally("t0").node().readiness()).isInstanceOf(Health.Serving.class);

    fleet.world.network().heal();
    fleet.world.run(10_000);
    assertWellThroughout(TALLIES);
  }

  @Test
  void nodesStayWellAndWarnWhileAWholeShardIsDown() {
    var five = new ScriptedFleet(1, 5, 1);
    List<String> others = List.of("t2", "t3", "t4");
    five.deploy("hit", hits("arrive"));
    // Or else the shard would be given other twins.
    five.catalog.setDown(true);
    five.tally("t0").crash();
    five.tally("t1").crash();
    assertWellThroughout(five, others);
    assertThat(five.tally("t2").node().warning().orElseThrow()).contains("shard 0");

    five.catalog.setDown(false);
    five.tally("t0").start();
    five.world.run(10_000);
    assertWellThroughout(five, others);
    assertThat(five.tally("t2").node().warning()).isEmpty();
  }

  @Test
  void aFewNodesThatAreCutOffFromTheTwinsAloneSaySo() {
    var five = new ScriptedFleet(1, 5, 1);
    five.deploy("hit", hits("arrive"));
    // Or else the shard would be given other twins.
    five.catalog.setDown(true);
    five.world.network().cut(List.of("t0", "t1"), List.of("t3", "t4"));
    five.world.run(20_000);
    assertWellThroughout(five, List.of("t2"));
    assertThat(five.tally("t3").node().health()).isInstanceOf(Health.NotServing.class);
    assertThat(five.tally("t4").node().health()).isInstanceOf(Health.NotServing.class);
  }

  @Test
  void aFleetWhoseOnlyProgramIsCriticalAndCompleteIsWell() {
    Deployment program = fleet.deploy("hit", hits("arrive"));
    fleet.catalog.apply(new Change.SetPriority(program.id(), Priority.CRITICAL, Optional.empty()));
    fleet.close(Time.FOR_EVER, "d000");
    assertWellThroughout(TALLIES);
  }

  @Test
  void soIsOneWhoseOnlyProgramIsSuspended() {
    var small = new ScriptedFleet(1, 3, 1, new Quotas(20_000_000, 64 << 10, 40), _ -> 1 << 30);
    Deployment program =
        small.deploy(
            "large", ".decl o(x: number) .output o o(x) :- scan{at: t}, x = range(0, 5000).");
    small.scan("p", "d000", 1, "arrive");
    assertWellThroughout(small, TALLIES);
    assertThat(small.tally("t2").node().suspended(program)).isPresent();
  }

  private void assertWellThroughout(List<String> nodes) {
    assertWellThroughout(fleet, nodes);
  }

  private static void assertWellThroughout(ScriptedFleet fleet, List<String> nodes) {
    for (int second = 0; second < 90; second++) {
      fleet.world.run(1_000);
      nodes.forEach(
          node -> assertThat(fleet.tally(node).node().health()).isEqualTo(new Health.Serving()));
    }
  }
}
