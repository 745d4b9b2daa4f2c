package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A state of many pieces goes into a depot's log, and comes back from it (N5). */
class LargeStateExpiryTest {
  @Test
  void itOutlivesItsFactsAndBothDisksInTurn() {
    var fleet = new ScriptedFleet(1, 2, 1);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment dwell = fleet.deploy("dwell", ScriptedFleet.QUIET.replace("1h", "10h"));
    var dice = new Random(1);
    List<String> parcels =
        IntStream.range(0, 4_000).mapToObj(_ -> new BigInteger(800, dice).toString(16)).toList();
    fleet.scans(parcels, "d000", 1, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    var log = fleet.member("d000-a").node().log();
    assertThat(log.start()).isPositive();
    assertThat(log.state(dwell.mark()).orElseThrow().pieces()).isGreaterThan(2);

    for (String member : List.of("d000-b", "d000-a")) {
      fleet.member(member).wipe();
      fleet.member(member).start();
      fleet.settle();
    }
    fleet.close(11 * HOUR, "d000");
    assertThat(Set.copyOf(fleet.answers("t0", dwell)).size()).isEqualTo(parcels.size());
  }
}
