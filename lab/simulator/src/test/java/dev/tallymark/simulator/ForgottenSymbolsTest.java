package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Symbols are collected after each close here, while other rows that have them live on. */
class ForgottenSymbolsTest {
  private static final int PARCELS = 3_000;
  private static final int ROUNDS = 12;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noSymbolGoesThatARowStillHas(boolean restarts) {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    var expected = new ArrayList<List<Object>>();
    for (int round = 0; round <= ROUNDS; round++) {
      long at = round * 20 * HOUR;
      if (round < ROUNDS) {
        fleet.scans(names(round, 1), "d000", at, "arrive");
      }
      if (round > 0) {
        // Every second parcel of the round before is seen again, and then goes missing too.
        List<String> seenAgain = names(round - 1, 2);
        fleet.scans(seenAgain, "d000", at, "arrive");
        seenAgain.forEach(name -> expected.add(List.of(name, "d000", at)));
        List<String> all = names(round - 1, 1);
        for (int i = 1; i < PARCELS; i += 2) {
          expected.add(List.of(all.get(i), "d000", at - 20 * HOUR));
        }
      }
      fleet.close(at + 10 * HOUR, "d000");
      fleet.world.run(restarts ? 4_000 : 3);
      if (restarts && round % 4 == 3) {
        fleet.tally("t0").crash();
        fleet.tally("t0").start();
      }
    }
    fleet.close((ROUNDS + 3) * 20 * HOUR, "d000");

    List<List<Object>> answers = fleet.answers("t0", missing);
    assertThat(answers.size()).isEqualTo(expected.size());
    assertThat(new HashSet<>(answers).containsAll(expected)).isTrue();
  }

  private static List<String> names(int round, int step) {
    String name = " is a long name.".repeat(25) + round + ".";
    return IntStream.range(0, PARCELS / step).mapToObj(i -> i * step + name).toList();
  }
}
