package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.races.RaceCheck;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** {@code -Draces.seeds=N} runs more. */
class RacesTest {
  static final class Seeds implements Runnable {
    @Override
    public void run() {
      for (long seed = 0; seed < Long.getLong("races.seeds", 12); seed++) {
        assertThat(Simulation.run(seed, OptionalInt.empty(), _ -> {}).failure()).isEmpty();
      }
    }
  }

  @Test
  void noTwoWorkersRaceUnderAnyFault() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(Seeds.class)).isEmpty();
  }
}
