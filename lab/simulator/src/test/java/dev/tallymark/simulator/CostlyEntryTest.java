package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import org.junit.jupiter.api.Test;

/** A depot goes on by itself after an entry that was too costly for its pack (N16). */
class CostlyEntryTest {
  @Test
  void aLoneCostlyProgramIsSentEveryStoredBatch() {
    var fleet = new ScriptedFleet(1, 1, 1);
    for (int i = 0; i < 50; i++) {
      fleet.scan(i + "P".repeat(3_000), "d000", i + 1, "arrive");
    }
    fleet.close(HOUR, "d000");
    Deployment seen =
        fleet.deploy(
            "seen",
            """
            .decl seen(text: symbol)
            .output seen
            seen(cat(p, p, p, p)) :- scan{parcel: p}.
            """);

    assertThat(fleet.answers("t0", seen).size()).isEqualTo(50);
  }
}
