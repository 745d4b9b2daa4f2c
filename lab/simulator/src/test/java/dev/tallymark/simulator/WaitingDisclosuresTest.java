package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More answers wait for the catalog than the queue for disclosure holds (K30). */
class WaitingDisclosuresTest {
  private static final int PARCELS = 4_000;
  private static final List<String> TWINS = List.of("t0", "t1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allComeOnceItIsBackAndNoProgressComesBeforeThem(boolean restart) {
    var fleet = ScriptedFleet.blinded(2, 2, 1);
    fleet.catalog.apply(
        new Change.CapDisclosures(DisclosureCap.ofProgram("capped"), OptionalLong.of(1_000_000)));
    Deployment capped = fleet.deploy("capped", ScriptedFleet.example("missing"));
    fleet.catalog.setDown(true);
    for (int first = 0; first < PARCELS; first += 500) {
      List<String> parcels =
          IntStream.range(first, first + 500).mapToObj(i -> "x".repeat(1_000) + i).toList();
      fleet.scans(parcels, "d000", HOUR, "arrive");
    }
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.world.run(60_000);
    if (restart) {
      TWINS.forEach(twin -> fleet.tally(twin).crash());
      TWINS.forEach(twin -> fleet.tally(twin).start());
    }
    assertThat(fleet.answers("t0", capped)).isEmpty();
    assertThat(fleet.progressOf("t0", capped)).isLessThan(25 * HOUR);

    fleet.catalog.setDown(false);
    fleet.world.run(60_000);
    assertThat(fleet.answers("t0", capped).size()).isEqualTo(PARCELS);
    assertThat(fleet.progressOf("t0", capped)).isEqualTo(30 * HOUR);
  }
}
