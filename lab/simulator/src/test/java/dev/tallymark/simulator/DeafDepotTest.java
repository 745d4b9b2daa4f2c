package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Health;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A depot can send to the tally nodes, but hears nothing of them. */
class DeafDepotTest {
  @Test
  void aTallyNodeThatIsCatchingUpDoesNotWaitForIt() {
    for (int variant = 0; variant < 4; variant++) {
      var fleet = new ScriptedFleet(2, 2, 1);
      fleet.deploy(
          "first", variant % 2 == 0 ? ScriptedFleet.QUIET : ScriptedFleet.example("missing"));
      fleet.scan("P", "d001", 1, "arrive");
      fleet.settle();
      List<String> emptied = List.of("t0", "t1").subList(0, 1 + variant / 2);
      emptied.forEach(node -> fleet.catalog.setCutOff(node, true));
      emptied.forEach(fleet::wipeAndStart);
      fleet.world.run(1000);
      var _ = fleet.world.network().cutOneWay(List.of("t0", "t1"), ScriptedFleet.site("d001"));
      emptied.forEach(node -> fleet.catalog.setCutOff(node, false));
      fleet.world.run(40_000);
      assertThat(fleet.tally("t0").node().health())
          .as("variant %d", variant)
          .isInstanceOf(Health.Serving.class);
    }
  }

  @Test
  void norDoesOneThatRestartsAfterADeploy() {
    var fleet = new ScriptedFleet(2, 3, 1);
    fleet.deploy("first", ScriptedFleet.QUIET);
    fleet.settle();
    var _ = fleet.world.network().cutOneWay(List.of("t0", "t1", "t2"), ScriptedFleet.site("d001"));
    fleet.deploy("second", ScriptedFleet.unarrangedMissing());
    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.world.run(40_000);
    assertThat(fleet.tally("t2").node().health()).isInstanceOf(Health.Serving.class);
  }
}
