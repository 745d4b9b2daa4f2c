package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A twin suspends a program while the other is dead, so nothing else ends its old checkpoint. */
class OffsiteCheckpointTest {
  /** Its grace is five minutes. */
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ScriptedFleet.read("schema.dl")
                      .replace(" blinded,", ",")
                      .replace("signer: symbol private)", "signer: symbol private) offsite 2h")))
          .orElseThrow();

  private final ScriptedFleet fleet = ScriptedFleet.withSchema(SCHEMA, 2, 2);
  private int hour = 1;

  @Test
  void aKeptCheckpointEndsWithTheGrace() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    long first = fleet.deploy("first", example("missing").replace("24h", "2h")).mark();
    scanForHours(5);
    fleet.world.run(45_000);
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(Set.of(first)));
    fleet.tally("t1").crash();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    scanForHours(10);
    fleet.world.run(25_000);
    assertThat(hasASecondCopy("t0")).isTrue();

    for (int minute = 0; minute < 20; minute++) {
      scanForHours(1);
      fleet.world.run(60_000);
    }
    assertThat(hasASecondCopy("t0")).isFalse();
  }

  private boolean hasASecondCopy(String twin) {
    byte[] staged = Space.STAGED.key().toBytes();
    return fleet.tally(twin).disk().items().keySet().stream()
        .anyMatch(key -> Arrays.mismatch(key, staged) >= staged.length);
  }

  private void scanForHours(int hours) {
    for (int end = hour + hours; hour < end; hour++) {
      fleet.scan("lost" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR + 1, "d000", "d001");
    }
  }
}
