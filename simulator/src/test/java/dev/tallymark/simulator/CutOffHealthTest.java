package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Health;
import java.util.List;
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

  private void assertWellThroughout(List<String> nodes) {
    for (int second = 0; second < 90; second++) {
      fleet.world.run(1_000);
      nodes.forEach(
          node -> assertThat(fleet.tally(node).node().health()).isEqualTo(new Health.Serving()));
    }
  }
}
