package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While answers cannot come, every tally node's health says why. */
class StandstillTest {
  private static final String SEEN = ".decl o(p: symbol) .output o o(p) :- scan{parcel: p}.";

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 3, 1);

  StandstillTest() {
    fleet.deploy("seen", SEEN);
    List.of("d000", "d001").forEach(depot -> setClock(depot, OptionalLong.of(1_000)));
    assertThat(warningsAfterAMinute()).isEmpty();
  }

  @Test
  void aSilentDepotIsNamed() {
    site("d001").forEach(node -> fleet.nodes.member(node).crash());
    assertThat(warningsAfterAMinute())
        .hasSize(3)
        .allMatch(it -> it.contains("d001") && it.contains(Tally.STANDS_STILL));

    site("d001").forEach(node -> fleet.nodes.member(node).start());
    assertThat(warningsAfterAMinute()).isEmpty();
  }

  @Test
  void aStopWithNoFaultShowsToo() {
    var three = new OfficeFleet(1, 2, 3, 1).withOffice();
    three.deploy("tiers", ReferenceCampaignTest.SHAPES.getFirst());
    for (String depot : List.of("d000", "d001")) {
      three.call(depot, (node, done) -> node.setClock(OptionalLong.of(1_000), done));
    }
    three.nodes.world.run(60_000);

    assertThat(three.nodes.tally("t2").node().warning())
        .get()
        .asString()
        .contains(Tally.STANDS_STILL);
  }

  private void setClock(String depot, OptionalLong allowance) {
    fleet.call(depot, (node, done) -> node.setClock(allowance, done));
  }

  private List<String> warningsAfterAMinute() {
    fleet.nodes.world.run(60_000);
    return Stream.of("t0", "t1", "t2")
        .flatMap(node -> fleet.nodes.tally(node).node().warning().stream())
        .toList();
  }
}
